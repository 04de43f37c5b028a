package variant

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

var heapObject *[64]byte

func init() {
	if !slices.Contains(os.Args, "server") {
		return
	}
	if isSelected("single") {
		runtime.GOMAXPROCS(1)
		_ = os.Setenv("GOMAXPROCS", "1")
	}
	if HugePages {
		go collapseHeap()
	}
}

func collapseHeap() {
	heapObject = new([64]byte)
	for range time.Tick(3 * time.Second) {
		mappings, _ := os.ReadFile("/proc/self/maps")
		for line := range strings.Lines(string(mappings)) {
			var start, end uintptr
			_, _ = fmt.Sscanf(line, "%x-%x", &start, &end)
			if address := uintptr(unsafe.Pointer(heapObject)); start <= address && address < end {
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_COLLAPSE)
			}
		}
	}
}
