package replicate

import (
	"fmt"
	"iter"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/change"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func (f *fixture) protectCopy() {
	require.NoError(f, f.runOnce())
	require.NoError(f, f.destination.table.Alter(f.Context(), client.TableChange{SetAttributes: map[string][]byte{row.ProtectionAttribute: []byte("true")}}))
}

func (f *fixture) deleteRow(key string) {
	time.Sleep(20 * time.Millisecond)
	require.NoError(f, f.source.table.DeleteRange(f.Context(), newKeyRange([]byte(key), []byte(key))))
	time.Sleep(20 * time.Millisecond)
}

func TestProtectedCopyAcceptsDeletionsThatLeftTheSourceARow(t *testing.T) {
	runSites(t, func(f *fixture) {
		f.protectCopy()
		require.NoError(f, f.source.table.Alter(f.Context(), client.TableChange{SetFamilies: []client.Family{{Name: "c"}}}))
		for range 4 { // The other row then arrives in a later batch than the deletion.
			f.putRow(f.source.table, "7", string(make([]byte, 200<<10)))
			f.deleteRow("7")
		}
		f.putRow(f.source.table, "8", "day 2")
		f.deleteRow("0")
		f.putRow(f.source.table, "0", "day 3")
		f.deleteRow("8")
		require.NoError(f, f.runOnce())
		f.requireEqualTables()
	})
}

func TestProtectedCopyRefusesWhatCoveredEveryRowOfTheSource(t *testing.T) {
	for name, removeRows := range map[string]func(*fixture){
		"deletion": func(f *fixture) { f.deleteRow("0") },
		"restore": func(f *fixture) {
			require.NoError(f, f.source.table.RestoreRange(f.Context(), "snapshot", client.Range{End: []byte("3")}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSites(t, func(f *fixture) {
				require.NoError(f, f.source.table.CreateSnapshot(f.Context(), "snapshot"))
				f.putRow(f.source.table, "0", "second")
				f.protectCopy()
				expected := f.scanRows(f.destination.table)
				removeRows(f)
				time.Sleep(time.Second)
				f.putRow(f.source.table, "7", "after the mistake")
				for range 2 {
					require.ErrorContains(f, f.runOnce(), "deletion_protection")
				}
				require.Equal(f, expected, f.scanRows(f.destination.table))
			})
		})
	}
}

// fillProtectedCopy returns the copy's rows, one for each region. The source's snapshot has others.
func (f *fixture) fillProtectedCopy() []client.Row {
	f.putRow(f.source.table, "7", "first")
	require.NoError(f, f.source.table.CreateSnapshot(f.Context(), "snapshot"))
	for _, key := range []string{"0", "4", "7"} {
		f.putRow(f.source.table, key, "second")
	}
	f.protectCopy()
	return f.scanRows(f.destination.table)
}

func (f *fixture) deleteRange(start, end string) {
	require.NoError(f, f.source.table.DeleteRange(f.Context(), client.Range{Start: []byte(start), End: []byte(end)}))
}

// deleteWithDelayedRegion makes one DeleteRange while the region of delayedKey has no owner for delay.
func (f *fixture) deleteWithDelayedRegion(start, end, delayedKey string, delay time.Duration) {
	f.runWithDelayedRegion(delayedKey, delay, func() { f.deleteRange(start, end) })
}

func (f *fixture) runWithDelayedRegion(delayedKey string, delay time.Duration, write func()) {
	f.source.SetLeader()
	time.Sleep(time.Second)
	f.source.KillServer(f.source.FindOwner(tableName, []byte(delayedKey)))
	var election sync.WaitGroup
	defer election.Wait()
	election.Go(func() {
		time.Sleep(delay)
		f.source.SetLeader("coordinator-1")
	})
	write()
}

func (f *fixture) listCheckResults(cursor client.ChangeCursor) (results []change.CheckResult) {
	for batch, err := range f.source.table.ReadChanges(f.Context(), cursor, client.ChangeOptions{}) {
		require.NoError(f, err)
		for _, next := range batch.Changes {
			if next.Kind == client.ChangeDeleteRange {
				results = append(results, getCheckResult(&next))
			}
		}
	}
	return results
}

// requireRefusal also requires that the copy follows once its protection is removed.
func (f *fixture) requireRefusal(expected []client.Row) {
	require.ErrorContains(f, f.runOnce(), "deletion_protection")
	require.Equal(f, expected, f.scanRows(f.destination.table))
	require.NoError(f, f.destination.table.Alter(f.Context(), client.TableChange{SetAttributes: map[string][]byte{row.ProtectionAttribute: nil}}))
	require.NoError(f, f.runOnce())
	f.requireEqualTables()
}

func TestProtectedCopyRefusesWhatCoveredEveryRowInSeveralRegions(t *testing.T) {
	for name, removeRows := range map[string]func(*fixture){
		"deletion":         func(f *fixture) { f.deleteRange("", "") },
		"bounded deletion": func(f *fixture) { f.deleteRange("0", "8") },
		"slow deletion":    func(f *fixture) { f.deleteWithDelayedRegion("", "", "7", 16*time.Second) },
		"deletion and merge": func(f *fixture) {
			f.deleteRange("", "")
			require.NoError(f, f.source.table.MergeRegion(f.Context(), []byte("4")))
		},
		"restore": func(f *fixture) {
			require.NoError(f, f.source.table.RestoreRange(f.Context(), "snapshot", client.Range{}))
		},
	} {
		for _, isFollowing := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " isFollowing=", isFollowing), func(t *testing.T) {
				runSites(t, func(f *fixture) {
					expected := f.fillProtectedCopy()
					var result <-chan error
					if isFollowing {
						result = f.startProcess()
					}
					removeRows(f)
					time.Sleep(time.Second)
					f.putRow(f.source.table, "9", "after the mistake")
					if isFollowing {
						time.Sleep(5 * time.Second)
						require.Len(f, result, 1)
						require.ErrorContains(f, <-result, "deletion_protection")
					}
					f.requireRefusal(expected)
				})
			})
		}
	}
}

