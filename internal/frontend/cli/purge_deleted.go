package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/frontend/backup"
	"github.com/kobalt-grid/regiondb/internal/protocol/objectstore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func newPurgeDeletedCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "purge-deleted TABLE", Short: "Remove deleted data from every disk now, and list what still holds it", Args: requireArguments(1, 1),
		Long: "Remove the deleted and expired cells of a key range, by default the whole table, from the servers' files and logs.\n" +
			"It deletes no live row. It then lists the snapshots, changes and backups that may still hold those cells.",
	}
	notation, bounds, locationFlags := addNotationFlag(command), addRangeFlags(command), addLocationFlags(command)
	locations := command.Flags().StringArray("backups", nil, "also list the table's backups in `LOCATION`; repeatable")
	return newClientCommand(command, maintenanceTimeout, func(run *invocation, arguments []string) error {
		keys, err := bounds.parseRange(notation)
		if err != nil {
			return err
		}
		tableName := arguments[0]
		var backupHolders [][]any
		otherTableNames := map[string]bool{}
		for _, location := range *locations {
			store, err := locationFlags.openStore(run.ctx, location)
			if err != nil {
				return err
			}
			backups, err := backup.ListHolders(run.ctx, store)
			if err != nil {
				return err
			}
			backupHolders = append(backupHolders, listVersionHolders(run.ctx, store)...)
			for _, info := range backups {
				if info.Table == tableName || info.Table == "" { // An unreadable backup has no table.
					advice := "back up again, then `regiondb backups prune --keep 1`; if it is of a dropped table, first delete backups/ID"
					if info.State == backup.StateIncomplete {
						advice = "it is incomplete: back up again, then `regiondb backups prune --keep 1`; if its command was killed, 20 minutes after that"
					}
					backupHolders = append(backupHolders, []any{"backup " + info.ID + " in " + location, info.Time.Format(time.RFC3339), advice})
				} else {
					otherTableNames[info.Table] = true
				}
			}
		}
		table := run.client.Table(tableName)
		var response *pb.AdminResponse
		err = reportCompaction(run.ctx, command.ErrOrStderr(), table, func() (err error) {
			purge := &pb.AdminRequest_PurgeDeleted{PurgeDeleted: &pb.PurgeDeleted{StartKey: keys.Start, EndKey: keys.End}}
			response, err = extension.CallAdmin(run.client, run.ctx, &pb.AdminRequest{Table: tableName, Operation: purge})
			return err
		})
		if err != nil {
			return fmt.Errorf("purge the deleted data of table %q: %w", tableName, err)
		}
		holders, err := listClusterHolders(run, table, tableName, response.FirstChangeTime, otherTableNames)
		if err != nil {
			return err
		}
		run.printLine("The data deleted %s has left the table's files and every server's log.", describeRange(notation, keys))
		if holders = append(holders, backupHolders...); len(holders) > 0 {
			run.printLine("These can still hold it, unless they were created after both its deletion and a purge:")
			run.printTable("HOLDER\tTIME\tTO REMOVE IT", holders)
		} else {
			run.printLine("No snapshot or retained change of this table holds it.")
		}
		if len(otherTableNames) > 0 { // The cluster does not record the source of a restore.
			run.printLine("If the rows were restored from one of these tables, its snapshots or backups hold them too; see `regiondb snapshot list --dropped --bases`: %s",
				escapeText(strings.Join(slices.Sorted(maps.Keys(otherTableNames)), ", ")))
		}
		if len(*locations) == 0 {
			run.printLine("Backups were not checked: pass --backups LOCATION.")
		}
		return nil
	})
}

func listVersionHolders(ctx context.Context, store objectstore.Store) [][]any {
	switch versions, err := backup.ListNoncurrentVersions(ctx, store); {
	case err != nil:
		return [][]any{{"any noncurrent versions in " + store.String(), "-", "check that the bucket has no versioning: " + escapeText(err.Error())}}
	case len(versions) > 0:
		return [][]any{{english.Plural(len(versions), "noncurrent version", "") + " in " + store.String(), "-", "`regiondb backups prune --keep 1 --noncurrent-versions delete`"}}
	default:
		return nil
	}
}

// listClusterHolders adds the other tables that have a snapshot to otherTableNames.
func listClusterHolders(run *invocation, table *client.Table, tableName string, firstChangeTime int64, otherTableNames map[string]bool) (holders [][]any, err error) {
	info, err := table.Describe(run.ctx)
	if err != nil {
		return nil, err
	}
	if info.ChangeRetention > 0 {
		startTime := "an unknown time"
		if firstChangeTime != 0 {
			startTime = time.UnixMicro(firstChangeTime).UTC().Format(time.RFC3339)
		}
		holders = append(holders, []any{
			"retained changes", "since " + startTime,
			fmt.Sprintf("repeat this until that time follows the deletion, in about two retentions; or first `regiondb table alter %s --change-retention 0`", tableName),
		})
	}
	snapshots, err := run.client.ListSnapshots(run.ctx)
	for _, snapshot := range snapshots {
		if snapshot.Table != tableName {
			otherTableNames[snapshot.Table] = true
			continue
		}
		kind := "snapshot "
		if snapshot.IsDroppedTable {
			kind = "dropped table "
		}
		holders = append(holders, []any{
			kind + snapshot.Name, snapshot.Time.UTC().Format(time.RFC3339), fmt.Sprintf("`regiondb snapshot drop %s`, then repeat this", snapshot.Name),
		})
	}
	return holders, err
}
