package server_test

import (
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

// consumer reads the fixture's changes, and stores its cursor as JSON between reads.
type consumer struct {
	f      *fixture
	cursor []byte
}

func (f *fixture) setChangeRetention(retention time.Duration) {
	f.t.Helper()
	require.NoError(f.t, f.table.Alter(f.t.Context(), client.TableChange{ChangeRetention: &retention}))
}

func (f *fixture) newConsumer(cursor client.ChangeCursor) *consumer {
	encoded, err := json.Marshal(cursor)
	require.NoError(f.t, err)
	return &consumer{f, encoded}
}

// startConsumer sets a retention of an hour, and returns a consumer of the later changes.
func (f *fixture) startConsumer() *consumer {
	f.setChangeRetention(time.Hour)
	started := f.newConsumer(client.NewChangeCursor(client.Range{}, 0))
	require.Empty(f.t, started.listChanges())
	return started
}

func (c *consumer) getCursor() (cursor client.ChangeCursor) {
	require.NoError(c.f.t, json.Unmarshal(c.cursor, &cursor))
	return cursor
}

// readChanges stops after the first batch for which isEnough, unless nil, holds.
func (c *consumer) readChanges(ctx context.Context, options client.ChangeOptions, isEnough func(*client.ChangeBatch) bool) (changes []client.Change, _ error) {
	for batch, err := range c.f.table.ReadChanges(ctx, c.getCursor(), options) {
		if err != nil {
			return changes, err
		}
		changes, c.cursor = append(changes, batch.Changes...), c.f.newConsumer(batch.Cursor).cursor
		if isEnough != nil && isEnough(batch) {
			break
		}
	}
	return changes, nil
}

func (c *consumer) listChanges() []string {
	c.f.t.Helper()
	changes, err := c.readChanges(c.f.t.Context(), client.ChangeOptions{}, nil)
	require.NoError(c.f.t, err)
	return formatChanges(changes)
}

func (c *consumer) requireError(expected error) {
	c.f.t.Helper()
	_, err := c.readChanges(c.f.t.Context(), client.ChangeOptions{}, nil)
	require.ErrorIs(c.f.t, err, expected)
}

func formatChanges(changes []client.Change) (lines []string) {
	for _, change := range changes {
		switch change.Kind {
		case client.ChangePut:
			lines = append(lines, formatRow(client.Row{Key: change.Key, Cells: change.Cells}))
		case client.ChangeDelete:
			lines = append(lines, fmt.Sprintf("delete %s", change.Key))
		default:
			lines = append(lines, fmt.Sprintf("%s [%s, %s)", change.Kind, change.Keys.Start, change.Keys.End))
		}
	}
	return lines
}

// sortByRow keeps the order of each row's puts.
func sortByRow(lines []string) []string {
	getKey := func(line string) string { return strings.Split(line, "=")[0] }
	return slices.SortedStableFunc(slices.Values(lines), func(left, right string) int { return strings.Compare(getKey(left), getKey(right)) })
}

func (f *fixture) ingestMutations(deletedRanges []client.Range, mutations ...*client.Mutation) {
	f.t.Helper()
	require.NoError(f.t, f.table.Ingest(f.t.Context(), client.SortedRun{DeletedRanges: deletedRanges, Rows: func([]byte) iter.Seq2[*client.Mutation, error] {
		return func(yield func(*client.Mutation, error) bool) {
			for index := 0; index < len(mutations) && yield(mutations[index], nil); index++ {
				continue
			}
		}
	}}))
}

func (f *fixture) listChangeFiles() (files []*pb.FileReference) {
	regions, err := f.table.ListRegions(f.t.Context())
	require.NoError(f.t, err)
	for _, region := range regions {
		stored, err := metastore.NewStore(f.Metastore).GetRegions(f.t.Context(), []uint64{region.ID})
		require.NoError(f.t, err)
		files = append(files, stored[0].Manifest.ChangeLog.GetFiles()...)
	}
	return files
}

func TestEveryKindOfWriteIsAChange(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		ctx := t.Context()
		f.mutateRow(newPut("a", "before"))
		reader := f.startConsumer()
		require.NoError(t, f.table.CreateSnapshot(ctx, "start"))
		f.mutateRow(newPut("b", "1"))
		f.mutateRow(client.NewMutation([]byte("b")).Append(family, qualifier, []byte("2")))
		f.mutateRow(newPut("b", "unmatched").If(client.ColumnEquals(family, qualifier, nil)))
		f.mutateRow(client.NewMutation([]byte("b")).DeleteRow())
		require.NoError(t, f.table.DeleteRange(ctx, client.Range{Start: []byte("a"), End: []byte("c")}))
		f.ingestMutations([]client.Range{{Start: []byte("x")}}, newPut("c", "ingested"), client.NewMutation([]byte("d")).DeleteColumn(family, qualifier))
		require.NoError(t, f.table.RestoreRange(ctx, "start", client.Range{End: []byte("d")}))
		require.NoError(t, f.table.Alter(ctx, client.TableChange{SetFamilies: []client.Family{{Name: "added"}}}))
		f.mutateRow(newPut("e", "after"))
		require.Equal(t, []string{
			"b=1", "b=12", "delete b", "delete_range [a, c)", "delete_range [x, )", "c=ingested", "delete d",
			"delete_range [, d)", "a=before", "families [, )", "e=after",
		}, reader.listChanges())
		require.Empty(t, reader.listChanges())
	})
}

