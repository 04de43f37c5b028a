package admission

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const classBytes = 4 << 20

func newPool() *Pool { return &NewBudget(2 * classCount * classBytes).Work }

func reserveBytes(t *testing.T, pool *Pool, byteCount int) *Reservation {
	t.Helper()
	r := pool.NewReservation()
	require.True(t, r.TryResize(byteCount))
	return &r
}

func TestOversizedReservationRunsAloneAndDelaysNoOtherClass(t *testing.T) {
	pool := newPool()
	oversized := reserveBytes(t, pool, 100*classBytes)
	medium, small := reserveBytes(t, pool, classBytes), reserveBytes(t, pool, MaxSmallBytes)
	require.False(t, medium.TryResize(maxMediumBytes+1))
	require.False(t, small.TryResize(MaxSmallBytes+1))
	oversized.Resize(1)
	require.False(t, medium.TryResize(maxMediumBytes+1), "a reservation that shrinks stays in its class")
	oversized.Release()
	require.True(t, medium.TryResize(maxMediumBytes+1))
	require.True(t, small.TryResize(classBytes))
	require.EqualValues(t, maxMediumBytes+1+classBytes, pool.GetCounters().ReservedBytes)
}

func TestWaitersAreServedInOrderAndBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const waiterCount = classBytes/bytesPerWaiter + 1
		pool := newPool()
		reservation, grantedIndexes := reserveBytes(t, pool, classBytes/2), make(chan int, waiterCount)
		for index := range waiterCount {
			go func() {
				r := pool.NewReservation()
				defer r.Release()
				assert.NoError(t, r.Acquire(t.Context(), classBytes, time.Minute))
				grantedIndexes <- index
			}()
			synctest.Wait()
		}
		late, start := pool.NewReservation(), time.Now()
		require.ErrorIs(t, late.Acquire(t.Context(), classBytes/2, time.Minute), ErrExhausted)
		require.Zero(t, time.Since(start))
		reservation.Release()
		for index := range waiterCount {
			require.Equal(t, index, <-grantedIndexes)
		}
	})
}

func TestWaiterThatLeavesAdmitsTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newPool()
		reserveBytes(t, pool, classBytes/2)
		first, second := pool.NewReservation(), pool.NewReservation()
		go func() { assert.ErrorIs(t, first.Acquire(t.Context(), classBytes, time.Second), ErrExhausted) }()
		synctest.Wait()
		require.NoError(t, second.Acquire(t.Context(), classBytes/2, 2*time.Second))
		synctest.Wait()
		require.Equal(t, Counters{ReservedBytes: classBytes, PeakBytes: classBytes, RefusalCount: 1}, pool.GetCounters())
	})
}

func TestRunRepeatsARefusedAttemptAndStopsWithItsCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newPool()
		time.AfterFunc(time.Second, reserveBytes(t, pool, classBytes).Release)
		ctx, cancel := context.WithCancel(t.Context())
		r, attemptCount := pool.NewReservation(), 0
		require.NoError(t, r.Run(ctx, time.Minute, func() error {
			attemptCount++
			return r.Charge(classBytes / 2)
		}))
		require.Equal(t, 2, attemptCount)

		require.ErrorIs(t, r.Run(ctx, time.Minute, func() error {
			cancel()
			return r.Charge(classBytes)
		}), context.Canceled)
		r.Release()
		require.Zero(t, pool.GetCounters().ReservedBytes)
	})
}

func TestLoanShrinksTheClassesUntilItIsReturned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(2 * classCount * classBytes)
		budget.LendBytes(budget.CapacityBytes / 2)
		reserveBytes(t, &budget.Work, 100*classBytes)
		reserveBytes(t, &budget.Work, classBytes/4)
		reserveBytes(t, &budget.Work, classBytes/4)
		time.AfterFunc(time.Second, func() { budget.LendBytes(-budget.CapacityBytes / 2) })
		waiter, start := budget.Work.NewReservation(), time.Now()
		require.NoError(t, waiter.Acquire(t.Context(), classBytes/2, time.Minute))
		require.Equal(t, time.Second, time.Since(start))
	})
}
