// Package cli implements the regiondb command. Each file holds one group of
// subcommands.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/kobalt-grid/regiondb/internal/metastore"
)

// supersededExitStatus tells a supervisor not to restart the server, which would
// undo its removal or fence its successor.
const supersededExitStatus = 3

// Run executes the process's command line and returns its exit status. The
// first SIGINT or SIGTERM ends the command's context, and a second one ends the
// process.
func Run() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)
	err := NewRootCommand().ExecuteContext(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprintln(os.Stderr, "regiondb:", err)
	if errors.Is(err, metastore.ErrSuperseded) {
		return supersededExitStatus
	}
	return 1
}

// NewRootCommand returns the command tree.
func NewRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "regiondb",
		Short:         "A wide-column store with catalog-routed, merge-on-read regions",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	if build, ok := debug.ReadBuildInfo(); ok {
		root.Version = build.Main.Version
	}
	root.AddCommand(
		newStatusCommand(),
		newSettingsCommand(),
		newTableCommand(),
		newPutCommand(),
		newGetCommand(),
		newScanCommand(),
		newDeleteCommand(),
		newDeleteRangeCommand(),
		newImportCommand(),
		newExportCommand(),
		newBackupCommand(),
		newRestoreCommand(),
		newRegionCommand(),
		newNodeCommand(),
		newServerCommand(),
		newCoordinatorCommand(),
		newClusterCommand(),
		newCertificatesCommand(),
		newBenchCommand(),
		newVerifyCommand(),
		newDemoCommand(),
	)
	return root
}
