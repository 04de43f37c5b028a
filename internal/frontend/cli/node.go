package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/kobalt-grid/regiondb/client"
)

func newNodeCommand() *cobra.Command {
	return newCommandGroup("node", "Drain and remove servers",
		newNodeActionCommand("drain", "Move every region off a server, and assign it no new ones", (*client.Client).DrainServer),
		newNodeActionCommand("undrain", "Let a drained server own regions again", (*client.Client).UndrainServer),
		newNodeActionCommand("remove", "Move a server's regions and copies away, then remove it from the cluster", (*client.Client).RemoveServer),
		newNodeActionCommand("accept-data-loss", "Recover without a lost server; writes that only it holds are lost", (*client.Client).AcceptDataLoss),
	)
}

func newNodeActionCommand(name, summary string, act func(*client.Client, context.Context, string) error) *cobra.Command {
	command := &cobra.Command{Use: name + " NAME", Short: summary, Args: requireArguments(1, 1)}
	return newClientCommand(command, maintenanceTimeout, func(run *invocation, arguments []string) error {
		return act(run.client, run.ctx, arguments[0])
	})
}
