package cli

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/kobalt-grid/regiondb/client"
)

func newSnapshotCommand() *cobra.Command {
	create := &cobra.Command{Use: "create TABLE NAME", Short: "Record a table at one instant, without copying its data", Args: requireArguments(2, 2)}
	drop := &cobra.Command{Use: "drop NAME", Short: "Delete a snapshot", Args: requireArguments(1, 1)}
	return newCommandGroup("snapshot", "Create, list, restore and drop snapshots",
		newClientCommand(create, tableChangeTimeout, func(run *invocation, arguments []string) error {
			return run.client.Table(arguments[0]).CreateSnapshot(run.ctx, arguments[1])
		}),
		newSnapshotListCommand(),
		newSnapshotRestoreCommand(),
		newClientCommand(drop, tableChangeTimeout, func(run *invocation, arguments []string) error {
			return run.client.DropSnapshot(run.ctx, arguments[0])
		}),
	)
}

func newSnapshotRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "restore NAME TABLE", Short: "Create a table from a snapshot, or replace a key range of one", Args: requireArguments(2, 2),
		Long: "Create TABLE from a snapshot. With a key range or --all, replace those rows of the existing TABLE\n" +
			"instead: its rows in the range that the snapshot lacks are deleted.",
		Example: "  regiondb snapshot restore monday readings_copy\n  regiondb snapshot restore monday readings --prefix meter-7/",
	}
	notation, bounds := addNotationFlag(command), addRangeFlags(command)
	shouldReplaceAll := command.Flags().Bool("all", false, "replace every row of an existing table")
	return newClientCommand(command, tableChangeTimeout, func(run *invocation, arguments []string) error {
		name, table := arguments[0], run.client.Table(arguments[1])
		keys, err := bounds.parseRange(notation)
		switch {
		case err != nil:
			return err
		case keys.IsEmpty():
			return errors.New("no key satisfies --start, --end and --prefix together")
		case *shouldReplaceAll && !keys.IsUnbounded():
			return errors.New("--all excludes --start, --end and --prefix")
		case *shouldReplaceAll || !keys.IsUnbounded():
			return table.RestoreRange(run.ctx, name, keys)
		}
		err = table.RestoreSnapshot(run.ctx, name)
		if errors.Is(err, client.ErrAlreadyExists) {
			return fmt.Errorf("%w; to replace its rows, pass --start, --end, --prefix or --all", err)
		}
		return err
	})
}

func newSnapshotListCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "list", Short: "List the snapshots and the space that they pin", Args: requireArguments(0, 0),
		Long: "List the snapshots. SIZE counts one copy of each file. PINNED counts all copies that no table\n" +
			"needs any more, and EXCLUSIVE those of them that dropping this snapshot frees.",
	}
	isJSON := addJSONFlag(command)
	includesDropped := command.Flags().Bool("dropped", false, "also list the snapshots that retain dropped tables")
	return newClientCommand(command, client.DefaultTimeout, func(run *invocation, _ []string) error {
		snapshots, err := run.client.ListSnapshots(run.ctx)
		if err != nil {
			return err
		}
		snapshots = slices.DeleteFunc(snapshots, func(snapshot client.SnapshotInfo) bool { return snapshot.IsDroppedTable && !*includesDropped })
		if *isJSON {
			return run.printJSON(snapshots)
		}
		var rows [][]any
		for _, snapshot := range snapshots {
			rows = append(rows, []any{
				snapshot.Name, snapshot.Table, snapshot.Time.UTC().Format(time.RFC3339), snapshot.RegionCount, humanize.IBytes(snapshot.SizeBytes),
				humanize.IBytes(snapshot.PinnedBytes), humanize.IBytes(snapshot.ExclusiveBytes), describeSnapshot(snapshot),
			})
		}
		run.printTable("SNAPSHOT\tTABLE\tTIME\tREGIONS\tSIZE\tPINNED\tEXCLUSIVE\tSTATE", rows)
		return nil
	})
}

func describeSnapshot(snapshot client.SnapshotInfo) string {
	switch {
	case snapshot.LostFileCount > 0:
		return fmt.Sprintf("lost files: %d", snapshot.LostFileCount)
	case !snapshot.ExpiryTime.IsZero():
		return "dropped table, kept until " + snapshot.ExpiryTime.UTC().Format(time.RFC3339)
	default:
		return snapshot.State
	}
}

func newTableDropCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "drop TABLE", Short: "Delete a table, which can be undone for a day", Args: requireArguments(1, 1),
		Long: "Delete a table. Its name is free at once, and `table undrop` restores it for a day.\n" +
			"--purge deletes the table for good; if no table has the name, it frees the dropped tables that had it.",
	}
	shouldPurge := command.Flags().Bool("purge", false, "free the space at once; this cannot be undone")
	return newClientCommand(command, tableChangeTimeout, func(run *invocation, arguments []string) error {
		if *shouldPurge {
			return run.client.Table(arguments[0]).Purge(run.ctx)
		}
		return run.client.Table(arguments[0]).Drop(run.ctx)
	})
}

func newTableUndropCommand() *cobra.Command {
	command := &cobra.Command{Use: "undrop TABLE", Short: "Restore the table of this name that was dropped last", Args: requireArguments(1, 1)}
	return newClientCommand(command, tableChangeTimeout, func(run *invocation, arguments []string) error {
		return run.client.Table(arguments[0]).Undrop(run.ctx)
	})
}
