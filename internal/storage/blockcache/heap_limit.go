package blockcache

import (
	"runtime/metrics"
	"sync/atomic"
)

const (
	// The runtime exceeds its memory limit by under 1/heapToleranceDivisor while its collections keep up.
	heapToleranceDivisor = 32
	// heapCheckInterval is the number of admissions between two reads of the runtime's memory.
	heapCheckInterval = 64
)

// heapWatch tells whether the Go runtime is beyond its memory limit. Only a collection frees an evicted
// segment, so a cache that then went on admitting blocks would raise the excess by hundreds of MB a second.
type heapWatch struct {
	callCount  atomic.Uint64
	isExceeded atomic.Bool
}

func (w *heapWatch) exceedsLimit() bool {
	if w.callCount.Add(1)%heapCheckInterval == 0 {
		samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/gc/gomemlimit:bytes"}}
		metrics.Read(samples)
		limitBytes := samples[2].Value.Uint64()
		w.isExceeded.Store(samples[0].Value.Uint64()-samples[1].Value.Uint64() > limitBytes+limitBytes/heapToleranceDivisor)
	}
	return w.isExceeded.Load()
}
