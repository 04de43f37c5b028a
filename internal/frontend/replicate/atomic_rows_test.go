package replicate

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/server"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func newSortedRun(mutations ...*client.Mutation) client.SortedRun {
	return client.SortedRun{Rows: func([]byte) iter.Seq2[*client.Mutation, error] {
		return func(yield func(*client.Mutation, error) bool) {
			for _, mutation := range mutations {
				if !yield(mutation, nil) {
					return
				}
			}
		}
	}}
}

// listWideRowParts returns mutations of ten cells each, in the order of a read.
func listWideRowParts(key string, partCount, valueBytes int) (parts []*client.Mutation) {
	for index := range partCount {
		parts = append(parts, newLargeMutation(key, fmt.Sprintf("%04d-", index), 10, valueBytes))
	}
	return parts
}

// requireOneWritePerRow replicates, and checks in the copy's own feed that no row took two writes.
func (f *fixture) requireOneWritePerRow() {
	f.Helper()
	changes, times := f.readCopyChanges(func() { require.NoError(f, f.runOnce()) }), map[string]int64{}
	require.NotEmpty(f, changes)
	for _, change := range changes {
		if time, isWritten := times[string(change.Key)]; isWritten && change.Key != nil {
			require.Equal(f, time, change.Time, "row %s", change.Key)
		}
		times[string(change.Key)] = change.Time
	}
	for _, change := range changes {
		for key := range times {
			require.False(f, change.Kind == client.ChangeDeleteRange && key != "" && change.Keys.Contains([]byte(key)), "row %s was in a deleted range", key)
		}
	}
	require.True(f, reflect.DeepEqual(f.scanRows(f.source.table), f.scanRows(f.destination.table)), "the tables differ")
}

func TestIngestedRowIsOneWriteInTheCopy(t *testing.T) {
	runSites(t, func(f *fixture) {
		require.NoError(t, f.runOnce())
		var parts []*client.Mutation
		for index := range 8 {
			parts = append(parts, listWideRowParts(fmt.Sprint("4", index), 10+index/7*300, 1000)...)
		}
		require.NoError(t, f.source.table.Ingest(f.Context(), newSortedRun(parts...)))
		f.requireOneWritePerRow()
	})
}

func TestRowBeyondOneMutationIsOneWriteInTheCopy(t *testing.T) {
	runSites(t, func(f *fixture) {
		require.NoError(t, f.runOnce())
		_, err := f.source.table.MutateBatch(f.Context(), []*client.Mutation{newPut("40", "v"), newLargeMutation("40", "q", 100_000, 0)})
		require.NoError(t, err)
		f.requireOneWritePerRow()
	})
}

func TestColumnDeletionsBeyondOneMutationAreOneWriteInTheCopy(t *testing.T) {
	for _, counts := range []struct{ cellCount, deletionCount int }{{1000, 99_500}, {10_000, 100_500}} {
		t.Run(fmt.Sprintf("%+v", counts), func(t *testing.T) {
			runSites(t, func(f *fixture) {
				_, err := f.source.table.MutateBatch(f.Context(), []*client.Mutation{newPut("40", "older"), newPut("40", "newer").Set("a", "7", nil).Set("b", "7", nil)})
				require.NoError(t, err)
				require.NoError(t, f.runOnce())
				mutations := []*client.Mutation{newLargeMutation("40", "added", counts.cellCount, 0), client.NewMutation([]byte("40")), client.NewMutation([]byte("40"))}
				for index := range counts.deletionCount {
					mutations[1+index%2].DeleteColumn("a", fmt.Sprint(index))
				}
				_, err = f.source.table.MutateBatch(f.Context(), mutations)
				require.NoError(t, err)
				// A pending round makes the changes one round, whatever the pages of the feed.
				writer := f.acquireWriter()
				for batch, err := range f.source.table.ReadChanges(f.Context(), writer.progress.Applied, client.ChangeOptions{}) {
					require.NoError(t, err)
					writer.progress.Pending = &batch.Cursor
				}
				require.NoError(t, writer.storeFinalProgress(f.Context()))
				f.requireOneWritePerRow()
			})
		})
	}
}

func TestEarlierWriterCommitsNoIngestion(t *testing.T) {
	runSites(t, func(f *fixture) {
		run := newSortedRun(newPut("1", "delayed"))
		run.BeforeCommit = func(client.Upload) error { return f.runOnce() }
		require.ErrorIs(t, f.acquireWriter().table.Ingest(f.Context(), run), client.ErrInvalid)
		f.requireEqualTables()
	})
}