func TestProtectedCopyAcceptsADeletionOfWholeRegionsThatLeftARow(t *testing.T) {
	runSites(t, func(f *fixture) {
		f.fillProtectedCopy()
		f.deleteRange("", "6")
		require.NoError(f, f.runOnce())
		f.requireEqualTables()
		f.putRow(f.source.table, "0", "not yet in the copy")
		time.Sleep(time.Second)
		f.deleteRange("3", "")
		require.NoError(f, f.runOnce())
		f.requireEqualTables()
	})
}

func TestRepeatedDeletionsOfARegionDelayAProtectedCopyForABoundedTime(t *testing.T) {
	runSites(t, func(f *fixture) {
		require.NoError(f, f.source.table.Alter(f.Context(), client.TableChange{ChangeRetention: new(time.Hour)}))
		f.protectCopy()
		f.startProcess()
		const interval, maxLagIntervalCount = 5 * time.Second, 5
		for index := range 14 {
			f.putRow(f.source.table, fmt.Sprint("2-", index), "marker")
			for range 12 { // These exceed one page of the feed.
				f.putRow(f.source.table, "1", string(make([]byte, 200<<10)))
			}
			f.deleteRange("3", "6")
			time.Sleep(interval)
			if expectedIndex := index + 1 - maxLagIntervalCount; expectedIndex >= 0 {
				copied, err := f.destination.table.Get(f.Context(), fmt.Append(nil, "2-", expectedIndex), nil)
				require.NoError(f, err)
				require.NotEmpty(f, copied.Cells, "the copy lacks marker %d after %v", expectedIndex, maxLagIntervalCount*interval)
			}
		}
	})
}

// replaceRange ingests keys with a deletion of [start, end), and waits for interval after each file.
func (f *fixture) replaceRange(start, end string, interval time.Duration, keys ...string) {
	require.NoError(f, f.source.table.Ingest(f.Context(), client.SortedRun{
		DeletedRanges: []client.Range{{Start: []byte(start), End: []byte(end)}},
		Rows: func([]byte) iter.Seq2[*client.Mutation, error] {
			return func(yield func(*client.Mutation, error) bool) {
				for _, key := range keys {
					if !yield(newPut(key, "ingested"), nil) {
						return
					}
				}
			}
		},
		OnCommit: func([]byte, int) { time.Sleep(interval) },
	}))
}

func TestProtectedCopyRefusesASlowIngestionThatDeletesEveryRow(t *testing.T) {
	for _, keys := range [][]string{nil, {"1", "5", "8"}} {
		for _, bounds := range [][2]string{{"", ""}, {"0", "9"}} {
			t.Run(fmt.Sprintf("keys=%q bounds=%q", keys, bounds), func(t *testing.T) {
				runSites(t, func(f *fixture) {
					require.NoError(f, f.source.table.Alter(f.Context(), client.TableChange{ChangeRetention: new(time.Hour)}))
					expected := f.fillProtectedCopy()
					f.replaceRange(bounds[0], bounds[1], 20*time.Second, keys...)
					f.requireRefusal(expected)
				})
			})
		}
	}
}

