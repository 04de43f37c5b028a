package fault

import (
	"context"
	"errors"
	"fmt"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
)

// runRollingRestart restarts every node in turn. It completes a restart that overruns its
// window, so that the final scan can run, and records an error.
func (in *Injector) runRollingRestart(ctx context.Context, record *Record) {
	start, end := record.GetWindow()
	if !in.Clock.WaitUntil(ctx, start) {
		return
	}
	if in.isExternal(record) {
		record.Count = in.Workload.Cluster.Servers
		in.Announce(fmt.Sprintf("%s is due from outside", record.Action))
		return
	}
	restarter, canRestart := in.Cluster.GetNodes().(driver.Restarter)
	if !canRestart {
		in.recordResult(record, errors.New("this store has no procedure for a rolling restart"))
		return
	}
	ctx, cancel := context.WithDeadline(ctx, in.Clock.Origin.Add(end+actionTimeout))
	defer cancel()
	names := restarter.ListRestartOrder()
	record.Count = len(names)
	for _, name := range names {
		err := restarter.RestartNode(ctx, name, func() {
			in.Announce(fmt.Sprintf("%s: %s has stopped at %.1f s", record.Action, name, in.Clock.GetTime().Seconds()))
			// The samples of each second could miss this peak.
			if status, err := in.Cluster.GetStatus(ctx); err == nil {
				record.MaxRegionCount = max(record.MaxRegionCount, status.GetMaxRegionCount())
			}
		})
		record.Nodes = append(record.Nodes, name)
		if in.recordResult(record, err); err != nil {
			return
		}
	}
	err := restarter.FinishRestart(ctx)
	if record.Elapsed = in.Clock.GetTime() - start; err == nil && start+record.Elapsed > end {
		err = fmt.Errorf("it took %.1f s, expected at most duration_seconds=%g", record.Elapsed.Seconds(), record.DurationSeconds)
	}
	record.Errors.Add(string(record.Action), err)
}
