package cli

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/kobalt-grid/regiondb/internal/frontend/backup"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/objectstore"
)

func newBackupsCommand() *cobra.Command {
	list := &cobra.Command{Use: "list LOCATION", Short: "List the backups in a directory or in S3"}
	isJSON := addJSONFlag(list)
	prune := &cobra.Command{Use: "prune LOCATION --keep N", Short: "Delete old backups, and the files that only they need"}
	keptCount := prune.Flags().Int("keep", 0, "keep the newest `N` backups of each table")
	isDryRun := prune.Flags().Bool("dry-run", false, "say what would be deleted, and delete nothing")
	versionAction := prune.Flags().String("noncurrent-versions", "", "`ACTION` for what a bucket with versioning keeps of deleted objects: delete or keep")
	cobra.CheckErr(prune.MarkFlagRequired("keep"))
	return newCommandGroup("backups", "List and prune backups",
		newStoreCommand(list, func(store objectstore.Store, output printer) error {
			backups, err := backup.List(list.Context(), store)
			if err != nil {
				return err
			} else if *isJSON {
				return output.printJSON(backups)
			}
			var rows [][]any
			for _, info := range backups {
				covered := "-"
				if !info.CoveredFrom.IsZero() {
					covered = info.CoveredFrom.Format(time.RFC3339Nano) + "/" + info.CoveredUntil.Format(time.RFC3339Nano)
				}
				rows = append(rows, []any{cmp.Or(info.ID, "-"), info.Table, info.Time.Format(time.RFC3339), info.RegionCount, info.FileCount, humanize.IBytes(uint64(info.SizeBytes)), covered, info.State})
			}
			output.printTable("BACKUP\tTABLE\tTIME\tREGIONS\tFILES\tSIZE\tCOVERS\tSTATE", rows)
			return nil
		}),
		newStoreCommand(prune, func(store objectstore.Store, _ printer) error {
			if *versionAction != "" && *versionAction != "delete" && *versionAction != "keep" {
				return fmt.Errorf("--noncurrent-versions is %q, expected delete or keep", *versionAction)
			}
			pruned, err := backup.Prune(prune.Context(), store, *keptCount, *isDryRun)
			if err != nil {
				return err
			}
			outcome := "deleted"
			if *isDryRun {
				outcome = "would delete"
			}
			for _, deleted := range append(pruned.BackupIDs, describeFiles(pruned.FileCount, pruned.SizeBytes)) {
				fmt.Fprintln(prune.OutOrStdout(), outcome, deleted)
			}
			if pruned.SparedFileCount > 0 {
				fmt.Fprintf(prune.ErrOrStderr(), "kept %s of backups that are running or were interrupted; prune again 20 minutes after an interruption\n",
					describeFiles(pruned.SparedFileCount, pruned.SparedBytes))
			}
			if *isDryRun || *versionAction == "keep" {
				return nil
			}
			return pruneVersions(prune.Context(), store, *versionAction == "delete")
		}),
	)
}

// pruneVersions fails while a bucket keeps the content of deleted objects, because an erasure ends with a prune.
func pruneVersions(ctx context.Context, store objectstore.Store, shouldDelete bool) error {
	const remedy = "pass --noncurrent-versions delete to erase them, or --noncurrent-versions keep to leave them to the bucket"
	versions, err := backup.ListNoncurrentVersions(ctx, store)
	switch {
	case err == nil && (shouldDelete || len(versions) == 0):
		return backup.DeleteVersions(ctx, store, versions)
	case err == nil:
		return fmt.Errorf("%v keeps %s of deleted objects, with their rows; %s", store, english.Plural(len(versions), "noncurrent version", ""), remedy)
	case rpc.GetCode(err) == rpc.CodeInvalid && !store.(*objectstore.Bucket).HasCreatedDeleteMarker():
		return nil // The credentials of a bucket without versioning need no right to list versions.
	default:
		return fmt.Errorf("the bucket may keep noncurrent versions of the deleted objects; %s: %w", remedy, err)
	}
}

// newStoreCommand completes a command whose only argument is a LOCATION, and that needs no cluster.
func newStoreCommand(command *cobra.Command, run func(objectstore.Store, printer) error) *cobra.Command {
	flags := addLocationFlags(command)
	command.Args = requireArguments(1, 1)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		store, err := flags.openStore(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		output := bufio.NewWriter(command.OutOrStdout())
		return cmp.Or(run(store, printer{output}), output.Flush())
	}
	return command
}
