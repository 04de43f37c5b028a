package bench

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/processors"
)

const (
	// heapGrowthFactor trades memory for rarer collections, which delay sends.
	heapGrowthFactor = 5
	// A generator does not collect below these sizes, or a quarter of the memory. A remote one has a machine of its own.
	minLocalMemoryBytes  = 256 << 20
	minRemoteMemoryBytes = 2 << 30
	// populatedBytes exceeds what a generator's clients allocate in a cold start.
	populatedBytes     = 192 << 20
	heapSampleInterval = time.Second
)

// prepareHeap spares a generator the costs that its clients would not have as separate processes:
// they would share no TLB, and each would have its own page faults. See journal/client-cost.md.
func prepareHeap(ctx context.Context, isRemote bool) {
	minBytes := int64(minLocalMemoryBytes)
	if isRemote {
		minBytes = minRemoteMemoryBytes
	}
	if availableBytes, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)(); err == nil {
		minBytes = min(minBytes, int64(availableBytes/4))
	}
	processors.UseHugePages(ctx, 2*int(minBytes), int(min(minBytes, minLocalMemoryBytes)))
	collectOnGrowthOnly(minBytes)
	if isRemote {
		go collectAheadOfLimit(ctx)
	}
	// A hypervisor is slow to supply small pages too. The trial reuses this garbage.
	garbage := make([]byte, min(populatedBytes, minBytes))
	for index := 0; index < len(garbage); index += os.Getpagesize() {
		garbage[index] = 1
	}
}

// collectAheadOfLimit starts each collection while the heap can still grow. One that the runtime starts at
// the memory limit makes every request assist it, for 200 to 400 ms. See journal/returning-servers.md.
func collectAheadOfLimit(ctx context.Context) {
	for clock.Sleep(ctx, heapSampleInterval) {
		if processors.IsCollectionDue() {
			runtime.GC()
		}
	}
}

// collectOnGrowthOnly replaces GOGC by a memory limit that follows the live heap. Unless GOGC is
// off, the runtime also collects every two minutes, which delayed all requests by up to 640 ms.
func collectOnGrowthOnly(minBytes int64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(samples)
	debug.SetMemoryLimit(max(minBytes, heapGrowthFactor*int64(samples[0].Value.Uint64()+samples[1].Value.Uint64())))
	debug.SetGCPercent(-1)
	runtime.AddCleanup(new(*int), collectOnGrowthOnly, minBytes) // It runs after the next collection.
}
