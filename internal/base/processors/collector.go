package processors

import (
	"runtime"
	"runtime/metrics"
)

const (
	// The runtime starts a collection after at least 70% of the growth from the live heap to its goal.
	earlyGrowthPercent = 65
	// It starts that early only if the heap would grow by the rest during the collection. maxUnusedBytes
	// is far above that growth, and a large heap is collected a third less often.
	maxUnusedBytes = 256 << 20
	// A heap with less room than minHeadroomBytes is collected too often for samples to follow.
	minHeadroomBytes = 32 << 20
	// A quarter of the processors mark without serving requests.
	minCollectionCount = 8
)

// ReserveHeadroom lets even a small heap be collected ahead of the runtime, until release is called. A short burst
// of allocations then starts no collection. The reserved memory is never touched, but as much more garbage is resident.
func ReserveHeadroom() (release func()) {
	ballast := make([]byte, minHeadroomBytes)
	return func() { runtime.KeepAlive(ballast) }
}

// IsCollectionDue reports whether to call CollectGarbage ahead of the runtime, which would take a
// share of the processors that the load needs, and have requests assist it. See journal/dense-servers.md.
func IsCollectionDue() bool {
	samples := [...]metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	metrics.Read(samples[:])
	return isCollectionDue(samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64())
}

// CollectGarbage runs a collection on up to maxCount processors. The caller restores GOMAXPROCS.
func CollectGarbage(maxCount int) {
	runtime.GOMAXPROCS(min(max(runtime.GOMAXPROCS(0), minCollectionCount), maxCount))
	runtime.GC()
}

func isCollectionDue(liveBytes, heapBytes, goalBytes uint64) bool {
	return goalBytes >= liveBytes+minHeadroomBytes && heapBytes >= liveBytes+(goalBytes-liveBytes)/100*earlyGrowthPercent &&
		heapBytes+maxUnusedBytes >= goalBytes
}
