package transport

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/processors"
)

// countBacklogWorkers returns the workers of a loop with an endless backlog, and whether they have time slices.
func countBacklogWorkers() (workerCount int, hasTimeSlices bool) {
	l := &eventLoop{workerCount: 1}
	for l.mayAddWorker() {
		l.workerCount++
	}
	return l.workerCount, l.needsTimeSlices()
}

func TestBacklogDuringACollectionLeavesAProcessorInsteadOfTimeSlices(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	defer processors.IsCollecting.Store(false)
	for processorCount := 1; processorCount <= 32; processorCount++ {
		runtime.GOMAXPROCS(processorCount)
		processors.IsCollecting.Store(false)
		workerCount, hasTimeSlices := countBacklogWorkers()
		require.Equal(t, processorCount, workerCount)
		require.True(t, hasTimeSlices)

		processors.IsCollecting.Store(true)
		workerCount, hasTimeSlices = countBacklogWorkers()
		require.Equal(t, processorCount < minHoldProcessorCount, hasTimeSlices, "processorCount=%d", processorCount)
		if markerCount := (processorCount + 3) / 4; !hasTimeSlices {
			require.Equal(t, processorCount-markerCount-1, workerCount, "processorCount=%d", processorCount)
		}
	}
}
