package processors

import (
	"runtime"

	"golang.org/x/sys/unix"
)

func countAllowedProcessors() int {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil { // The machine has more processors than the set holds.
		return runtime.NumCPU()
	}
	return allowed.Count()
}
