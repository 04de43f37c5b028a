package server_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/server"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

const (
	requestBudgetBytes             = 48 << 20
	largeRowCount, largeValueBytes = 4, 512 << 10
)

// runWithLargeRows gives all servers one budget, of which only the owner uses any.
func runWithLargeRows(t *testing.T, test func(t *testing.T, f *fixture, budget *admission.Budget)) {
	budget := admission.NewBudget(requestBudgetBytes)
	runCluster(t, memcluster.Options{ConfigureServer: func(config *server.Config) { config.Budget = budget }}, func(t *testing.T, f *fixture) {
		value := make([]byte, largeValueBytes)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value)
		f.putRows(largeRowCount, string(value))
		f.mutateRow(newPut("row001", string(make([]byte, largeValueBytes)))) // compressible
		f.mutateRow(newPut("small", "v"))
		require.NoError(t, f.table.Flush(t.Context()))
		f.mutateRow(newPut("row002", string(value))) // in the memtable
		test(t, f, budget)
	})
}

func getLargeKey(index int) []byte { return fmt.Appendf(nil, "row%03d", index%largeRowCount) }

func TestConcurrentLargeRequestsFinishWithinTheBudget(t *testing.T) {
	checkRow := func(t *testing.T, stored client.Row, err error) {
		assert.NoError(t, err)
		assert.Equal(t, largeValueBytes, len(stored.GetValue(family, qualifier)))
	}
	for name, sendRequest := range map[string]func(t *testing.T, table *client.Table, index int){
		"get": func(t *testing.T, table *client.Table, index int) {
			stored, err := table.Get(t.Context(), getLargeKey(index), nil)
			checkRow(t, stored, err)
		},
		"multi-get": func(t *testing.T, table *client.Table, index int) {
			rows, err := table.MultiGet(t.Context(), [][]byte{getLargeKey(index), getLargeKey(index + 1)}, nil)
			assert.Len(t, rows, 2)
			for _, stored := range rows {
				checkRow(t, stored, err)
			}
		},
		"scan": func(t *testing.T, table *client.Table, _ int) {
			rowCount := 0
			for stored, err := range table.Scan(t.Context(), client.Range{End: getLargeKey(3)}, client.ScanOptions{}) {
				checkRow(t, stored, err)
				rowCount++
			}
			assert.Equal(t, 3, rowCount)
		},
		"multi-scan": func(t *testing.T, table *client.Table, index int) {
			ranges, rowCount := []client.Range{{Start: getLargeKey(index)}, {Start: getLargeKey(index + 1)}}, 0
			for stored, err := range table.MultiScan(t.Context(), ranges, client.ScanOptions{Limit: 1}) {
				checkRow(t, stored.Row, err)
				rowCount++
			}
			assert.Equal(t, 2, rowCount)
		},
		"put": func(t *testing.T, table *client.Table, index int) {
			_, err := table.Mutate(t.Context(), client.NewMutation(getLargeKey(index)).Set(family, qualifier, make([]byte, largeValueBytes)))
			assert.NoError(t, err)
		},
		"batch": func(t *testing.T, table *client.Table, index int) {
			mutation := client.NewMutation(getLargeKey(index)).Set(family, qualifier, make([]byte, largeValueBytes/2))
			_, err := table.MutateBatch(t.Context(), []*client.Mutation{mutation, mutation})
			assert.NoError(t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithLargeRows(t, func(t *testing.T, f *fixture, budget *admission.Budget) {
				var callers sync.WaitGroup
				for range 10 {
					table := f.OpenClient().Table(tableName)
					for index := range 10 {
						callers.Go(func() { sendRequest(t, table, index) })
					}
				}
				callers.Wait()
				time.Sleep(time.Second)
				requests, work := budget.Requests.GetCounters(), budget.Work.GetCounters()
				require.Zero(t, requests.ReservedBytes+work.ReservedBytes)
				require.Greater(t, max(requests.PeakBytes, work.PeakBytes), uint64(8*largeValueBytes), "the requests are charged")
				require.LessOrEqual(t, max(requests.PeakBytes, work.PeakBytes), uint64(requestBudgetBytes/2))
			})
		})
	}
}

func TestLargeReadsWaitForMemoryWhileSmallOnesPass(t *testing.T) {
	runWithLargeRows(t, func(t *testing.T, f *fixture, budget *admission.Budget) {
		competitor := budget.Work.NewReservation()
		competitor.Resize(requestBudgetBytes / 6)
		owner := f.findOwner("row000")
		connection := f.connectToServer(owner)
		for index := range largeRowCount {
			connection.Send(rpc.MethodGet, encodeGet(f.newTarget(string(getLargeKey(index)))), func([]byte, error) {})
		}
		time.Sleep(100 * time.Millisecond)
		require.NoError(t, f.callMethod(connection, rpc.MethodGet, encodeGet(f.newTarget("small"))))
		require.EqualValues(t, largeRowCount, budget.Work.GetCounters().WaiterCount)

		connection.Close()
		time.Sleep(100 * time.Millisecond)
		require.Zero(t, budget.Work.GetCounters().WaiterCount, "reads end with their connection")

		err := f.callMethod(f.connectToServer(owner), rpc.MethodGet, encodeGet(f.newTarget("row000")))
		require.Equal(t, rpc.CodeOverloaded, rpc.GetCode(err))
		require.ErrorContains(t, err, admission.ErrExhausted.Error())
		competitor.Release()
		require.Len(t, f.getValue("row000"), largeValueBytes)
	})
}

