package processors

import (
	"runtime"
	"runtime/metrics"
)

const (
	// The runtime starts a collection after at least 70% of the growth from the live heap to its goal.
	earlyGrowthPercent = 65
	// A heap with less room than minHeadroomBytes is collected too often for samples to follow.
	minHeadroomBytes = 32 << 20
	// A quarter of the processors mark without serving requests.
	minCollectionCount = 8
)

// CollectIfDue runs the next garbage collection ahead of the runtime, on up to maxCount
// processors. The runtime would take a share of those that the load needs, and have requests
// assist it. See journal/dense-servers.md.
func CollectIfDue(maxCount int) {
	samples := [...]metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	metrics.Read(samples[:])
	if isCollectionDue(samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()) {
		runtime.GOMAXPROCS(min(max(runtime.GOMAXPROCS(0), minCollectionCount), maxCount))
		runtime.GC()
	}
}

func isCollectionDue(liveBytes, heapBytes, goalBytes uint64) bool {
	return goalBytes >= liveBytes+minHeadroomBytes && heapBytes >= liveBytes+(goalBytes-liveBytes)/100*earlyGrowthPercent
}
