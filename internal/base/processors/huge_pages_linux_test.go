package processors

import (
	"bytes"
	"os"
	"runtime"
	"runtime/debug"
	"testing"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

const rangeBytes, objectBytes = 1 << 30, 64 << 20

func getResidentBytes() int {
	process, _ := procfs.NewProc(os.Getpid())
	status, _ := process.Stat()
	return status.ResidentMemory()
}

func TestReservedRangeIsUntouchedAndReused(t *testing.T) {
	// The second range then includes memory that was used, and is not released yet.
	reserveHeapRange(2 * rangeBytes)
	debug.FreeOSMemory()
	runtime.KeepAlive(bytes.Repeat([]byte{1}, objectBytes))
	runtime.GC()
	initialBytes := getResidentBytes()
	_, end := reserveHeapRange(rangeBytes)
	require.Less(t, getResidentBytes(), initialBytes+rangeBytes/2)

	debug.FreeOSMemory()
	object := make([]byte, objectBytes)
	require.Less(t, uint64(uintptr(unsafe.Pointer(&object[objectBytes-1]))), uint64(end))
}

func TestHugePagesArePopulatedOnlyNearTheHeap(t *testing.T) {
	if !canUseHugePages() {
		t.Skip("the kernel does not leave the page size to the process")
	}
	UseHugePages(t.Context(), rangeBytes, 0)
	initialBytes := getResidentBytes()
	object := make([]byte, 2*objectBytes)
	require.Eventually(t, func() bool { return getResidentBytes() > initialBytes+objectBytes/lookaheadDivisor }, time.Minute, 10*time.Millisecond)
	require.Less(t, getResidentBytes(), initialBytes+objectBytes)

	// A fault outside the page that is being populated gets a small page.
	initialBytes = getResidentBytes()
	for offset := 0; offset < len(object); offset += hugePageBytes {
		object[offset] = 1
	}
	require.Less(t, getResidentBytes(), initialBytes+objectBytes)
}
