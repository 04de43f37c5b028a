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
		holder := budget.Work.NewReservation()
		holder.Resize(requestBudgetBytes / 6)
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
		holder.Release()
		require.Len(t, f.getValue("row000"), largeValueBytes)
	})
}
