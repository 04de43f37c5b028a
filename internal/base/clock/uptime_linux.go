package clock

import (
	"time"

	"golang.org/x/sys/unix"
)

// measureSuspendedTime returns a lower bound of the time suspended since boot.
func measureSuspendedTime() time.Duration {
	var bootTime, monotonicTime unix.Timespec
	// Every kernel that Go supports has both clocks, so the calls cannot fail.
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &bootTime)
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &monotonicTime)
	return time.Duration(bootTime.Nano() - monotonicTime.Nano())
}
