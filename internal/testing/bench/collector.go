package bench

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// heapGrowthFactor trades memory for rarer collections, which delay sends.
	heapGrowthFactor = 5
	// A generator does not collect below these sizes. A remote one has a machine of its own.
	minLocalMemoryBytes  = 512 << 20
	minRemoteMemoryBytes = 2 << 30
)

// collectOnGrowthOnly replaces GOGC by a memory limit that follows the live heap. Unless GOGC is
// off, the runtime also collects every two minutes, which delayed all requests by up to 640 ms.
func collectOnGrowthOnly(minBytes int64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(samples)
	debug.SetMemoryLimit(max(minBytes, heapGrowthFactor*int64(samples[0].Value.Uint64()+samples[1].Value.Uint64())))
	debug.SetGCPercent(-1)
	runtime.AddCleanup(new(*int), collectOnGrowthOnly, minBytes) // It runs after the next collection.
}
