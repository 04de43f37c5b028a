package server_test

import (
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
)

// tailFixture is a cluster whose only live servers hold an unacknowledged record.
type tailFixture struct {
	*fixture
	// rows are the acknowledged rows, row000 to row009.
	rows               []string
	survivors, crashed []string
	// oldDisk is that of survivors[0] before the unacknowledged record.
	oldDisk *memfs.FS
}

// crashDuringWrite sends a write that survivorCount peers of the owner sync, and
// kills the other servers.
func (f *fixture) crashDuringWrite(survivorCount int, method rpc.Method, payload []byte) tailFixture {
	rows, owner := f.putRows(10, "old"), f.findOwner("row000")
	peers := slices.DeleteFunc(slices.Sorted(maps.Keys(f.Servers)), func(name string) bool { return name == owner })
	tail := tailFixture{f, rows, peers[:survivorCount], append([]string{owner}, peers[survivorCount:]...), f.Disks[peers[0]].Clone()}
	for _, name := range tail.crashed {
		f.blockDisk(name, func(operation memfs.Operation, _ string) bool { return operation == memfs.OperationWrite })
	}
	f.connectToServer(owner).Send(method, payload, func([]byte, error) {})
	time.Sleep(3 * time.Second)
	for _, name := range tail.crashed {
		f.KillServer(name)
	}
	return tail
}

func (f *fixture) crashDuringPut(survivorCount int) tailFixture {
	return f.crashDuringWrite(survivorCount, rpc.MethodMutate, encodePut(f.newTarget("row005"), family, []byte("new")))
}

func (f tailFixture) startCrashedServers() {
	for _, name := range f.crashed {
		f.StartServer(name)
	}
}

// scanUntilBlocked returns the rows before the first one that is unavailable.
func (f tailFixture) scanUntilBlocked(keys client.Range, options client.ScanOptions) (rows []string) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), 10*time.Second)
	defer cancel()
	for stored, err := range f.table.Scan(ctx, keys, options) {
		if err != nil {
			require.ErrorIs(f.t, err, client.ErrUnavailable)
			return rows
		}
		rows = append(rows, formatRow(stored))
	}
	require.FailNow(f.t, "the scan passed an undecided row", "rows: %v", rows)
	return nil
}

// requireOnlyRowsUndecided checks that exactly f.rows[start:end] are unavailable.
func (f tailFixture) requireOnlyRowsUndecided(start, end int) {
	f.t.Helper()
	formatKey := func(index int) []byte { return fmt.Appendf(nil, "row%03d", index) }
	for index, expectedRow := range f.rows {
		ctx, cancel := context.WithTimeout(f.t.Context(), 10*time.Second)
		stored, err := f.table.Get(ctx, formatKey(index), nil)
		cancel()
		if index >= start && index < end {
			require.ErrorIs(f.t, err, client.ErrUnavailable, "row %d", index)
		} else {
			require.NoError(f.t, err)
			require.Equal(f.t, expectedRow, formatRow(stored))
		}
	}
	require.Equal(f.t, f.rows[:start], f.scanRows(client.Range{End: formatKey(start)}, client.ScanOptions{}))
	require.Equal(f.t, f.rows[end:], f.scanRows(client.Range{Start: formatKey(end)}, client.ScanOptions{}))
	require.Equal(f.t, f.rows[:start], f.scanUntilBlocked(client.Range{}, client.ScanOptions{}))
	reversed := f.scanUntilBlocked(client.Range{}, client.ScanOptions{Reverse: true})
	slices.Reverse(reversed)
	require.Equal(f.t, f.rows[end:], reversed)
}

func TestOnlyRowsOfTheUndecidedTailWaitForThreeMachines(t *testing.T) {
	for _, survivorCount := range []int{1, 2} {
		t.Run(fmt.Sprint(survivorCount, " live"), func(t *testing.T) {
			runCluster(t, memcluster.Options{}, func(t *testing.T, cluster *fixture) {
				f := cluster.crashDuringPut(survivorCount)
				f.requireOnlyRowsUndecided(5, 6)
				status, err := f.client.GetStatus(t.Context())
				require.NoError(t, err)
				require.Regexp(t, "last writes .*"+f.crashed[0], strings.Join(status.Awaited, "\n"))

				for _, name := range f.crashed[1:] {
					f.StartServer(name)
				}
				start := time.Now()
				require.Equal(t, "new", f.getValue("row005"))
				require.Less(t, time.Since(start), 3*time.Second)
				require.Equal(t, f.putRows(10, "newer"), f.scanTable())
			})
		})
	}
}

func TestUndecidedRangeDeleteWithholdsItsRange(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, cluster *fixture) {
		keys := row.Range{Start: []byte("row003"), End: []byte("row007")}
		f := cluster.crashDuringWrite(1, rpc.MethodDeleteRange, encodeDeleteRange(cluster.newTarget("row003"), keys))
		f.requireOnlyRowsUndecided(3, 7)
		f.startCrashedServers()
		require.Equal(t, slices.Delete(f.rows, 3, 7), f.scanTable())
	})
}

