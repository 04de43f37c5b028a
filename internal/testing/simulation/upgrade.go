package simulation

import (
	"context"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
)

// One seed in upgradePeriod starts at the previous cluster version.
const upgradePeriod = 7

// planUpgrade returns the initial cluster version of seed, and the index of the round in which
// the finalization begins. With an index of roundCount, the run ends at the previous version.
func planUpgrade(seed uint64) (initialVersion clusterversion.Version, roundIndex int) {
	if seed%upgradePeriod != upgradePeriod-1 {
		return 0, roundCount
	}
	return clusterversion.V3, int(seed / upgradePeriod % (roundCount + 1))
}

// startFinalization repeats the request, which a stopped coordinator defeats, until it succeeds or ctx ends.
func (s *simulation) startFinalization(ctx context.Context) {
	delay := s.timeScale * s.random.DrawDuration(time.Second)
	s.tasks.Go(func() {
		for ; clock.Sleep(ctx, delay); delay = 100 * time.Millisecond {
			if s.client.FinalizeUpgrade(ctx) == nil {
				s.load.RecordEvent("finalize_upgrade", "")
				return
			}
		}
	})
}
