package processors

import (
	"os"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/time/rate"
)

var (
	runDelaySampler = rate.Sometimes{Interval: 100 * time.Millisecond}
	runDelay        atomic.Uint64
)

// GetRunDelay returns how long the threads of the process have waited in the kernel's
// run queue, as of at most 100 ms ago. It returns zero without Linux's scheduler statistics.
func GetRunDelay() time.Duration {
	runDelaySampler.Do(func() {
		var totalNanoseconds uint64
		threads, _ := procfs.AllThreads(os.Getpid())
		for _, thread := range threads {
			statistics, _ := thread.Schedstat() // The thread may have ended.
			totalNanoseconds += statistics.WaitingNanoseconds
		}
		runDelay.Store(totalNanoseconds)
	})
	return time.Duration(runDelay.Load())
}
