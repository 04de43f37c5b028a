package fault

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/kobalt-grid/regiondb/internal/cluster/clustertime"
	"github.com/kobalt-grid/regiondb/internal/testing/verify/history"
)

const (
	eventEnd        = "end"
	eventStart      = "start"
	eventMustServe  = "must_serve"
	eventLacksSpace = "lacks_space"
	// The detail of eventClockOffset is a name and a duration.
	eventClockOffset = "clock_offset"
)

func fillsDisks(kindName string) bool { return strings.Contains(kindName, "full") }

// ListPeriods returns the faults that an Injector recorded in events.
func ListPeriods(events []history.Event) (periods []history.FaultPeriod) {
	names, isOpen := listNames(listAllKinds()), false
	for _, event := range events {
		isFault := slices.Contains(names, event.Kind)
		if isFault && !isOpen {
			periods, isOpen = append(periods, history.FaultPeriod{Start: event.Time, End: math.MaxInt64 / 2}), true
		}
		if !isOpen {
			continue
		}
		switch period := &periods[len(periods)-1]; {
		case isFault:
			period.IsMasked = false
			period.FillsDisks = period.FillsDisks || fillsDisks(event.Kind)
		case event.Kind == eventMustServe:
			period.IsMasked = true
		case event.Kind == eventLacksSpace:
			period.LacksSpace, period.BlocksFlushes = true, event.Detail == "full_disk"
		case event.Kind == eventEnd:
			period.End, isOpen = event.Time, false
		}
	}
	return periods
}

// ListBackwardSteps returns the steps that the clock faults in events allow cluster time to take. It steps back to
// the median of the coordinators' clocks, or to a later clock while one is absent, and only by up to clustertime.MaxStep.
// It follows a larger forward step only once a majority of the coordinators has restarted.
func ListBackwardSteps(events []history.Event, coordinatorNames []string) (steps []history.BackwardStep) {
	offsets := make([]time.Duration, len(coordinatorNames))
	possibleOffsets, previousTargets := []time.Duration{0}, []time.Duration{0}
	isRestarted := map[string]bool{}
	isInReach := func(target time.Duration) bool {
		return slices.ContainsFunc(possibleOffsets, func(possible time.Duration) bool { return (possible - target).Abs() <= clustertime.MaxStep })
	}
	for _, event := range events {
		name, offset, _ := strings.Cut(event.Detail, " ")
		index := slices.Index(coordinatorNames, name)
		switch {
		case index >= 0 && event.Kind == eventStart:
			isRestarted[name] = true
		case index >= 0 && event.Kind == eventClockOffset:
			offsets[index], _ = time.ParseDuration(offset) // setClockOffset has formatted it.
		default:
			continue
		}
		targets := slices.Sorted(slices.Values(offsets))[len(offsets)/2:]
		highestOffset := slices.Max(possibleOffsets)
		if targets[0] > highestOffset && (isInReach(targets[0]) || len(isRestarted) > len(offsets)/2) {
			highestOffset, possibleOffsets = targets[0], append(possibleOffsets, targets[0])
		}
		for _, target := range targets {
			if isInReach(target) && target < highestOffset && !slices.Contains(previousTargets, target) {
				steps, possibleOffsets = append(steps, history.BackwardStep{Time: event.Time, Size: highestOffset - target}), append(possibleOffsets, target)
			}
		}
		previousTargets = targets
	}
	return steps
}
