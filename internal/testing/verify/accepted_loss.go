package verify

import (
	"context"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
)

// lossAcceptanceDelay is how long a log may take to recover before the loss of its disks is accepted.
const lossAcceptanceDelay = 5 * time.Second

// acceptLossOfDisks runs until ctx ends. A log whose servers have all stopped, and of which only one
// original disk remains, awaits an accepted loss. The load's checks still require every write.
func (s *scheduler) acceptLossOfDisks(ctx context.Context, lostNames []string) {
	isIntact := func(name string) bool { return !slices.Contains(lostNames, name) }
	for delay := lossAcceptanceDelay; len(lostNames) >= 2 && clock.Sleep(ctx, delay); delay = statusInterval {
		status, _ := s.getStatus(ctx) // Without a leader, there is no remedy yet.
		if remedy := status.Remedy; remedy != nil && remedy.AcceptDataLoss && !slices.ContainsFunc(remedy.Names, isIntact) {
			s.load.AcceptDataLoss(ctx, remedy.Names)
		}
	}
}
