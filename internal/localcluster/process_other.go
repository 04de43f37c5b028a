//go:build !linux

package localcluster

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/shirou/gopsutil/v4/process"
)

const maxRSSUnitBytes = 1

func newProcessAttributes(detach bool) *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setsid: detach}
}

// readPeakRSS returns the current resident size: the peak is not exposed here.
func readPeakRSS(running *process.Process) (uint64, error) {
	memory, err := running.MemoryInfo()
	if err != nil {
		return 0, err
	}
	return memory.RSS, nil
}

func setFileWritesRefused(int, bool) error {
	return fmt.Errorf("disk faults need Linux: %w", errors.ErrUnsupported)
}
