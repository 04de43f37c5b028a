package processors

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// loadPeriod is short enough that the load delays no other goroutine noticeably.
const loadPeriod = 2 * time.Millisecond

// FollowLoad adds a processor for each of loadWorkerCount. Two workers on one would keep
// it from polling the network, and the probes of a healthy server would take 20 ms.
var loadWorkerCount atomic.Int64

// GenerateLoad keeps coreCount processors busy for duration, but at most half of those that the process may use.
func GenerateLoad(coreCount float64, duration time.Duration) {
	const maxBusyFraction = 0.5
	coreCount = min(coreCount, maxBusyFraction*float64(GetMaxCount()))
	workerCount, endTime := math.Ceil(coreCount/maxBusyFraction), time.Now().Add(duration)
	loadWorkerCount.Add(int64(workerCount))
	defer loadWorkerCount.Add(-int64(workerCount))
	RequestUpdate()
	var workers sync.WaitGroup
	for range int(workerCount) {
		workers.Go(func() {
			busyDuration := time.Duration(coreCount / workerCount * float64(loadPeriod))
			for startTime := time.Now(); startTime.Before(endTime); startTime = time.Now() {
				for time.Since(startTime) < busyDuration { //nolint:revive // The loop is the load.
				}
				time.Sleep(loadPeriod - busyDuration)
			}
		})
	}
	workers.Wait()
}
