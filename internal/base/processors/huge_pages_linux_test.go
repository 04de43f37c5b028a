package processors

import (
	"os"
	"runtime"
	"runtime/debug"
	"testing"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestHeapDoesNotGrowBeyondTheReservedRange(t *testing.T) {
	const rangeBytes, objectBytes = 1 << 30, 64 << 20
	_, end := reserveHeapRange(rangeBytes)
	debug.FreeOSMemory()
	object := make([]byte, objectBytes)
	require.Less(t, uint64(uintptr(unsafe.Pointer(&object[objectBytes-1]))), uint64(end))
}

func TestHugePagesArePopulatedOnlyNearTheHeap(t *testing.T) {
	if !canUseHugePages() {
		t.Skip("the kernel does not leave the page size to the process")
	}
	const rangeBytes, objectBytes = 1 << 30, 64 << 20
	UseHugePages(t.Context(), rangeBytes)
	process, err := procfs.NewProc(os.Getpid())
	require.NoError(t, err)
	getResidentBytes := func() int {
		status, _ := process.Stat()
		return status.ResidentMemory()
	}
	object, initialBytes := make([]byte, objectBytes), getResidentBytes()
	require.Eventually(t, func() bool { return getResidentBytes() >= initialBytes+objectBytes/lookaheadDivisor/2 }, time.Minute, 10*time.Millisecond)
	require.Less(t, getResidentBytes(), initialBytes+objectBytes+maxLookaheadBytes)
	runtime.KeepAlive(object)
}