func TestRangeRestoreReplacesEachRowOfTheCopyByOneWrite(t *testing.T) {
	runSites(t, func(f *fixture) {
		ctx := f.Context()
		for index := range 12 {
			f.putRow(f.source.table, fmt.Sprintf("4-%02d", index), string(make([]byte, 100<<10)))
		}
		require.NoError(t, f.source.table.CreateSnapshot(ctx, "snapshot"))
		later := []*client.Mutation{newPut("4", "first"), newPut("4-03", "overwritten"), newLargeMutation("4-07", "added", 1, 1), newPut("4-07+", "between"), newPut("5", "last")}
		for index := range 2 * maxDeletedRowCount {
			later = append(later, newPut(fmt.Sprint("4-09+", index), "gap"), newPut(fmt.Sprint("4-11+", index), "tail"))
		}
		_, err := f.source.table.MutateBatch(ctx, later)
		require.NoError(t, err)
		require.NoError(t, f.runOnce())
		require.NoError(t, f.source.table.RestoreRange(ctx, "snapshot", client.Range{Start: []byte("4"), End: []byte("6")}))
		require.NoError(t, f.destination.table.Alter(ctx, client.TableChange{ChangeRetention: new(time.Hour)}))
		writer := f.acquireWriter()
		for batch, err := range writer.source.ReadChanges(ctx, writer.progress.Applied, client.ChangeOptions{}) {
			require.NoError(t, err)
			round, _ := selectRound(nil, batch)
			require.NoError(t, writer.applyRound(ctx, round))
			require.NoError(t, writer.storeFinalProgress(ctx))
			break
		}
		require.NotEmpty(t, writer.progress.ReplacedRanges, "the next process must continue the write")
		f.requireOneWritePerRow()
	})
}

func TestWritesThatEachFitTheMemoryBudgetAreCopied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := memcluster.Options{ConfigureServer: func(config *server.Config) {
			config.Budget = (&admission.Process{MemoryBytes: 192 << 20}).NewBudget(48 << 20)
		}}
		f := &fixture{t, startSite(t, options), startSite(t, options)}
		require.NoError(t, f.source.client.CreateTable(t.Context(), client.TableSpec{Name: tableName, Families: []client.Family{{Name: "a"}, {Name: "b"}}, ChangeRetention: time.Hour}))
		require.NoError(t, f.runOnce())
		for index, smallKey := range []string{"1", "2"} {
			f.putRow(f.source.table, smallKey, string(make([]byte, 200<<10)))
			_, err := f.source.table.Mutate(t.Context(), newLargeMutation([]string{"1", "3"}[index], "q", 1, 16<<20))
			require.NoError(t, err)
			require.NoError(t, f.runOnce())
		}
		for _, key := range []string{"1", "2", "3"} {
			for _, family := range []string{"a", "b"} { // Both together exceed one reply.
				selection := &client.Selection{Families: [][]byte{[]byte(family)}}
				expected, err := f.source.table.Get(t.Context(), []byte(key), selection)
				require.NoError(t, err)
				actual, err := f.destination.table.Get(t.Context(), []byte(key), selection)
				require.NoError(t, err)
				require.True(t, reflect.DeepEqual(expected.Cells, actual.Cells), "family %s of row %s differs", family, key)
			}
		}
	})
}

func TestRaisedTTLRecopiesARowBeyondOneReply(t *testing.T) {
	runSites(t, func(f *fixture) {
		f.setTTL(time.Minute)
		require.NoError(t, f.runOnce())
		f.setTTL(time.Hour)
		const cellCount = 60
		for index := range cellCount {
			_, err := f.source.table.Mutate(f.Context(), client.NewMutation([]byte("7")).SetAt("b", fmt.Sprint(index), time.Now().Add(-10*time.Minute).UnixMicro(), make([]byte, 1<<20)))
			require.NoError(t, err)
		}
		require.NoError(t, f.runOnce())
		stored, err := f.destination.table.Get(f.Context(), []byte("7"), &client.Selection{OmitValues: true})
		require.NoError(t, err)
		require.Len(t, stored.Cells, cellCount)
	})
}

func newCursorWithLongBoundaries(positionCount int) client.ChangeCursor {
	random, cursor := rand.NewChaCha8([32]byte{}), client.ChangeCursor{}
	var start []byte
	for index := range positionCount {
		end := make([]byte, 4000)
		_, _ = random.Read(end)
		cursor.Positions, start = append(cursor.Positions, client.ChangePosition{Keys: client.Range{Start: start, End: end}, Time: int64(index)}), end
	}
	return cursor
}

func TestProgressWithLongBoundariesFitsOneCell(t *testing.T) {
	cursor := newCursorWithLongBoundaries(1500)
	encoded, err := encodeProgress(progress{Applied: cursor, Pending: &cursor})
	require.NoError(t, err)
	require.Less(t, len(encoded), row.MaxValueBytes)
	var decoded progress
	require.NoError(t, decodeProgress(encoded, &decoded))
	require.True(t, reflect.DeepEqual(progress{Applied: cursor, Pending: &cursor}, decoded))
}
