package server_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
)

// blockDisk blocks the operations that isBlocked selects until release is called.
func (f *fixture) blockDisk(name string, isBlocked func(memfs.Operation, string) bool) (release func()) {
	ctx, release := context.WithCancel(f.t.Context())
	f.Disks[name].SetFault(func(operation memfs.Operation, path string) error {
		if isBlocked(operation, path) {
			<-ctx.Done()
		}
		return nil
	})
	return release
}

// cutFromNodes leaves a server only its clients.
func (f *fixture) cutFromNodes(name string) {
	f.Fabric.Partition([]string{name}, slices.Concat(coordinatorNames, slices.Collect(maps.Keys(f.Servers))))
}

// lapseLease cuts a server off until Heal, while no leader could fence it.
func (f *fixture) lapseLease(name string) {
	f.SetLeader()
	f.cutFromNodes(name)
	f.waitUntil("the lease lapses", func() bool { return f.Servers[name].GetRemainingLease() == 0 })
	time.Sleep(40 * time.Millisecond) // No renewal is in flight.
}

func TestFormerOwnerAnswersNothingAndAcknowledgesNothing(t *testing.T) {
	runWithAndWithoutConfirmation(t, func(t *testing.T, f *fixture) {
		f.mutateRow(newPut("r", "old"))
		owner, target := f.findOwner("r"), f.newTarget("r")
		connection := f.connectToServer(owner)
		f.cutFromNodes(owner)
		f.waitUntil("the region has another owner", func() bool { return f.findOwner("r") != owner })
		f.mutateRow(newPut("r", "new"))

		requireRefusals := func(expectedCode rpc.Code) {
			for method, payload := range map[rpc.Method][]byte{
				rpc.MethodGet: encodeGet(target), rpc.MethodScan: encodeScan(target, 10), rpc.MethodMutate: encodePut(target, family, []byte("late")),
			} {
				require.Equal(t, expectedCode, rpc.GetCode(f.callMethod(connection, method, payload)), "method %d", method)
			}
		}
		requireRefusals(rpc.CodeUnavailable)
		f.Fabric.Heal()
		f.waitUntil("the former owner has a new incarnation", func() bool { return f.Servers[owner].CheckHealth() == nil })
		requireRefusals(rpc.CodeWrongServer)
		require.Equal(t, "new", f.getValue("r"))
	})
}

func TestLapsedLeaseHoldsReadsUntilItIsRenewed(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		f.putRows(1, "v")
		owner := f.findOwner("row000")
		f.lapseLease(owner)
		time.AfterFunc(100*time.Millisecond, f.Fabric.Heal)
		require.NoError(t, f.callMethod(f.connectToServer(owner), rpc.MethodGet, encodeGet(f.newTarget("row000"))))
		require.NoError(t, f.Servers[owner].CheckHealth())
	})
}

func TestLapsedLeaseHoldsFewRequests(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		const requestCount = 1000
		f.putRows(1, "v")
		owner := f.findOwner("row000")
		f.lapseLease(owner)
		time.AfterFunc(100*time.Millisecond, f.Fabric.Heal)
		connection, codes := f.connectToServer(owner), make(chan rpc.Code, requestCount)
		for range requestCount {
			connection.Send(rpc.MethodGet, encodeGet(f.newTarget("row000")), func(_ []byte, err error) { codes <- rpc.GetCode(err) })
		}
		counts := map[rpc.Code]int{}
		for range requestCount {
			counts[<-codes]++
		}
		require.InDelta(t, 256, counts[rpc.CodeOK], 2)
		require.Equal(t, requestCount, counts[rpc.CodeOK]+counts[rpc.CodeUnavailable])
	})
}

func TestRegionIsUnavailableUntilItsWholeLogIsRead(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		expectedRows := f.putRows(20, "unflushed")
		f.KillServer(f.findOwner("row000"))
		var releases []func()
		for name := range f.Servers {
			releases = append(releases, f.blockDisk(name, func(operation memfs.Operation, _ string) bool { return operation == memfs.OperationRead }))
		}
		ctx, cancel := context.WithTimeout(t.Context(), 2*failoverTimeout)
		defer cancel()
		_, err := f.table.Get(ctx, []byte("row019"), nil)
		require.ErrorIs(t, err, client.ErrUnavailable)
		for _, release := range releases {
			release()
		}
		require.Equal(t, expectedRows, f.scanTable())
	})
}

