package cli

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/kobalt-grid/regiondb/client"
)

func newClockCommand() *cobra.Command {
	confirm := &cobra.Command{
		Use: "confirm", Short: "Declare the coordinators' clocks correct, and let cells expire by them", Args: requireArguments(0, 0),
	}
	repair := &cobra.Command{
		Use: "repair TABLE", Short: "Set back regions whose clock is in the future, and the timestamps that they assigned", Args: requireArguments(1, 1),
	}
	return newCommandGroup("clock", "Resolve the clock warnings of the status",
		newClientCommand(confirm, client.DefaultTimeout, func(run *invocation, _ []string) error {
			if err := run.client.ConfirmTime(run.ctx); err != nil {
				return err
			}
			status, err := run.client.GetStatus(run.ctx)
			if err == nil {
				run.printLine("cluster time is %s", status.Time.UTC().Format(time.RFC3339))
			}
			return err
		}),
		newClientCommand(repair, maintenanceTimeout, func(run *invocation, arguments []string) error {
			return run.client.Table(arguments[0]).RepairClocks(run.ctx)
		}),
	)
}
