package server_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/base/processors"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

const (
	// slotInterval is the time between the slots of a throttled limiter.
	slotInterval                     = 20 * time.Millisecond
	overloadTimeout, overloadSeconds = 2 * time.Second, 10
)

// throttleLimiter admits about one new request each slotInterval, because work takes no simulated time.
func (f *fixture) throttleLimiter(limiter *processors.Limiter) {
	for limiter.TryAcquire() { // It takes every slot.
	}
	done := make(chan struct{})
	f.t.Cleanup(func() { <-done })
	go func() {
		defer close(done)
		for f.t.Context().Err() == nil {
			time.AfterFunc(slotInterval, limiter.Release)
			limiter.Acquire("throttle", false, nil)
		}
		time.Sleep(slotInterval)
	}()
}

// offerOverload starts five calls each slotInterval, checks the status and the gets meanwhile, and
// the calm afterwards. It returns the number of calls that succeeded.
func (f *fixture) offerOverload(call func(ctx context.Context, table *client.Table, index int) error) int {
	t, tables := f.t, []*client.Table{f.table, f.OpenClient().Table(tableName), f.OpenClient().Table(tableName)}
	var calls sync.WaitGroup
	var successCount atomic.Int64
	index := 0
	for ; index < overloadSeconds*5*int(time.Second/slotInterval); index++ {
		index := index
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), overloadTimeout)
			defer cancel()
			if call(ctx, tables[index%len(tables)], index) == nil {
				successCount.Add(1)
			}
		})
		time.Sleep(slotInterval / 5)
	}
	endTime := time.Now()
	f.getValue("row000")
	require.Less(t, time.Since(endTime), slotInterval)
	f.requireHealth("overloaded")
	calls.Wait()
	require.Less(t, time.Since(endTime), time.Second)
	start := time.Now()
	require.NoError(t, call(t.Context(), f.table, index))
	require.Less(t, time.Since(start), 5*slotInterval)
	time.Sleep(2 * time.Second)
	f.requireHealth("healthy")
	return int(successCount.Load())
}

func (f *fixture) requireHealth(expected string) {
	status, err := f.client.GetStatus(f.t.Context())
	require.NoError(f.t, err)
	require.Equal(f.t, expected, status.Health, status.Summary)
}

func TestOverloadedServerCompletesBatchesAndAppliesNoRefusedOne(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		f.throttleLimiter(f.Servers[f.findOwner("row000")].GetBatchLimiter())
		var isApplied sync.Map
		successCount := f.offerOverload(func(ctx context.Context, table *client.Table, index int) error {
			key := fmt.Sprint(index)
			_, err := table.MutateBatch(ctx, []*client.Mutation{newPut(key, "1"), newPut(key+"b", "2")})
			if !errors.Is(err, client.ErrOutcomeUnknown) {
				assert.True(t, err == nil || errors.Is(err, client.ErrOverloaded), "%v", err)
				isApplied.Store(key, err == nil)
			}
			return err
		})
		require.InEpsilon(t, overloadSeconds*int(time.Second/slotInterval), successCount, 0.1)
		refusedCount := 0
		for key, isApplied := range isApplied.Range {
			require.Equal(t, isApplied, f.getValue(key.(string)) == "1", "row %s", key)
			if isApplied == false {
				refusedCount++
			}
		}
		require.Greater(t, refusedCount, 3*successCount)
	})
}

func TestOverloadedServerCompletesTheScansThatItBegins(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		rows := f.putRows(900, "v")
		f.throttleLimiter(f.Servers[f.findOwner("row000")].GetScanLimiter())
		var begunCount atomic.Int64
		successCount := f.offerOverload(func(ctx context.Context, table *client.Table, _ int) error {
			rowCount := 0
			for _, err := range table.Scan(ctx, client.Range{}, client.ScanOptions{PageRows: 300}) {
				if err != nil {
					return err
				}
				if rowCount++; rowCount == 1 {
					begunCount.Add(1)
				}
			}
			assert.Len(t, rows, rowCount)
			return nil
		})
		require.Greater(t, successCount, overloadSeconds*int(time.Second/slotInterval)/3)
		require.InEpsilon(t, begunCount.Load(), successCount, 0.05)
	})
}

func TestLongScanDoesNotBeginWithAShortPageBehindABacklog(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		const limiterDelay = time.Second
		f.putRows(300, string(make([]byte, 500)))
		limiter, start := f.Servers[f.findOwner("row000")].GetScanLimiter(), time.Now()
		for limiter.TryAcquire() {
			time.AfterFunc(limiterDelay, limiter.Release)
		}
		var counts sync.WaitGroup
		defer counts.Wait()
		for range 40 {
			counts.Go(func() {
				_, err := f.table.Count(t.Context(), client.Range{})
				assert.NoError(t, err)
			})
		}
		time.Sleep(limiterDelay / 10)
		table := f.OpenClient().Table(tableName)
		for _, end := range []string{"row020", "row300"} {
			for _, err := range table.Scan(t.Context(), client.Range{End: []byte(end)}, client.ScanOptions{}) {
				require.NoError(t, err)
				require.Equal(t, end == "row300", time.Since(start) >= limiterDelay, "scan up to %s", end)
			}
		}
	})
}

func TestExpiredBatchDoesNotApplyLater(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		limiter := f.Servers[f.findOwner("a")].GetBatchLimiter()
		for limiter.TryAcquire() {
			time.AfterFunc(2*time.Second, limiter.Release)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := f.table.MutateBatch(ctx, []*client.Mutation{newPut("a", "1"), newPut("b", "2")})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		time.Sleep(3 * time.Second)
		synctest.Wait()
		require.Empty(t, f.scanTable())
	})
}

func TestQueuedReadThatHasExpiredDoesNotRun(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		f.putRows(1, string(make([]byte, 1<<20)))
		owner := f.findOwner("row000")
		for pool := &f.Servers[owner].GetBudget().Work; ; {
			memory := pool.NewReservation()
			if !memory.TryResize(1 << 20) {
				break
			}
			time.AfterFunc(time.Second, memory.Release)
		}
		request, results := clientrpc.GetRequest{Target: f.newTarget("row000")}, make(chan error, 1)
		terms := rpc.Terms{Terms: admission.Terms{Timeout: 500 * time.Millisecond}}
		f.connectToServer(owner).SendWithTerms(rpc.MethodGet, terms, request.Append(nil), func(_ []byte, err error) { results <- err })
		require.True(t, rpc.IsShed(<-results))
	})
}
