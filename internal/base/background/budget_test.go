package background

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
)

const grantBytes = 256 << 10

// machine is a budget whose probes are slow whenever its rate exceeds capacity.
type machine struct {
	*Budget
	t                  *testing.T
	capacity           atomic.Uint64
	diskReadDuration   atomic.Int64
	isReadingSuspended atomic.Bool
}

func runMachine(t *testing.T, capacity uint64, test func(*machine)) {
	synctest.Test(t, func(t *testing.T) {
		m := &machine{Budget: NewBudget(0), t: t}
		m.capacity.Store(capacity)
		go m.Run(t.Context(), func(context.Context) (time.Duration, time.Duration) {
			if rate, _ := m.GetCounters(); rate > m.capacity.Load() {
				return 5 * time.Millisecond, 0
			}
			return 0, 0
		})
		go func() {
			for clock.Sleep(t.Context(), 10*time.Millisecond) {
				if !m.isReadingSuspended.Load() {
					m.RecordRead()
					m.RecordDiskRead(time.Duration(m.diskReadDuration.Load()))
				}
			}
		}()
		time.Sleep(time.Second)
		test(m)
	})
}

// measureRates has each class demand without limit, and returns their rates after five seconds.
func (m *machine) measureRates(classes ...Class) []float64 {
	const warmup, duration = 5 * time.Second, 4 * time.Second
	ctx, cancel := context.WithTimeout(m.t.Context(), warmup+duration)
	defer cancel()
	rates, startTime := make([]float64, len(classes)), time.Now()
	var jobs sync.WaitGroup
	for index, class := range classes {
		jobs.Go(func() {
			for m.AcquireBytes(ctx, class, grantBytes) == nil {
				if time.Since(startTime) > warmup {
					rates[index] += grantBytes / duration.Seconds()
				}
			}
		})
	}
	jobs.Wait()
	return rates
}

func TestRateFollowsTheCapacityThatReadsLeave(t *testing.T) {
	runMachine(t, 0, func(m *machine) {
		for _, capacity := range []uint64{300 << 20, 50 << 20, MaxBytesPerSecond} {
			m.capacity.Store(capacity)
			rates := m.measureRates(ClassRepair, ClassBulk)
			require.LessOrEqual(t, rates[0]+rates[1], 1.01*float64(capacity))
			require.Greater(t, rates[0]+rates[1], 0.7*float64(capacity))
			require.InEpsilon(t, 4, rates[0]/rates[1], 0.1)
		}
		m.diskReadDuration.Store(int64(5 * time.Millisecond))
		require.InEpsilon(t, FloorBytesPerSecond, m.measureRates(ClassRepair)[0], 0.05)
	})
}

func TestNoisyMachineRepairsAtTheFloorAndLastCopiesFirst(t *testing.T) {
	runMachine(t, 0, func(m *machine) {
		require.InEpsilon(t, FloorBytesPerSecond, m.measureRates(ClassRepair)[0], 0.05)
		rates := m.measureRates(ClassLastCopy, ClassRepair, ClassFlush, ClassMove, ClassBulk, ClassCompaction, ClassScrub)
		require.Greater(t, rates[0], 0.8*lastCopyFloorFactor*FloorBytesPerSecond)
		var sum float64
		for _, rate := range rates {
			require.Positive(t, rate)
			sum += rate
		}
		require.InEpsilon(t, lastCopyFloorFactor*FloorBytesPerSecond, sum, 0.05)
	})
}

func TestRepairKeepsItsMinimumRateBesideOtherClasses(t *testing.T) {
	runMachine(t, 0, func(m *machine) {
		const minRate = 100 << 20
		m.SetMinRepairRate(minRate)
		rates := m.measureRates(ClassRepair, ClassFlush, ClassBulk)
		require.InEpsilon(t, minRate, rates[0], 0.05)
		require.Less(t, rates[1]+rates[2], float64(FloorBytesPerSecond))
	})
}

func TestUnhurriedWorkIsFastOnlyWithoutReads(t *testing.T) {
	runMachine(t, MaxBytesPerSecond, func(m *machine) {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
		for processorCount, expectedRate := range map[int]int{1: 8 << 20, 4: 8 << 20, 6: 12 << 20} {
			runtime.GOMAXPROCS(processorCount)
			require.InEpsilon(t, expectedRate, m.measureRates(ClassCompaction)[0], 0.05, "processorCount=%d", processorCount)
		}
		m.isReadingSuspended.Store(true)
		require.InEpsilon(t, MaxBytesPerSecond, m.measureRates(ClassCompaction)[0], 0.05)
	})
}
