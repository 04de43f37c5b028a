package coordinator

import (
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"
)

const (
	// takeoverBurst silent incarnations, and one more per takeoverInterval, are fenced at once.
	takeoverBurst    = 3
	takeoverInterval = 5 * time.Second
	// confirmationDelay is how long any further silence must last before its fence.
	confirmationDelay = time.Second
)

func newTakeoverLimiter() *rate.Limiter {
	return rate.NewLimiter(rate.Every(takeoverInterval), takeoverBurst)
}

// admitTakeover reports whether to recover a suspected or fenced incarnation. Many
// suspicions at once are more often a stall of the network than as many failures.
func (r *recovery) admitTakeover(ctx context.Context, incarnation uint64) bool {
	_, unfenced, err := r.getLiveServer(incarnation)
	if err != nil || r.monitor.IsStopped(incarnation) || r.takeoverLimiter.Allow() {
		return true
	}
	confirmed := time.After(confirmationDelay)
	for {
		suspects, suspectsChanged := r.monitor.GetSuspects()
		if !slices.Contains(suspects, incarnation) {
			return unfenced.Err() != nil
		}
		select {
		case <-suspectsChanged:
		case <-unfenced.Done():
			return true
		case <-confirmed:
			return true
		case <-ctx.Done():
			return false
		}
	}
}