func TestOwnerWithStuckReadsGivesUpItsRegion(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		f.putRows(1, "v")
		require.NoError(t, f.table.Flush(t.Context()))
		owner, start := f.findOwner("row000"), time.Now()
		release := f.blockDisk(owner, func(operation memfs.Operation, _ string) bool { return operation == memfs.OperationRead })
		require.Equal(t, "v", f.getValue("row000"))
		f.waitUntil("the region has moved", func() bool { return f.findOwner("row000") != owner })
		require.Equal(t, "v", f.getValue("row000"))
		require.Less(t, time.Since(start), failoverTimeout)
		release()
		f.waitUntil("the impairment ends", func() bool { return f.Servers[owner].CheckHealth() == nil })
	})
}

func TestTailGetsThreeCopiesIfMachinesReturnWithinTheLease(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		f.mutateRow(newPut("r", "acknowledged"))
		owner := f.findOwner("r")
		peers := slices.DeleteFunc(slices.Sorted(maps.Keys(f.Servers)), func(name string) bool { return name == owner })
		survivor, crashed := peers[0], []string{owner, peers[1], peers[2]}
		// Only the survivor syncs the next record, and no region is flushed.
		for _, name := range crashed {
			f.blockDisk(name, func(operation memfs.Operation, _ string) bool { return operation == memfs.OperationWrite })
		}
		f.blockDisk(survivor, func(_ memfs.Operation, path string) bool { return strings.Contains(path, "/files/") })
		f.connectToServer(owner).Send(rpc.MethodMutate, encodePut(f.newTarget("r"), family, []byte("unacknowledged")), func([]byte, error) {})
		time.Sleep(3 * time.Second)
		for _, name := range crashed {
			f.KillServer(name)
		}
		time.Sleep(300 * time.Millisecond)
		for _, name := range crashed {
			f.StartServer(name)
			f.blockDisk(name, func(_ memfs.Operation, path string) bool { return strings.Contains(path, "/files/") })
		}
		require.Equal(t, "unacknowledged", f.getValue("r"))

		for _, name := range append(crashed, survivor) {
			f.KillServer(name)
		}
		delete(f.Disks, survivor)
		for _, name := range append(crashed, survivor) {
			f.StartServer(name)
		}
		require.Equal(t, "unacknowledged", f.getValue("r"))
	})
}

func TestKillDuringSlowFlushLosesNoRow(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		// The rows fill more than one log segment.
		expectedRows, owner := f.putRows(10, strings.Repeat("v", 1<<20)), f.findOwner("row000")
		for name := range f.Servers {
			f.blockDisk(name, func(_ memfs.Operation, path string) bool { return strings.Contains(path, "/files/") })
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, f.table.Flush(ctx), context.DeadlineExceeded)
		f.KillServer(owner)
		require.True(t, slices.Equal(expectedRows, f.scanTable()))
	})
}

func TestDeletedRowStaysDeletedWhenItsRegionReturns(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		ctx, key := t.Context(), []byte("r")
		f.mutateRow(newPut("r", "old"))
		firstOwner := f.findOwner("r")
		require.NoError(t, f.table.MoveRegion(ctx, key, ""))
		f.mutateRow(client.NewMutation(key).DeleteRow())
		require.NoError(t, f.table.Flush(ctx))
		require.NoError(t, f.table.Compact(ctx))
		require.NoError(t, f.table.MoveRegion(ctx, key, firstOwner))
		f.KillServer(firstOwner)
		require.Empty(t, f.getValue("r"))
		require.Empty(t, f.scanTable())
	})
}

