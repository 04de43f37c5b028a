package processors

import (
	"bytes"
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
)

const (
	hugePageBytes = 2 << 20
	// lookaheadDivisor is the ratio of the heap to the memory that is populated beyond it.
	lookaheadDivisor  = 8
	maxLookaheadBytes = 32 << 20
)

// UseHugePages gives the next sizeBytes of the heap huge pages, which shorten the page walk
// of nearly every cache miss. Until ctx ends it populates them ahead of the heap's growth,
// because a hypervisor takes milliseconds to supply one. See journal/dense-request-cost.md.
func UseHugePages(ctx context.Context, sizeBytes int) {
	if !canUseHugePages() {
		return
	}
	next, end := reserveHeapRange(sizeBytes)
	debug.FreeOSMemory()
	start := next - getHeapBytes()
	advisePages(next, end-next, unix.MADV_HUGEPAGE)
	go func() {
		for interval := idleSampleInterval; next < end && clock.WaitForTick(ctx, interval); {
			heapBytes := getHeapBytes()
			interval = idleSampleInterval
			for ; next < min(start+heapBytes+min(heapBytes/lookaheadDivisor, maxLookaheadBytes), end); next += hugePageBytes {
				interval = sampleInterval // After a failover, the heap grows by several lookaheads a second.
				advisePages(next, hugePageBytes, unix.MADV_POPULATE_WRITE)
				// The page stays huge. But what the runtime releases of it must stay released,
				// or the resident memory would exceed the limit.
				advisePages(next, hugePageBytes, unix.MADV_NOHUGEPAGE)
			}
		}
	}()
}

// canUseHugePages reports whether the kernel leaves the page size to the process, and does
// not charge for memory that is never touched.
func canUseHugePages() bool {
	hugePageMode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	overcommitMode, _ := os.ReadFile("/proc/sys/vm/overcommit_memory")
	return bytes.Contains(hugePageMode, []byte("[madvise]")) && !bytes.HasPrefix(overcommitMode, []byte("2"))
}

// reserveHeapRange returns the aligned addresses of a heap object that is garbage and was never
// touched. The runtime unmaps no heap, and allocates at the lowest free address.
func reserveHeapRange(sizeBytes int) (start, end uintptr) {
	var object strings.Builder // make would clear all of it if any part had been used before.
	object.Grow(sizeBytes)
	object.WriteByte(0)
	address := uintptr(unsafe.Pointer(unsafe.StringData(object.String())))
	return (address + hugePageBytes - 1) &^ (hugePageBytes - 1), (address + uintptr(sizeBytes)) &^ (hugePageBytes - 1)
}

// advisePages changes no content. After a failure the pages are small, or populated later.
func advisePages(address, sizeBytes, advice uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, sizeBytes, advice)
}

// getHeapBytes returns the part of the heap that is not released to the kernel.
func getHeapBytes() (totalBytes uintptr) {
	samples := []metrics.Sample{
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"},
	}
	metrics.Read(samples)
	for _, class := range samples {
		totalBytes += uintptr(class.Value.Uint64())
	}
	return totalBytes
}