func TestCursorSurvivesEveryTransition(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		ctx, current := t.Context(), f.startConsumer()
		lagging, expected := f.newConsumer(current.getCursor()), []string{}
		for index, action := range []func() error{
			func() error { return f.table.Flush(ctx) },
			func() error { return f.table.SplitRegion(ctx, []byte("row004")) },
			func() error { return f.table.MoveRegion(ctx, []byte("row004"), "") },
			func() error { f.KillServer(f.findOwner("row004")); return nil },
			func() error { return f.table.MergeRegion(ctx, nil) },
			func() error { return f.table.SplitRegion(ctx, []byte("row007")) },
			func() error { return f.table.Compact(ctx) },
			func() error { return f.table.MergeRegion(ctx, nil) },
		} {
			rows := f.putRows(10, fmt.Sprint(index))
			require.NoError(t, action())
			require.Equal(t, rows, sortByRow(current.listChanges()), "action %d", index)
			expected = append(expected, rows...)
		}
		require.Equal(t, sortByRow(expected), sortByRow(lagging.listChanges()))
		require.Empty(t, current.listChanges())
		require.Len(t, current.getCursor().Positions, 1, "the positions of merged regions are joined")
	})
}

func TestSnapshotCursorHasExactlyTheLaterChanges(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		require.NoError(t, f.table.CreateSnapshot(t.Context(), "early"))
		require.NoError(t, f.table.SplitRegion(t.Context(), []byte("row002")))
		f.setChangeRetention(time.Minute)
		f.putRows(2, "old") // The second region stays idle for longer than the retention.
		time.Sleep(2 * time.Minute)
		require.NoError(t, f.table.CreateSnapshot(t.Context(), "late"))
		expected := f.putRows(4, "new")
		cursor, err := f.table.GetSnapshotCursor(t.Context(), "late")
		require.NoError(t, err)
		require.Equal(t, expected, sortByRow(f.newConsumer(cursor).listChanges()))
		require.Equal(t, expected[1:3], f.newConsumer(cursor.Clip(client.Range{Start: []byte("row001"), End: []byte("row003")})).listChanges())
		_, err = f.table.GetSnapshotCursor(t.Context(), "early")
		require.ErrorIs(t, err, client.ErrChangesExpired)
	})
}

func TestLargeIngestionResumesInsideItself(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		const rowCount, partCount = 600, 12
		reader, value := f.startConsumer(), strings.Repeat("v", 2<<10)
		var mutations []*client.Mutation
		for index := range rowCount {
			mutations = append(mutations, newPut(fmt.Sprintf("row%03d", index), value))
		}
		for index := range partCount {
			mutations = append(mutations, client.NewMutation([]byte("wide")).Set(family, fmt.Sprintf("q%02d", index), make([]byte, 300<<10)))
		}
		f.ingestMutations(nil, mutations...)
		require.NoError(t, f.table.SplitRegion(t.Context(), []byte("row300")))
		require.NoError(t, f.table.MergeRegion(t.Context(), nil))
		columns, readCount := map[string]int{}, 0
		for ; len(columns) < rowCount+partCount; readCount++ {
			changes, err := reader.readChanges(t.Context(), client.ChangeOptions{}, func(*client.ChangeBatch) bool { return true })
			require.NoError(t, err)
			require.Less(t, readCount, 100)
			for _, change := range changes {
				for _, cell := range change.Cells {
					columns[string(change.Key)+string(cell.Qualifier)]++
					require.Equal(t, 1, columns[string(change.Key)+string(cell.Qualifier)])
				}
			}
		}
		require.Greater(t, readCount, 4)
		require.Empty(t, reader.listChanges())
	})
}

