package fault

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/dataset"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/traffic"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

// A region action can be refused: the region is in transition, the key is a
// boundary already, or no region follows. It then tries another target.
const (
	maxAttemptCount = 5
	retryInterval   = 100 * time.Millisecond
)

// runRegionFault starts the fault's actions at equal intervals.
func (in *Injector) runRegionFault(ctx context.Context, record *Record, random *rand.Rand) {
	var scans []traffic.Request
	if record.Target == workload.Scanned {
		scans = in.listScans()
	}
	var running sync.WaitGroup
	defer running.Wait()
	for index := range record.Count {
		at := record.AtSeconds + record.DurationSeconds*workload.Seconds(index)/workload.Seconds(record.Count)
		if at >= in.Workload.DurationSeconds || !in.Clock.WaitUntil(ctx, at.ToDuration()) {
			return
		}
		actionRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
		running.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, actionTimeout)
			defer cancel()
			err := in.applyRegionAction(ctx, &record.Fault, scans, actionRandom)
			for attempt := 1; err != nil && attempt < maxAttemptCount && clock.Sleep(ctx, retryInterval); attempt++ {
				err = in.applyRegionAction(ctx, &record.Fault, scans, actionRandom)
			}
			in.recordResult(record, err)
		})
	}
}

func (in *Injector) applyRegionAction(ctx context.Context, fault *workload.Fault, scans []traffic.Request, random *rand.Rand) error {
	row := dataset.Row{Meter: random.IntN(in.Dataset.Meters), Reading: random.IntN(in.Dataset.ReadingsPerMeter + 1)}
	switch fault.Target {
	case workload.Busiest:
		regions, rates, err := in.listRegions(ctx, in.Clock.GetTime())
		if err != nil {
			return err
		}
		index := slices.Index(rates, slices.Max(rates))
		if fault.Action == workload.MergeRegions && index == len(regions)-1 {
			return in.Cluster.MergeRegion(ctx, regions[max(0, index-1)].StartKey)
		}
		meters := in.Dataset.GetMeterRanges(regions)[index]
		row.Meter = meters.Start + random.IntN(max(1, meters.End-meters.Start))
	case workload.Scanned:
		if meter, isFound := in.waitForScannedMeter(ctx, scans, random); isFound {
			row.Meter = meter
		}
	}
	key := in.Dataset.AppendKey(nil, row)
	switch fault.Action {
	case workload.MoveRegions:
		return in.Cluster.MoveRegion(ctx, key)
	case workload.SplitRegions:
		return in.Cluster.SplitRegion(ctx, key)
	default:
		return in.Cluster.MergeRegion(ctx, key)
	}
}

// listScans computes the scans that the generators will send.
func (in *Injector) listScans() []traffic.Request {
	schedule := traffic.NewSchedule(in.Workload, in.Samplers, in.TrialNumber, func(t workload.OperationType) bool { return t == workload.Scan })
	var scans []traffic.Request
	for scan, hasNext := schedule.TakeNext(); hasNext; scan, hasNext = schedule.TakeNext() {
		scans = append(scans, scan)
	}
	return scans
}

// getDelayTime returns the sum of a scan's row delays.
func (in *Injector) getDelayTime(scan traffic.Request) time.Duration {
	return in.Workload.Operations[scan.OperationIndex].GetTimeout(scan.RowCount) - workload.OperationTimeout
}

// waitForScannedMeter returns a meter that a running scan has yet to reach. It
// prefers the scan that will run longest, and otherwise waits for the next one.
func (in *Injector) waitForScannedMeter(ctx context.Context, scans []traffic.Request, random *rand.Rand) (meter int, isFound bool) {
	now := in.Clock.GetTime()
	var selected traffic.Request
	var longestRemaining time.Duration
	for _, scan := range scans {
		if scan.At > now {
			if !isFound {
				selected, isFound = scan, in.Clock.WaitUntil(ctx, scan.At)
			}
			break
		}
		if remaining := scan.At + in.getDelayTime(scan) - now; remaining > longestRemaining {
			selected, longestRemaining, isFound = scan, remaining, true
		}
	}
	remainingFraction := 1.0
	if longestRemaining > 0 {
		remainingFraction = longestRemaining.Seconds() / in.getDelayTime(selected).Seconds()
	}
	// The target lies in the second half of what remains, beyond any prefetch.
	rowOffset := float64(selected.RowCount) * (1 - remainingFraction*random.Float64()/2)
	meterOffset := int(rowOffset) / (in.Dataset.ReadingsPerMeter + 1)
	if in.Workload.Operations[selected.OperationIndex].Reverse {
		meterOffset = -meterOffset
	}
	return min(max(0, selected.Meter+meterOffset), in.Dataset.Meters-1), isFound
}
