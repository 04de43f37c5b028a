package traffic

import (
	"context"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
)

// Clock converts between real time and the time of a schedule.
type Clock struct {
	// Origin is the end of the warm-up.
	Origin time.Time
}

// GetTime returns the current time of the schedule.
func (c Clock) GetTime() time.Duration { return time.Since(c.Origin) }

// WaitUntil returns true at the given time, or false when ctx ends.
func (c Clock) WaitUntil(ctx context.Context, at time.Duration) bool {
	return clock.Sleep(ctx, at-c.GetTime())
}
