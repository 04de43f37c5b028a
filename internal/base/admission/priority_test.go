package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLowPriorityWaitersFollowAllOthersInArrivalOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const classBytes = 4 << 20
		pool := &NewBudget(2 * classCount * classBytes).Work
		holder, small := pool.NewReservation(), pool.NewReservation()
		holder.Resize(classBytes / 2)
		grants := make(chan string, 3)
		startWaiter := func(name string, hasLowPriority bool, timeout time.Duration) {
			go func() {
				memory := pool.NewReservation()
				if hasLowPriority {
					memory.LowerPriority()
				}
				if err := memory.Acquire(t.Context(), classBytes, timeout); err != nil {
					assert.Equal(t, "expired", name)
					return
				}
				grants <- name
				memory.Release()
			}()
			synctest.Wait()
		}
		startWaiter("expired", true, time.Second)
		startWaiter("first", true, time.Hour)
		startWaiter("second", true, time.Hour)
		require.True(t, holder.HasWaiters())
		small.LowerPriority()
		require.False(t, small.TryResize(classBytes/4), "it has passed the waiters of its priority")
		require.True(t, small.TryResize(MaxSmallBytes))
		small.Release()
		startWaiter("normal", false, time.Hour)
		time.Sleep(2 * time.Second)
		require.EqualValues(t, 3, pool.GetCounters().WaiterCount)
		holder.Release()
		require.Equal(t, []string{"normal", "first", "second"}, []string{<-grants, <-grants, <-grants})
		synctest.Wait()
		require.Zero(t, pool.GetCounters().WaiterCount+pool.GetCounters().ReservedBytes)
	})
}