func TestRequestIDAppliesOnceThroughEveryTransition(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		ctx, key, id := t.Context(), []byte("r"), client.NewRequestID(time.Now(), []byte("token"))
		for _, transition := range []func() error{
			func() error { return nil },
			func() error { f.KillServer(f.findOwner("r")); return nil },
			func() error { return f.table.SplitRegion(ctx, []byte("m")) },
			func() error { return f.table.MoveRegion(ctx, key, "") },
			func() error { return f.table.MergeRegion(ctx, []byte("a")) },
			func() error { return f.table.Compact(ctx) },
		} {
			require.NoError(t, transition())
			f.mutateRow(client.NewMutation(key).Append(family, qualifier, []byte("x")).WithRequestID(id))
			require.Equal(t, "x", f.getValue("r"))
		}
	})
}

func TestScanIsCompleteAcrossTransitions(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		ctx, expectedRows := t.Context(), f.putRows(100, "v")
		var rows []string
		for stored, err := range f.table.Scan(ctx, client.Range{}, client.ScanOptions{PageRows: 5}) {
			require.NoError(t, err)
			switch rows = append(rows, formatRow(stored)); len(rows) {
			case 1:
				f.KillServer(f.findOwner("row000"))
			case 20:
				require.NoError(t, f.table.SplitRegion(ctx, []byte("row050")))
			case 40:
				require.NoError(t, f.table.MoveRegion(ctx, []byte("row050"), ""))
			case 60:
				require.NoError(t, f.table.MergeRegion(ctx, []byte("row000")))
			}
		}
		require.Equal(t, expectedRows, rows)
	})
}

func TestReverseScanMirrorsForwardScanForEveryPairOfBounds(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		var keys []string
		for _, boundary := range []string{"b", "c", "d"} {
			require.NoError(t, f.table.SplitRegion(t.Context(), []byte(boundary)))
			keys = append(keys, string(boundary[0]-1)+"\xff", boundary, boundary+"\x00")
		}
		for _, key := range keys {
			f.mutateRow(newPut(key, "v"))
		}
		for _, start := range append(keys, "") {
			for _, end := range append(keys, "") {
				bounds := client.Range{Start: []byte(start), End: []byte(end)}
				var expectedRows []string
				for _, key := range keys {
					if key >= start && (end == "" || key < end) {
						expectedRows = append(expectedRows, key+"=v")
					}
				}
				require.Equal(t, expectedRows, f.scanRows(bounds, client.ScanOptions{PageRows: 2}), "[%q, %q)", start, end)
				slices.Reverse(expectedRows)
				require.Equal(t, expectedRows, f.scanRows(bounds, client.ScanOptions{PageRows: 2, Reverse: true}), "[%q, %q)", start, end)
			}
		}
	})
}

// The owner dies just before, and just after, each metastore write of a split.
func TestSplitKeepsUnflushedRowsWhenItsOwnerIsKilled(t *testing.T) {
	for killStep := range int64(6) {
		t.Run(fmt.Sprint("step ", killStep), func(t *testing.T) {
			var remainingStepCount atomic.Int64
			var reached chan struct{}
			passStep := func() {
				if remainingStepCount.Add(-1) == 0 {
					close(reached)
					time.Sleep(time.Millisecond)
				}
			}
			interceptor := func(_ context.Context, txn *metastore.Txn, commit func() (*metastore.TxnResult, error)) (*metastore.TxnResult, error) {
				if len(txn.Puts) > 0 {
					passStep()
					defer passStep()
				}
				return commit()
			}
			runCluster(t, memcluster.Options{Interceptor: interceptor}, func(t *testing.T, f *fixture) {
				expectedRows, owner := f.putRows(20, "unflushed"), f.findOwner("row000")
				reached = make(chan struct{})
				remainingStepCount.Store(killStep + 1)
				splitErr := make(chan error)
				go func() { splitErr <- f.table.SplitRegion(t.Context(), []byte("row010")) }()
				<-reached
				f.KillServer(owner)
				require.NoError(t, <-splitErr)
				require.Equal(t, expectedRows, f.scanTable())
			})
		})
	}
}

func TestTakeoverRaisesTheProcessorCountBriefly(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		f.mutateRow(newPut("a", "1"))
		f.KillServer(f.findOwner("a"))
		require.Equal(t, "1", f.getValue("a"))
		owner := f.Servers[f.findOwner("a")]
		require.Equal(t, 8, owner.GetMinProcessorCount())
		time.Sleep(2 * time.Second)
		require.Equal(t, 4, owner.GetMinProcessorCount())
	})
}