func TestTailStaysUndecidedThroughNewOwnerAndLeader(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, cluster *fixture) {
		f := cluster.crashDuringPut(1)
		f.requireOnlyRowsUndecided(5, 6)
		f.KillServer(f.survivors[0])
		f.SetLeader("coordinator-2")
		f.StartServer(f.survivors[0])
		time.Sleep(failoverTimeout)
		f.requireOnlyRowsUndecided(5, 6)

		// No process that held the log runs any more, and none of the crashed servers returns.
		f.StartServer("added-1")
		f.StartServer("added-2")
		require.Equal(t, "new", f.getValue("row005"))
	})
}

func TestLossOfTheOnlyCopyOfATailNeedsNoOperator(t *testing.T) {
	restartOnDisk := func(f tailFixture, disk *memfs.FS) {
		f.KillServer(f.survivors[0])
		f.Disks[f.survivors[0]] = disk
		f.StartServer(f.survivors[0])
	}
	for name, loseCopy := range map[string]func(tailFixture){
		"empty disk": func(f tailFixture) { restartOnDisk(f, memfs.New()) },
		"old disk":   func(f tailFixture) { restartOnDisk(f, f.oldDisk) },
		"journal truncated under the running process": func(f tailFixture) {
			disk, directory := f.Disks[f.survivors[0]], filepath.Join(memcluster.DataDirectory, "log")
			names, err := disk.ListDirectory(directory)
			require.NoError(f.t, err)
			for _, name := range names {
				_, err := disk.CreateFile(filepath.Join(directory, name))
				require.NoError(f.t, err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, memcluster.Options{}, func(t *testing.T, cluster *fixture) {
				f := cluster.crashDuringPut(1)
				require.Equal(t, "old", f.getValue("row004"))
				loseCopy(f)
				f.startCrashedServers()
				require.Equal(t, f.rows, f.scanTable())
				require.Equal(t, f.putRows(10, "newer"), f.scanTable())
			})
		})
	}
}

func TestDiscardedTailDoesNotReturnWithItsDisk(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, cluster *fixture) {
		f := cluster.crashDuringPut(1)
		require.Equal(t, "old", f.getValue("row004"))
		survivor := f.survivors[0]
		f.KillServer(survivor)
		diskWithTail := f.Disks[survivor]
		f.Disks[survivor] = f.oldDisk
		for _, name := range append(f.crashed, survivor) {
			// Without a flush, the next owner replays the same log.
			f.blockDisk(name, func(operation memfs.Operation, path string) bool {
				return operation == memfs.OperationWrite && strings.Contains(path, "/files/")
			})
			f.StartServer(name)
		}
		require.Equal(t, "old", f.getValue("row005"))

		for _, name := range append(f.crashed, survivor) {
			f.KillServer(name)
		}
		f.Disks[survivor] = diskWithTail
		f.StartServer(survivor)
		f.startCrashedServers()
		require.Equal(t, f.rows, f.scanTable())
	})
}

func TestAcknowledgedRowsAreReadableWithTwoMachines(t *testing.T) {
	// The larger count exhausts the immediate announcements of the acknowledged position.
	for rowCount, idleDuration := range map[int]time.Duration{10: time.Millisecond, 500: 20 * time.Millisecond} {
		t.Run(fmt.Sprint(rowCount, " rows"), func(t *testing.T) {
			runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
				expectedRows := f.putRows(rowCount, "v")
				time.Sleep(idleDuration)
				f.KillServer(f.findOwner("row000"))
				f.KillServer(slices.Min(slices.Collect(maps.Keys(f.Servers))))
				require.Equal(t, expectedRows, f.scanTable())
			})
		})
	}
}

func TestCellsOfOtherRowsExpireWhileTheTailIsUndecided(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, cluster *fixture) {
		require.NoError(t, cluster.table.Alter(t.Context(), client.TableChange{SetFamilies: []client.Family{{Name: "expiring", TTL: 20 * time.Second}}}))
		_, err := cluster.table.Mutate(t.Context(), client.NewMutation([]byte("other")).Set("expiring", "q", nil))
		require.NoError(t, err)
		f := cluster.crashDuringPut(2)
		time.Sleep(30 * time.Second)
		f.requireOnlyRowsUndecided(5, 6)
		incarnations := f.listSurvivorIncarnations()

		f.startCrashedServers()
		require.Equal(t, "new", f.getValue("row005"))
		require.NoError(t, f.table.Flush(t.Context()))
		require.Equal(t, f.putRows(10, "newer"), f.scanTable())
		require.Equal(t, incarnations, f.listSurvivorIncarnations(), "a commit with a stale revision ends the incarnation")
	})
}

func (f tailFixture) listSurvivorIncarnations() map[string]uint64 {
	incarnations := map[string]uint64{}
	for _, record := range f.Servers[f.survivors[0]].GetCatalog().ListServers() {
		if slices.Contains(f.survivors, record.Name) {
			incarnations[record.Name] = record.Incarnation
		}
	}
	return incarnations
}
