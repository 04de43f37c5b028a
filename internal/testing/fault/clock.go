package fault

import (
	"context"
	"slices"
	"time"
)

const (
	day  = 24 * time.Hour
	year = 365 * day
	// clockConvergenceTime outlasts the readings of a corrected clock that other nodes hold.
	clockConvergenceTime = 5 * time.Second
)

func (i *Injector) listClocks() []string { return append(i.listNodes(), i.load.ListClientNames()...) }

// listSteppableClocks keeps the steps to one machine at a time.
func (i *Injector) listSteppableClocks() []string {
	if i.steppedClock != "" && (i.stepEndTime.IsZero() || time.Since(i.stepEndTime) < clockConvergenceTime) {
		return []string{i.steppedClock}
	}
	return i.listClocks()
}

// stepClock steps a wall clock by seconds to years, either way. The end of the
// fault is a second step, back to the real time.
func (i *Injector) stepClock(_ context.Context, target string) error {
	i.steppedClock, i.stepEndTime = target, time.Time{}
	i.endFunctions = append(i.endFunctions, func() error {
		i.stepEndTime = time.Now()
		return i.setClockOffset(target, 0)
	})
	return i.setClockOffset(target, i.drawOffset(5*time.Second, 5*time.Minute, day, year, 25*year, 25*year))
}

// skewClock outlasts EndFaults, so that the errors of many clocks add up.
func (i *Injector) skewClock(_ context.Context, target string) error {
	return i.setClockOffset(target, i.drawOffset(5*time.Second, 5*time.Minute, day))
}

func (i *Injector) drawOffset(limits ...time.Duration) time.Duration {
	return DrawOne[time.Duration](i.random, -1, 1) * i.random.DrawDuration(limits...)
}

func (i *Injector) setClockOffset(target string, offset time.Duration) error {
	i.load.RecordEvent(eventClockOffset, target+" "+offset.String())
	if slices.Contains(i.load.ListClientNames(), target) {
		i.load.SetClockOffset(target, offset)
		return nil
	}
	return i.cluster.SetClockOffset(target, offset)
}
