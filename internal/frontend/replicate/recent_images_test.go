package replicate

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/frontend/consumer"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
)

// The metastore is not reverted, so it has every position, as images from after the last one do.
func TestRevertToImagesAfterTheLastPositionIsRefused(t *testing.T) {
	for _, isReverted := range []bool{false, true} {
		t.Run(fmt.Sprint("isReverted=", isReverted), func(t *testing.T) {
			runSites(t, func(f *fixture) {
				require.NoError(f, f.runOnce())
				result := f.startProcess()
				time.Sleep(time.Second / 2)
				var images map[string]*memfs.FS
				if isReverted {
					images = f.source.CopyDisks()
				}
				f.putRow(f.source.table, "4", "after the images")
				time.Sleep(time.Second / 2)
				expectedRows := f.scanRows(f.source.table)
				f.requireEqualTables()
				f.source.RestartInNewEpoch(images)
				f.putRow(f.source.table, "5", "after the restart")
				time.Sleep(10 * time.Second)
				if !isReverted {
					require.Empty(f, result)
					f.requireEqualTables()
					return
				}
				require.Len(f, result, 1)
				require.ErrorIs(f, <-result, consumer.ErrOtherHistory)
				require.ErrorIs(f, f.runOnce(), consumer.ErrOtherHistory)
				require.Equal(f, expectedRows, f.scanRows(f.destination.table))
			})
		})
	}
}

func TestEveryKindOfChangeIsFoundAgainInANewEpoch(t *testing.T) {
	runSites(t, func(f *fixture) {
		source, random := f.source.table, rand.New(rand.NewPCG(3, 4))
		require.NoError(f, source.Alter(f.Context(), client.TableChange{ChangeRetention: new(time.Hour)}))
		require.NoError(f, source.CreateSnapshot(f.Context(), "snapshot"))
		for range 40 {
			f.writeAtRandom(random)
		}
		require.NoError(f, source.Alter(f.Context(), client.TableChange{DropFamilies: []string{"b"}}))
		require.NoError(f, source.Alter(f.Context(), client.TableChange{SetFamilies: []client.Family{{Name: "b"}}}))
		require.NoError(f, source.DeleteRange(f.Context(), client.Range{}))
		require.NoError(f, source.RestoreRange(f.Context(), "snapshot", client.Range{}))
		var position consumer.HistoryPosition
		require.NoError(f, position.Advance(f.Context(), f.source.client))
		var marked []consumer.HistoryPosition
		guard, kinds := consumer.NewHistoryGuard(f.source.client), map[client.ChangeKind]bool{}
		for batch, err := range source.ReadChanges(f.Context(), client.NewChangeCursor(client.Range{}, 0), client.ChangeOptions{}) {
			require.NoError(f, err)
			for _, change := range batch.Changes {
				next := position
				guard.RecordBatch(&next, tableName, &client.ChangeBatch{Changes: []client.Change{change}, Cursor: batch.Cursor})
				marked, kinds[change.Kind] = append(marked, next), true
			}
		}
		require.Len(f, kinds, 4)
		require.NoError(f, source.MergeRegion(f.Context(), []byte("0")))
		require.NoError(f, source.SplitRegion(f.Context(), []byte("4")))
		require.NoError(f, source.Compact(f.Context()))
		require.NoError(f, metastore.NewStore(f.source.Metastore).StartEpoch(f.Context()))
		for _, next := range marked {
			mark := *next.LaterChange
			require.NoError(f, next.Advance(f.Context(), f.source.client), "%+v", mark)
			require.Nil(f, next.LaterChange)
		}
		require.NoError(f, source.Drop(f.Context()))
		require.NoError(f, marked[0].Advance(f.Context(), f.source.client), "the consumer's own cursor reports a drop")
	})
}