func TestBulkWritesKeepTheLogQueueShort(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		const batchCount, valueBytes = 50, 100 << 10
		f.mutateRow(newPut("a", "v"))
		owner := f.findOwner("a")
		f.Fabric.SetDelay(10*time.Millisecond, 10*time.Millisecond)
		var writers sync.WaitGroup
		defer writers.Wait()
		for index := range batchCount {
			connection := f.connectToServer(owner)
			value := fmt.Append(make([]byte, valueBytes), index)
			entry := append(clientrpc.AppendPredecessorDistance(nil, 0), encodePut(f.newTarget("a"), family, value)...)
			writers.Go(func() { assert.NoError(t, f.callMethod(connection, rpc.MethodMutateBatch, encodeBatch(entry, 1))) })
		}
		getWriteCount := func() float64 {
			families, err := f.Servers[owner].GetMetrics().Gather()
			require.NoError(t, err)
			for _, family := range families {
				if family.GetName() == "regiondb_writes_total" {
					return family.Metric[0].GetCounter().GetValue() - 1
				}
			}
			return 0
		}
		for count := 0.0; count < batchCount; {
			time.Sleep(10 * time.Millisecond) // half of the log's round trip
			previousCount := count
			count = getWriteCount()
			require.LessOrEqual(t, (count-previousCount)*valueBytes, float64(2<<20))
		}
	})
}

func TestScanEndsItsPagesEarlyWhileMemoryIsExhausted(t *testing.T) {
	runWithLargeRows(t, func(t *testing.T, f *fixture, budget *admission.Budget) {
		const expectedRowCount = 600
		f.putRows(expectedRowCount, string(make([]byte, 1<<10)))
		require.NoError(t, f.table.Flush(t.Context()))
		competitor := budget.Work.NewReservation()
		competitor.Resize(requestBudgetBytes / 6)
		defer competitor.Release()
		index := largeRowCount
		for stored, err := range f.table.Scan(t.Context(), client.Range{Start: fmt.Appendf(nil, "row%03d", index), End: []byte("s")}, client.ScanOptions{}) {
			require.NoError(t, err)
			require.Equal(t, fmt.Sprintf("row%03d", index), string(stored.Key))
			index++
		}
		require.Equal(t, expectedRowCount, index)
	})
}

// See journal/bug-H940-run-overruns-a-page.md.
func TestScanEndsItsPageBeforeARunWhileMemoryIsExhausted(t *testing.T) {
	runWithLargeRows(t, func(t *testing.T, f *fixture, budget *admission.Budget) {
		const flushedRowCount, rowCount = 150, 200
		random, value := rand.NewChaCha8([32]byte{}), make([]byte, 1<<10)
		for index := range rowCount {
			_, _ = random.Read(value)
			if f.mutateRow(newPut(fmt.Sprintf("t%03d", index), string(value))); index+1 == flushedRowCount {
				require.NoError(t, f.table.Flush(t.Context()))
			}
		}
		competitor := budget.Work.NewReservation()
		competitor.Resize(requestBudgetBytes / 6)
		defer competitor.Release()
		for start := 0; start < flushedRowCount; start += 10 { // The memtable's run begins at each size of a page.
			index := start
			for stored, err := range f.table.Scan(t.Context(), client.Range{Start: fmt.Appendf(nil, "t%03d", start)}, client.ScanOptions{}) {
				require.NoError(t, err)
				require.Equal(t, fmt.Sprintf("t%03d", index), string(stored.Key))
				index++
			}
			require.Equal(t, rowCount, index)
		}
	})
}

func TestCountOfLargeRowsEndsItsPagesEarlyWhileMemoryIsExhausted(t *testing.T) {
	runWithLargeRows(t, func(t *testing.T, f *fixture, budget *admission.Budget) {
		const expectedRowCount = 20
		f.putRows(expectedRowCount, string(make([]byte, largeValueBytes)))
		require.NoError(t, f.table.Flush(t.Context()))
		// The large size class is full, and the medium one has room for a scan of one row.
		for _, byteCount := range []int{requestBudgetBytes / 3, requestBudgetBytes / 12} {
			competitor := budget.Work.NewReservation()
			competitor.Resize(byteCount)
			defer competitor.Release()
		}
		keys := client.Range{End: []byte("s")}
		for _, err := range f.table.Scan(t.Context(), keys, client.ScanOptions{}) {
			require.NoError(t, err)
		}
		rowCount, err := f.table.Count(t.Context(), keys)
		require.NoError(t, err)
		require.EqualValues(t, expectedRowCount, rowCount)
	})
}

func TestPageThatBypassesTheLimiterNeedsASlot(t *testing.T) {
	runWithLargeRows(t, func(t *testing.T, f *fixture, _ *admission.Budget) {
		const slotDelay = 300 * time.Millisecond
		owner, start := f.Servers[f.findOwner("small")], time.Now()
		for owner.GetScanLimiter().TryAcquire() {
			defer owner.GetScanLimiter().Release()
		}
		slots := owner.GetShortPageSlots()
		for range cap(slots) {
			slots <- struct{}{}
		}
		time.AfterFunc(slotDelay, func() { <-slots })
		for range 2 {
			for _, err := range f.table.Scan(t.Context(), client.Range{Start: []byte("small")}, client.ScanOptions{Limit: 100}) {
				require.NoError(t, err)
			}
			require.GreaterOrEqual(t, time.Since(start), slotDelay)
		}
	})
}
