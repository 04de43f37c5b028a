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
	hugePageBytes    = 2 << 20
	hugePageModePath = "/sys/kernel/mm/transparent_hugepage/enabled"
	// lookaheadDivisor is the ratio of the heap to the memory that is populated beyond it.
	lookaheadDivisor  = 8
	maxLookaheadBytes = 128 << 20
	// The heap does not grow by minLeadBytes while one page is populated.
	minLeadBytes = 2 * hugePageBytes
)

// UseHugePages gives the next sizeBytes of the heap huge pages, which shorten the page walk of nearly every cache
// miss. It populates initialBytes, and until ctx ends the rest ahead of the heap's growth. A hypervisor takes milliseconds
// to supply a huge page, so no allocation may fault one in: what the heap reaches first has small pages. See journal/collections.md.
func UseHugePages(ctx context.Context, sizeBytes, initialBytes int) {
	if !canUseHugePages() {
		return
	}
	next, end := reserveHeapRange(sizeBytes)
	debug.FreeOSMemory()
	start := next - getHeapBytes()
	for initialEnd := min(next+uintptr(initialBytes), end); next < initialEnd; next += hugePageBytes {
		populateHugePage(next)
	}
	go func() {
		for interval := idleSampleInterval; next < end && clock.WaitForTick(ctx, interval); {
			for interval = idleSampleInterval; ; next += hugePageBytes {
				heapBytes := getHeapBytes()
				next = max(next, alignToHugePage(start+heapBytes+minLeadBytes))
				if next >= min(start+heapBytes+min(heapBytes/lookaheadDivisor, maxLookaheadBytes), end) {
					break
				}
				interval = sampleInterval // After a failover, the heap grows by a lookahead a second.
				populateHugePage(next)
			}
		}
	}()
}

// populateHugePage withdraws its advice, and the page stays huge. What the runtime releases of it must
// stay released, or the resident memory would exceed the limit.
func populateHugePage(address uintptr) {
	// No advice changes the content. After a failure the pages are small, or populated later.
	for _, advice := range [...]uintptr{unix.MADV_HUGEPAGE, unix.MADV_POPULATE_WRITE, unix.MADV_NOHUGEPAGE} {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, hugePageBytes, advice)
	}
}

func alignToHugePage(address uintptr) uintptr {
	return (address + hugePageBytes - 1) &^ (hugePageBytes - 1)
}

// canUseHugePages reports whether the kernel leaves the page size to the process, and does
// not charge for memory that is never touched.
func canUseHugePages() bool {
	hugePageMode, _ := os.ReadFile(hugePageModePath)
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
	return alignToHugePage(address), (address + uintptr(sizeBytes)) &^ (hugePageBytes - 1)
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
