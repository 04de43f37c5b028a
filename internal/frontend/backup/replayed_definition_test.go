package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/pointintime"
)

func TestReplayDropsAFamilyBeforeTheSchemaHasItsFamilies(t *testing.T) {
	runWithRetention(t, time.Hour, func(f fixture) {
		ctx := f.Context()
		require.NoError(f, f.table.Alter(ctx, client.TableChange{SetFamilies: []client.Family{{Name: "old"}}}))
		f.coverPastInstants()
		earlierBackups := f.listObjects(completeDirectory)
		require.NoError(f, f.table.Alter(ctx, client.TableChange{DropFamilies: []string{"old"}}))
		require.NoError(f, f.table.Alter(ctx, client.TableChange{SetFamilies: []client.Family{{Name: "added"}}}))
		require.NoError(f, f.table.SetSchema(ctx, client.TableSchema{Key: "{id}", Columns: "id text, quality text", Family: "added"}))
		f.putCell(f.table, 1, "added", "good")
		state := f.recordState()
		f.coverPastInstants()
		for _, later := range f.listObjects(completeDirectory)[len(earlierBackups):] {
			require.NoError(f, f.store.DeleteObject(ctx, later.Name))
		}
		require.Equal(f, state.rows, f.restoreAndPurge(RestoreOptions{}))
		require.Equal(f, state.rows, f.restoreAndPurge(RestoreOptions{At: state.instant}))
	})
}

func TestReplayHasTheNewestErasureDeadline(t *testing.T) {
	runWithRetention(t, time.Hour, func(f fixture) {
		ctx, formerDeadline, deadline := f.Context(), 5*365*24*time.Hour, 30*24*time.Hour
		require.NoError(f, f.table.Alter(ctx, client.TableChange{ErasureDeadline: &formerDeadline}))
		f.coverPastInstants()
		earlier := f.changeRows(1)
		require.NoError(f, f.table.Alter(ctx, client.TableChange{ErasureDeadline: &deadline}))
		later := f.changeRows(2)
		f.coverPastInstants()
		requireDeadline := func(tableName string) {
			info, err := f.client.Table(tableName).Describe(ctx)
			require.NoError(f, err)
			require.Equal(f, deadline, info.ErasureDeadline, tableName)
		}
		for tableName, instant := range map[string]time.Time{"latest": {}, "earlier": earlier.instant, "later": later.instant} {
			f.restoreRows(tableName, RestoreOptions{At: instant})
			requireDeadline(tableName)
		}
		staging, err := pointintime.Stage(ctx, f.client, sourceName, client.Range{}, earlier.instant)
		require.NoError(f, err)
		_, err = staging.RestoreTable(ctx, f.client.Table("from_base"), client.RestoreOptions{})
		require.NoError(f, err)
		require.NoError(f, staging.Discard(ctx))
		requireDeadline("from_base")
	})
}
