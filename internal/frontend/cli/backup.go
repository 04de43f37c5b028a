package cli

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/bulk"
)

// runWithBackup displays an operation that writes or reads a backup, and its summary.
func runWithBackup(command *cobra.Command, action, outcome string, operate func(*bulk.Progress) (*bulk.Manifest, error)) (*bulk.Manifest, error) {
	progress := &bulk.Progress{}
	display := startRowDisplay(command, action, progress)
	manifest, err := operate(progress)
	display.stopDisplay()
	if err != nil {
		return nil, err
	}
	rowCount, byteCount := manifest.SumParts()
	display.printMessage(fmt.Sprintf("%s %s; backup of %q from %s, %s", outcome, display.describeRate(rowCount),
		manifest.Table, manifest.StartTime.Format(time.RFC3339), humanize.IBytes(uint64(byteCount))))
	return manifest, nil
}

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "backup TABLE DIRECTORY", Short: "Copy a live table into a new or empty directory", Args: requireArguments(2, 2),
		Example: "  regiondb backup readings /backups/readings-2027-01-06",
	}
	return newClientCommand(command, client.DefaultTimeout, func(run *invocation, arguments []string) error {
		if err := checkPathsAreLocal(arguments[1]); err != nil {
			return err
		}
		_, err := runWithBackup(command, "backing up", "backed up", func(progress *bulk.Progress) (*bulk.Manifest, error) {
			return bulk.Backup(run.ctx, run.client.Table(arguments[0]), arguments[1], progress)
		})
		return err
	})
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "restore TABLE DIRECTORY", Short: "Verify a backup and create a table from it", Args: requireArguments(2, 2),
		Example: "  regiondb restore readings /backups/readings-2027-01-06",
	}
	isDryRun := command.Flags().Bool("dry-run", false, "verify the backup and write nothing")
	shouldRemoveTTL := command.Flags().Bool("no-ttl", false, "create the families without their TTLs, so that no cell is expired")
	shouldGrant := command.Flags().Bool("grants", false, "also give clients the rights that they had on the original table")
	return newClientCommand(command, tableChangeTimeout, func(run *invocation, arguments []string) error {
		if err := checkPathsAreLocal(arguments[1]); err != nil {
			return err
		}
		action, outcome := "restoring", "restored"
		if *isDryRun {
			action, outcome = "verifying", "verified"
		}
		var backup bulk.VerifiedBackup
		manifest, err := runWithBackup(command, action, outcome, func(progress *bulk.Progress) (_ *bulk.Manifest, err error) {
			if *isDryRun {
				backup, err = bulk.VerifyBackup(run.ctx, arguments[1], progress)
			} else {
				backup, err = bulk.Restore(run.ctx, run.client, arguments[0], arguments[1], bulk.RestoreOptions{ShouldRemoveTTL: *shouldRemoveTTL, Progress: progress})
			}
			return backup.Manifest, err
		})
		if err == nil && backup.ExpiredCellCount > 0 && !*shouldRemoveTTL {
			fmt.Fprintf(command.ErrOrStderr(), "warning: %s of the backup's %s cells are expired under their family's TTL, so no read returns them; restore with --no-ttl to keep them\n",
				humanize.Comma(backup.ExpiredCellCount), humanize.Comma(backup.CellCount))
		}
		if err != nil || *isDryRun {
			return err
		}
		for _, name := range slices.Sorted(maps.Keys(manifest.Grants)) {
			if right := manifest.Grants[name]; !*shouldGrant {
				fmt.Fprintf(command.ErrOrStderr(), "not granted without --grants: regiondb table grant %s %q %s\n", arguments[0], name, right)
			} else if err := run.client.Table(arguments[0]).Grant(run.ctx, name, right); err != nil {
				return err
			}
		}
		return nil
	})
}
