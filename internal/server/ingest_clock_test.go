package server_test

import (
	"fmt"
	"iter"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

// ingestRowAround ingests row100, and calls interrupt during the first upload.
func (f *fixture) ingestRowAround(interrupt func()) error {
	interrupt = sync.OnceFunc(interrupt)
	return f.table.Ingest(f.t.Context(), client.SortedRun{Rows: func([]byte) iter.Seq2[*client.Mutation, error] {
		return func(yield func(*client.Mutation, error) bool) {
			if yield(newPut("row100", "ingested"), nil) {
				interrupt()
			}
		}
	}})
}

func TestRepeatedUploadKeepsAWriteAfterABackwardStep(t *testing.T) {
	for name, changeRegion := range regionChanges {
		for order, offsetBeforeUpload := range map[string]time.Duration{"before": -30 * time.Second, "during": 0} {
			t.Run(name+"/step "+order, func(t *testing.T) {
				runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
					require.NoError(t, f.table.SplitRegion(t.Context(), []byte("row500")))
					f.mutateRow(newPut("row100", "before"))
					offset := -30 * time.Second
					if name == "merge" { // A region whose clock is over 10 s ahead does not merge.
						offset = -9 * time.Second
					}
					f.stepClocks(max(offset, offsetBeforeUpload), coordinatorNames...)
					require.NoError(t, f.ingestRowAround(func() {
						f.stepClocks(offset, coordinatorNames...)
						require.NoError(t, changeRegion(f))
						f.mutateRow(extension.RoundToMilliseconds(newPut("row100", "during")))
					}))
					stored, err := f.table.Get(t.Context(), []byte("row100"), nil)
					require.NoError(t, err)
					require.Equal(t, "during", string(stored.Cells[0].Value))
				})
			})
		}
	}
}

func TestLongUploadIsRepeatedWithoutAClockRepair(t *testing.T) {
	for _, offset := range []time.Duration{0, -5 * time.Minute} {
		t.Run(offset.String(), func(t *testing.T) {
			runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
				f.mutateRow(newPut("row100", "before"))
				f.stepClocks(offset, coordinatorNames...)
				require.NoError(t, f.ingestRowAround(func() {
					f.mutateRow(newPut("row100", "during"))
					time.Sleep(time.Minute)
				}))
				require.Equal(t, []string{"row100=during"}, f.scanTable())
			})
		})
	}
}

func TestClockRepairEndsAnUpload(t *testing.T) {
	for name, followRepair := range map[string]func(*fixture) error{
		"move":                   regionChanges["move"],
		"cluster time caught up": func(*fixture) error { time.Sleep(20 * time.Second); return nil },
		"late move":              func(f *fixture) error { time.Sleep(20 * time.Second); return regionChanges["move"](f) },
		"forward step":           func(f *fixture) error { f.stepClocks(0, coordinatorNames...); return regionChanges["move"](f) },
		"idle timeout":           func(*fixture) error { time.Sleep(time.Minute); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
				f.mutateRow(newPut("row100", "before"))
				f.stepClocks(-20*time.Second, coordinatorNames...)
				err := f.ingestRowAround(func() {
					f.mutateRow(newPut("row100", "during"))
					require.NoError(t, f.table.RepairClocks(t.Context()))
					require.NoError(t, followRepair(f))
				})
				require.Equal(t, []string{"row100=during"}, f.scanTable())
				require.ErrorIs(t, err, client.ErrInvalid)
				require.NotErrorIs(t, err, client.ErrOutcomeUnknown)
			})
		})
	}
}

func TestExpiredCellsLeaveTheFilesAfterAClockRepair(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		f.stepClocks(14*time.Minute, coordinatorNames...)
		require.NoError(t, f.table.Alter(t.Context(), client.TableChange{SetFamilies: []client.Family{{Name: family, TTL: 20 * time.Second}}}))
		f.mutateRow(newPut("row100", "v"))
		f.stepClocks(0, coordinatorNames...)
		require.NoError(t, f.table.RepairClocks(t.Context()))
		listSources := func() []client.Source {
			_, explanation, err := f.table.ExplainGet(t.Context(), []byte("row100"), nil)
			require.NoError(t, err)
			return explanation.Sources
		}
		repairedFile := listSources()[1]
		time.Sleep(time.Minute)
		require.NotContains(t, listSources(), repairedFile)
	})
}

func TestRangeRestoreFollowsManyBeforeABackwardStep(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		rows := f.putRows(1, "restored")
		require.NoError(t, f.table.CreateSnapshot(t.Context(), "snapshot"))
		for _, offset := range []time.Duration{0, -10 * time.Minute} {
			f.stepClocks(offset, coordinatorNames...)
			for range 12 {
				f.putRows(1, "overwritten")
				require.NoError(t, f.table.RestoreRange(t.Context(), "snapshot", client.Range{}))
				require.Equal(t, rows, f.scanTable())
			}
		}
	})
}

func TestRepeatedUploadDetectsOnlyARepairSinceItsBeginning(t *testing.T) {
	for name, changeRegion := range regionChanges {
		t.Run(name, func(t *testing.T) {
			for _, isRepairedDuringUpload := range []bool{false, true} {
				t.Run(fmt.Sprint(isRepairedDuringUpload), func(t *testing.T) {
					runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
						require.NoError(t, f.table.SplitRegion(t.Context(), []byte("row500")))
						f.mutateRow(newPut("row100", "before"))
						f.stepClocks(-time.Minute, coordinatorNames...)
						if !isRepairedDuringUpload {
							require.NoError(t, f.table.RepairClocks(t.Context()))
						}
						err := f.ingestRowAround(func() {
							f.mutateRow(newPut("row100", "during"))
							require.NoError(t, f.table.RepairClocks(t.Context()))
							f.stepClocks(0, coordinatorNames...)
							require.NoError(t, changeRegion(f))
						})
						require.Equal(t, []string{"row100=during"}, f.scanTable())
						require.Equal(t, isRepairedDuringUpload, err != nil, "%v", err)
					})
				})
			}
		})
	}
}

func TestUploadIsRepeatedAfterClusterTimeHasCaughtUp(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		f.mutateRow(newPut("row100", "before"))
		f.stepClocks(-20*time.Second, coordinatorNames...)
		err := f.ingestRowAround(func() {
			time.Sleep(20 * time.Second)
			require.NoError(t, regionChanges["move"](f))
		})
		require.NoError(t, err)
	})
}
