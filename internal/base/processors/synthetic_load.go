package processors

import (
	"math"
	"sync"
	"time"
)

// loadPeriod is short enough that the load delays no other goroutine noticeably.
const loadPeriod = 2 * time.Millisecond

// GenerateLoad keeps coreCount processors busy for duration, but at most half of those that the process may use.
func GenerateLoad(coreCount float64, duration time.Duration) {
	const maxBusyFraction = 0.5
	coreCount = min(coreCount, maxBusyFraction*float64(GetMaxCount()))
	workerCount, endTime := math.Ceil(coreCount/maxBusyFraction), time.Now().Add(duration)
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