func TestProtectedCopyFollowsIngestionsThatEachLeftARow(t *testing.T) {
	runSites(t, func(f *fixture) {
		f.fillProtectedCopy()
		f.replaceRange("", "6", 0, "1", "5")
		f.replaceRange("6", "", 0, "8")
		f.replaceRange("3", "", 0)
		f.replaceRange("2", "", 0, "2", "9")
		require.NoError(f, f.runOnce())
		f.requireEqualTables()
	})
}

func TestProtectedCopyRefusesADeletionOfEveryRowWithDelayedRegions(t *testing.T) {
	for end, expectedResult := range map[string]change.CheckResult{"": change.CheckFailed, "8": change.CheckIncomplete} {
		t.Run("end="+end, func(t *testing.T) {
			runSites(t, func(f *fixture) {
				f.putRow(f.source.table, "9", "deleted before the call")
				f.fillProtectedCopy()
				cursor := f.acquireWriter().progress.Applied
				_, err := f.source.table.Mutate(f.Context(), client.NewMutation([]byte("9")).DeleteRow())
				require.NoError(f, err)
				expected := f.scanRows(f.source.table)
				f.deleteWithDelayedRegion("0", end, "7", 12*time.Second)
				require.Contains(f, f.listCheckResults(cursor.Clip(client.Range{End: []byte("3")})), expectedResult)
				f.requireRefusal(expected)
			})
		})
	}
}

func TestProtectedCopyAcceptsADeletionWhileTheOtherRowsAreUnavailable(t *testing.T) {
	runSites(t, func(f *fixture) {
		f.protectCopy()
		cursor := f.acquireWriter().progress.Applied
		f.putRow(f.source.table, "7", "remains")
		f.deleteWithDelayedRegion("", "6", "7", 5*time.Second)
		require.Contains(f, f.listCheckResults(cursor), change.CheckIncomplete)
		require.NoError(f, f.runOnce())
		f.requireEqualTables()
	})
}

func TestProtectedCopyFollowsWhatCoveredNoRow(t *testing.T) {
	for name, write := range map[string]func(*fixture){
		"deletion": func(f *fixture) { f.deleteRange("", "") },
		"restore": func(f *fixture) {
			require.NoError(f, f.source.table.RestoreRange(f.Context(), "snapshot", client.Range{}))
		},
		"deletion with a delayed region": func(f *fixture) { f.deleteWithDelayedRegion("", "", "7", 15*time.Second) },
		"restore with a delayed region": func(f *fixture) {
			f.runWithDelayedRegion("7", 15*time.Second, func() {
				require.NoError(f, f.source.table.RestoreRange(f.Context(), "snapshot", client.Range{}))
			})
		},
		"restore with a slow link": func(f *fixture) {
			f.source.DelayLinks(f.source.FindOwner(tableName, []byte("7")), []string{"coordinator-1"}, 150*time.Millisecond)
			require.NoError(f, f.source.table.RestoreRange(f.Context(), "snapshot", client.Range{}))
		},
		"outage": func(f *fixture) {
			cursor := f.acquireWriter().progress.Applied
			f.deleteWithDelayedRegion("0", "3", "7", 5*time.Second)
			require.Equal(f, []change.CheckResult{change.CheckPassed}, f.listCheckResults(cursor))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSites(t, func(f *fixture) {
				f.fillProtectedCopy()
				for _, stored := range f.scanRows(f.source.table) {
					_, err := f.source.table.Mutate(f.Context(), client.NewMutation(stored.Key).DeleteRow())
					require.NoError(f, err)
				}
				write(f)
				require.NoError(f, f.runOnce())
				f.requireEqualTables()
			})
		})
	}
}

func TestProtectedCopyAcceptsSeparateDeletionsOfAdjacentRegions(t *testing.T) {
	runSites(t, func(f *fixture) {
		f.fillProtectedCopy()
		f.deleteRange("", "3")
		f.putRow(f.source.table, "0", "third")
		time.Sleep(3 * time.Second)
		f.deleteRange("3", "")
		start := time.Now()
		require.NoError(f, f.runOnce())
		require.Less(f, time.Since(start), time.Second)
		f.requireEqualTables()
	})
}

