package region

import (
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// A job works in slices of sliceBytes of rows, about 0.1 ms each. A slice that
	// took over maxSliceTime has mostly waited for I/O, and counts as that long.
	sliceBytes   = 32 << 10
	maxSliceTime = 500 * time.Microsecond
	// pacedTimePerCore is the time that jobs may use of each second of each core.
	pacedTimePerCore = time.Second / 4
	// pacedTickCount is the number of ticks after a read for which jobs are paced.
	pacedTickCount = 2
)

// pacer limits the combined CPU time of a server's background jobs while it has
// reads. The Go scheduler polls the network promptly only when a thread has
// nothing to run, so the jobs must all sleep at times; yielding is not enough.
type pacer struct {
	limiter            *rate.Limiter
	remainingTickCount atomic.Int32
}

func newPacer() *pacer {
	return &pacer{limiter: rate.NewLimiter(getPacedRate(), int(maxSliceTime))}
}

func getPacedRate() rate.Limit {
	return rate.Limit(pacedTimePerCore) * rate.Limit(runtime.GOMAXPROCS(0))
}

func (p *pacer) noteRead() {
	if p.remainingTickCount.Load() != pacedTickCount {
		p.remainingTickCount.Store(pacedTickCount)
	}
}

// HasReads reports whether a region has answered a read within about a second.
func (e *Engine) HasReads() bool { return e.pacer.remainingTickCount.Load() > 0 }

func (p *pacer) advanceTick() {
	p.limiter.SetLimit(getPacedRate()) // the number of processors follows the load
	if count := p.remainingTickCount.Load(); count > 0 {
		p.remainingTickCount.CompareAndSwap(count, count-1)
	}
}

// finishSlice charges the slice that began at startTime, sleeps until the next
// one may begin, and returns that time.
func (p *pacer) finishSlice(startTime time.Time) time.Time {
	if now := time.Now(); p.remainingTickCount.Load() > 0 {
		time.Sleep(p.limiter.ReserveN(now, int(min(now.Sub(startTime), maxSliceTime))).DelayFrom(now))
	}
	return time.Now()
}
