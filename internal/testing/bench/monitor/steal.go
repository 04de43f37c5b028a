package monitor

import (
	"context"
	"time"

	"github.com/shirou/gopsutil/v4/cpu"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/traffic"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

// MeasureStealTime returns the CPU seconds that a hypervisor withheld from this
// machine during the measured window, or 0 if the system does not report them.
func MeasureStealTime(ctx context.Context, w *workload.Workload, clock traffic.Clock) float64 {
	var totals [2]float64
	for index, at := range [2]time.Duration{0, w.DurationSeconds.ToDuration()} {
		clock.WaitUntil(ctx, at)
		times, err := cpu.Times(false)
		if err != nil || len(times) == 0 {
			return 0
		}
		totals[index] = times[0].Steal
	}
	return totals[1] - totals[0]
}
