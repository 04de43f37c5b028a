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
	// Compactions together get minCompactionTime of each second, and a whole second per
	// debtBytesPerCore of due input if that is more. Their garbage, not their CPU time, delays
	// reads. A region with urgentFileCount files lifts this limit.
	minCompactionTime = time.Second / 16
	debtBytesPerCore  = 16 << 30
	urgentFileCount   = 14
	// Ingestions together get ingestionTime of each second; see journal/ingestion.md.
	ingestionTime = time.Second / 2
	// pacedTickCount is the number of ticks after a read for which jobs are paced.
	pacedTickCount = 2
)

// pacer limits the combined CPU time of a server's background jobs while it has
// reads. The Go scheduler polls the network promptly only when a thread has
// nothing to run, so the jobs must all sleep at times; yielding is not enough.
type pacer struct {
	limiter, compactionLimiter, ingestionLimiter *rate.Limiter
	remainingTickCount                           atomic.Int32
}

func newPacer() *pacer {
	newLimiter := func(limit rate.Limit) *rate.Limiter { return rate.NewLimiter(limit, int(maxSliceTime)) }
	return &pacer{
		limiter: newLimiter(getPacedRate()), compactionLimiter: newLimiter(rate.Limit(minCompactionTime)), ingestionLimiter: newLimiter(rate.Limit(ingestionTime)),
	}
}

func getPacedRate() rate.Limit {
	return rate.Limit(pacedTimePerCore) * rate.Limit(runtime.GOMAXPROCS(0))
}

func (p *pacer) recordRead() {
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

// followDebt lets compactions run no faster than they must to keep up with regions.
func (p *pacer) followDebt(regions []*Region) {
	var debtBytes uint64
	for _, r := range regions {
		manifest := r.GetManifest()
		if len(manifest.Files) >= urgentFileCount {
			p.compactionLimiter.SetLimit(getPacedRate())
			return
		}
		debtBytes += r.getCompactionDebt(manifest)
	}
	p.compactionLimiter.SetLimit(max(rate.Limit(minCompactionTime), rate.Limit(time.Second)*rate.Limit(debtBytes)/debtBytesPerCore))
}

// finishSlice charges the slice that began at startTime, sleeps until the next
// one may begin, and returns that time. kindLimiter is nil, or that of the job's kind.
func (p *pacer) finishSlice(startTime time.Time, kindLimiter *rate.Limiter) time.Time {
	if now := time.Now(); p.remainingTickCount.Load() > 0 {
		cost := int(min(now.Sub(startTime), maxSliceTime))
		delay := p.limiter.ReserveN(now, cost).DelayFrom(now)
		if kindLimiter != nil {
			delay = max(delay, kindLimiter.ReserveN(now, cost).DelayFrom(now))
		}
		time.Sleep(delay)
	}
	return time.Now()
}