func TestProtectedCopyRefusesLaterPartsThatArriveBeforeTheFirst(t *testing.T) {
	for _, clockOffset := range []time.Duration{0, -30 * time.Second} {
		t.Run(fmt.Sprint("clockOffset=", clockOffset), func(t *testing.T) {
			runSites(t, func(f *fixture) {
				expected := f.fillProtectedCopy()[1:]
				time.Sleep(10 * time.Second)
				for range 12 { // These exceed one page of the feed.
					f.putRow(f.source.table, "0", string(make([]byte, 200<<10)))
				}
				f.source.GetClock("coordinator-1").SetOffset(clockOffset)
				time.Sleep(3 * time.Second)
				f.deleteRange("0", "8")
				require.ErrorContains(f, f.runOnce(), "deletion_protection")
				require.Equal(f, expected, f.scanRows(f.destination.table)[1:])
			})
		})
	}
}

func TestProtectedCopyAppliesEarlierDeletionsBeforeItsRefusal(t *testing.T) {
	runSites(t, func(f *fixture) {
		f.fillProtectedCopy()
		f.deleteRange("3", "6")
		time.Sleep(2 * time.Second)
		f.putRow(f.source.table, "5", "third")
		time.Sleep(time.Second)
		expected := f.scanRows(f.source.table)
		f.deleteRange("", "")
		// A later protection has not checked that deletion.
		require.NoError(f, f.source.table.Alter(f.Context(), client.TableChange{SetAttributes: map[string][]byte{row.ProtectionAttribute: []byte("true")}}))
		f.requireRefusal(expected)
	})
}

func TestProtectedCopyRefusesARestoreOfEveryRowAfterMerges(t *testing.T) {
	runSites(t, func(f *fixture) {
		expected := f.fillProtectedCopy()
		for range 2 {
			require.NoError(f, f.source.table.MergeRegion(f.Context(), []byte("0")))
		}
		require.NoError(f, f.runOnce())
		require.NoError(f, f.source.table.RestoreRange(f.Context(), "snapshot", client.Range{End: []byte("8")}))
		f.requireRefusal(expected)
	})
}

func TestProtectedCopyAcceptsADeletionWhoseOtherRowItHasDeletedAlready(t *testing.T) {
	runSites(t, func(f *fixture) {
		f.putRow(f.source.table, "7", "first")
		f.protectCopy()
		for range 12 { // The deletion of this row then arrives last.
			f.putRow(f.source.table, "0", string(make([]byte, 200<<10)))
		}
		f.putRow(f.source.table, "1", "first")
		f.deleteRange("", "3")
		_, err := f.source.table.Mutate(f.Context(), client.NewMutation([]byte("7")).DeleteRow())
		require.NoError(f, err)
		require.NoError(f, f.runOnce())
		f.requireEqualTables()
	})
}

func TestDeletionCheckOutlastsAFailoverAndASplit(t *testing.T) {
	runSites(t, func(f *fixture) {
		expected := f.fillProtectedCopy()
		f.deleteRange("0", "8")
		f.source.KillServer(f.source.FindOwner(tableName, []byte("0")))
		require.NoError(f, f.source.table.SplitRegion(f.Context(), []byte("2")))
		require.NoError(f, f.source.table.Compact(f.Context()))
		cursor := f.acquireWriter().progress.Applied.Clip(client.Range{End: []byte("3")})
		require.Equal(f, []change.CheckResult{change.CheckFailed, change.CheckFailed}, f.listCheckResults(cursor))
		f.requireRefusal(expected)
	})
}

// startChainedCopy returns a protected copy of the unprotected copy, and its rows. The source's snapshot has others.
func (f *fixture) startChainedCopy() (*fixture, []client.Row) {
	f.putRow(f.source.table, "4", "first")
	f.fillProtectedCopy()
	require.NoError(f, f.destination.table.Alter(f.Context(), client.TableChange{ChangeRetention: new(time.Hour), SetAttributes: map[string][]byte{row.ProtectionAttribute: nil}}))
	chained := &fixture{f.T, f.destination, startSite(f.T, memcluster.Options{})}
	chained.protectCopy()
	return chained, f.scanRows(chained.destination.table)
}

func (f *fixture) setCopyProtection(value []byte) {
	require.NoError(f, f.destination.table.Alter(f.Context(), client.TableChange{SetAttributes: map[string][]byte{row.ProtectionAttribute: value}}))
}

