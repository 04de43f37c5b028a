package clustertime

import (
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
)

// isMonotonic selects the prototype of a cluster time that runs slowly instead of stepping back. It gains
// no instant that is passed twice. It is off because it fails the scripts of package timemodel, so
// turn it on only to repeat them; see journal/monotonic-time.md.
const isMonotonic = false

// slewDivisor lets cluster time run at 4/5 of its rate, as the clock of a MILLIS region does.
const slewDivisor = 5

// getOffset returns the offset at this instant.
func (e *estimate) getOffset() int64 {
	if e.slewUptime == 0 {
		return e.offset
	}
	return max(e.slewTarget, e.offset-((clock.GetUptime()-e.slewUptime)/slewDivisor).Microseconds())
}

type slew struct {
	slewTarget int64
	slewUptime time.Duration
}

// slewTo reports whether the estimate is ahead of walls, which it then approaches.
func (k *Keeper) slewTo(walls offsetBounds) bool {
	next := *k.current.Load()
	next.offset, next.slew = next.getOffset(), slew{}
	if next.offset > walls.upper {
		next.slew = slew{walls.upper, clock.GetUptime()}
	}
	k.current.Store(&next)
	return next.slewUptime != 0
}
