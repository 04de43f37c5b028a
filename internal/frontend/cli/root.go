// Package cli implements the regiondb command. Each file holds one group of
// subcommands.
package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
)

const version = clusterversion.Release

// supersededExitStatus tells a service manager not to restart the server, which would
// undo its removal or fence its successor.
const supersededExitStatus = 3

// Run executes the process's command line and returns its exit status. The
// first SIGINT or SIGTERM ends the command's context, and a second one ends the
// process.
func Run() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)
	err := executeArguments(ctx, NewRootCommand(), os.Args[1:])
	if err == nil {
		return 0
	}
	fmt.Fprintln(messageWriter{os.Stderr}, "regiondb:", err)
	if errors.Is(err, metastore.ErrSuperseded) {
		return supersededExitStatus
	}
	return 1
}

func executeArguments(ctx context.Context, root *cobra.Command, arguments []string) error {
	if err := cmp.Or(checkValuesAreNotFlags(root, arguments), checkFlagsAreNotRepeated(root, arguments)); err != nil {
		return err
	}
	root.SetArgs(arguments)
	root.SetErr(messageWriter{root.ErrOrStderr()})
	return root.ExecuteContext(ctx)
}

// NewRootCommand returns the command tree.
func NewRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "regiondb",
		Short:         "A wide-column store with catalog-routed, merge-on-read regions",
		Version:       version,
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error { return checkFlagsAreNotEmpty(command) }
	addHelpGroup(root, "Rows:", newPutCommand(), newGetCommand(), newScanCommand(), newCountCommand(), newAggregateCommand(), newSQLCommand(),
		newDeleteCommand(), newDeleteRangeCommand(), newChangesCommand(), newPurgeDeletedCommand())
	addHelpGroup(root, "Bulk data:", newImportCommand(), newExportCommand(), newSnapshotCommand(), newBackupCommand(), newBackupsCommand(), newRestoreCommand(),
		newReplicateCommand())
	addHelpGroup(root, "Administration:", newStatusCommand(), newAuditCommand(), newSettingsCommand(), newLimitCommand(), newTableCommand(), newRegionCommand(), newNodeCommand(),
		newUpgradeCommand(), newClockCommand())
	addHelpGroup(root, "Deployment:", newClusterCommand(), newServerCommand(), newCoordinatorCommand(), newGatewayCommand(), newCertificatesCommand())
	addHelpGroup(root, "Load and fault tests:", newDemoCommand(), newBenchCommand(), newVerifyCommand())
	root.AddCommand(newSuperviseCommand())
	return root
}

// addHelpGroup adds commands to root, whose help lists them under title.
func addHelpGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
	}
	root.AddCommand(commands...)
}