func TestProtectedCopyOfAnUnprotectedCopyIsRefused(t *testing.T) {
	for _, isFollowing := range []bool{false, true} {
		t.Run(fmt.Sprint("isFollowing=", isFollowing), func(t *testing.T) {
			runSites(t, func(f *fixture) {
				chained, expected := f.startChainedCopy()
				if isFollowing {
					f.setCopyProtection([]byte("true"))
					result := chained.startProcess()
					time.Sleep(3 * time.Second)
					require.Empty(f, result)
					f.setCopyProtection(nil)
					defer func() { require.ErrorContains(f, <-result, "the source is itself a copy") }()
				}
				require.NoError(f, f.source.table.RestoreRange(f.Context(), "snapshot", client.Range{}))
				require.NoError(f, f.runOnce())
				time.Sleep(3 * time.Second)
				require.ErrorContains(f, chained.runOnce(), "the source is itself a copy")
				chained.requireRefusal(expected)
			})
		})
	}
}

func TestProtectedCopyOfAProtectedCopyFollowsADeletion(t *testing.T) {
	runSites(t, func(f *fixture) {
		chained, _ := f.startChainedCopy()
		f.setCopyProtection([]byte("true"))
		f.deleteRange("", "6")
		require.NoError(f, f.runOnce())
		require.NoError(f, chained.runOnce())
		chained.requireEqualTables()
	})
}

func TestProtectedCopyRefusesWhatItsSourceAppliedAsAnUnprotectedCopy(t *testing.T) {
	for name, removeRows := range map[string]func(*fixture){
		"deletion": func(f *fixture) { f.deleteRange("", "") },
		"restore": func(f *fixture) {
			require.NoError(f, f.source.table.RestoreRange(f.Context(), "snapshot", client.Range{}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSites(t, func(f *fixture) {
				chained, expected := f.startChainedCopy()
				removeRows(f)
				require.NoError(f, f.runOnce())
				time.Sleep(time.Second)
				f.setCopyProtection([]byte("true"))
				require.ErrorContains(f, chained.runOnce(), "before its protection")
				chained.requireRefusal(expected)
				chained.setCopyProtection([]byte("true"))
				f.putRow(f.source.table, "5", "after the protection")
				require.NoError(f, f.runOnce())
				require.NoError(f, chained.runOnce())
				chained.requireEqualTables()
			})
		})
	}
}

func TestProtectedCopyRefusesASlowIngestionThatDeletesSeveralRanges(t *testing.T) {
	runSites(t, func(f *fixture) {
		require.NoError(f, f.source.table.Alter(f.Context(), client.TableChange{ChangeRetention: new(time.Hour)}))
		expected := f.fillProtectedCopy()
		require.NoError(f, f.source.table.Ingest(f.Context(), client.SortedRun{
			DeletedRanges: []client.Range{{End: []byte("2")}, {Start: []byte("4")}},
			Rows:          func([]byte) iter.Seq2[*client.Mutation, error] { return func(func(*client.Mutation, error) bool) {} },
			OnCommit:      func([]byte, int) { time.Sleep(20 * time.Second) },
		}))
		require.ErrorContains(f, f.runOnce(), "has not recorded")
		f.requireRefusal(expected)
	})
}

func TestProtectedCopyRefusesPassedLaterPartsThatArriveBeforeTheFirst(t *testing.T) {
	runSites(t, func(f *fixture) {
		expected, cursor := f.fillProtectedCopy()[1:], f.acquireWriter().progress.Applied
		for range 12 { // These exceed one page of the feed.
			f.putRow(f.source.table, "0", string(make([]byte, 200<<10)))
		}
		f.source.DelayLinks(f.source.FindOwner(tableName, []byte("0")), []string{memcluster.ClientHost}, 100*time.Millisecond)
		result := make(chan error, 1)
		go func() { result <- f.source.table.DeleteRange(f.Context(), client.Range{}) }()
		time.Sleep(50 * time.Millisecond)
		f.putRow(f.source.table, "1", "after the first part")
		require.NoError(f, <-result)
		require.ElementsMatch(f, []change.CheckResult{change.CheckFailed, change.CheckPassed, change.CheckPassed}, f.listCheckResults(cursor))
		require.ErrorContains(f, f.runOnce(), "deletion_protection")
		require.Equal(f, expected, f.scanRows(f.destination.table)[1:])
	})
}
