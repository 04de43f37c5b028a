package syncutil

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// synctest.Test also fails if a goroutine outlives Wait.
func TestWorkerGroupRunsTasksConcurrentlyAndReusesWorkers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const taskCount = 3 * maxIdleWorkerCount
		var group WorkerGroup
		var finishedCount atomic.Int64
		task := func() {
			time.Sleep(time.Second)
			finishedCount.Add(1)
		}
		for range taskCount {
			group.StartTask(task)
		}
		time.Sleep(time.Second)
		synctest.Wait()
		require.EqualValues(t, taskCount, finishedCount.Load())
		require.Len(t, group.idleWorkers, maxIdleWorkerCount)

		group.StartTask(task)
		require.Len(t, group.idleWorkers, maxIdleWorkerCount-1)
		group.Wait()
		require.EqualValues(t, taskCount+1, finishedCount.Load())
	})
}