func TestChangeOfFamiliesSeparatesTheChangesOfAllRegions(t *testing.T) {
	for _, mergesRegions := range []bool{false, true} {
		t.Run(fmt.Sprint("merged=", mergesRegions), func(t *testing.T) {
			runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
				require.NoError(t, f.table.SplitRegion(t.Context(), []byte("m")))
				reader := f.startConsumer()
				for range 5 { // The second region needs several pages.
					f.mutateRow(newPut("z", strings.Repeat("v", 300<<10)))
				}
				require.NoError(t, f.table.Alter(t.Context(), client.TableChange{SetFamilies: []client.Family{{Name: "added"}}}))
				f.mutateRow(newPut("a", "after"))
				if mergesRegions {
					require.NoError(t, f.table.MergeRegion(t.Context(), nil))
				}
				require.Equal(t, []string{"families [, m)", "a=after", "families [m, )"}, reader.listChanges()[5:])
			})
		})
	}
}

func TestCursorOutsideTheRetentionGetsAnError(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		early := f.newConsumer(client.NewChangeCursor(client.Range{}, time.Now().UnixMicro()))
		early.requireError(client.ErrChangesExpired)
		time.Sleep(time.Second)
		f.mutateRow(newPut("a", "before the retention"))
		reader := f.startConsumer()
		early.requireError(client.ErrChangesExpired)

		f.mutateRow(newPut("a", "1"))
		require.NoError(t, f.table.Flush(t.Context()))
		f.setChangeRetention(time.Minute)
		time.Sleep(61 * time.Second)
		reader.requireError(client.ErrChangesExpired)
		stored, err := f.newConsumer(reader.getCursor()).readChanges(t.Context(), client.ChangeOptions{IgnoresRetention: true}, nil)
		require.NoError(t, err)
		require.Equal(t, []string{"a=1"}, formatChanges(stored))

		time.Sleep(time.Minute)
		require.Empty(t, f.listChangeFiles())
		_, err = reader.readChanges(t.Context(), client.ChangeOptions{IgnoresRetention: true}, nil)
		require.ErrorIs(t, err, client.ErrChangesExpired)

		reader = f.startConsumer()
		f.setChangeRetention(0)
		f.mutateRow(newPut("a", "unrecorded"))
		f.setChangeRetention(time.Hour)
		reader.requireError(client.ErrChangesExpired)
	})
}

func TestCursorOfAnotherTableIsADiscontinuity(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		reader := f.startConsumer()
		require.NoError(t, f.table.Drop(t.Context()))
		require.NoError(t, f.table.Undrop(t.Context()))
		reader.requireError(client.ErrDiscontinuity)
		f.mutateRow(newPut("a", "1"))
		require.Equal(t, []string{"a=1"}, f.newConsumer(client.NewChangeCursor(client.Range{}, 0)).listChanges())
	})
}

func TestChangeFilesStayFewAndOutliveTheirFirstServers(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		reader := f.startConsumer()
		var expected []string
		for index := range 150 {
			expected = append(expected, f.putRows(3, fmt.Sprint(index))...)
			require.NoError(t, f.table.Flush(t.Context()))
		}
		time.Sleep(time.Second)
		files := f.listChangeFiles()
		require.Less(t, len(files), 24)
		owner := f.findOwner("row000")
		require.NoError(t, f.client.RemoveServer(t.Context(), owner))
		time.Sleep(10 * time.Minute) // Unreferenced files are collected.
		for _, file := range f.listChangeFiles() {
			require.Len(t, file.File.ReplicaServerIds, 3)
			require.NotEqual(t, files[0].File.ReplicaServerIds, file.File.ReplicaServerIds)
		}
		require.Equal(t, expected, reader.listChanges())
	})
}

func TestTableWithoutRetentionKeepsNoChanges(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		require.ErrorIs(t, f.table.Alter(t.Context(), client.TableChange{ChangeRetention: new(-time.Hour)}), client.ErrInvalid)
		f.putRows(3, "v")
		require.NoError(t, f.table.Flush(t.Context()))
		require.Empty(t, f.listChangeFiles())
		snapshots, err := f.client.ListSnapshots(t.Context())
		require.NoError(t, err)
		require.Empty(t, snapshots)
	})
}
