package generator

import (
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// preciseTimer sleeps with microsecond precision. The runtime's timers round up to a
// millisecond in an idle process, which would send requests in bursts. A
// timerfd wakes the network poller on time and, unlike nanosleep, blocks no
// thread (journal/load-generator.md).
type preciseTimer struct {
	file *os.File
	conn syscall.RawConn
	// armOnce is t.arm, bound once to avoid an allocation per sleep.
	armOnce  func(descriptor uintptr) bool
	deadline time.Time
	err      error
}

func newPreciseTimer() (timer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create timerfd: %w", err)
	}
	t := &preciseTimer{file: os.NewFile(uintptr(descriptor), "timerfd")}
	t.armOnce = t.arm
	t.conn, err = t.file.SyscallConn()
	return t, err
}

// arm reports whether the deadline has passed, and otherwise sets the timer.
// Setting it clears earlier expirations, so the descriptor is never read.
func (t *preciseTimer) arm(descriptor uintptr) bool {
	remaining := time.Until(t.deadline)
	if remaining <= 0 {
		return true
	}
	t.err = unix.TimerfdSettime(int(descriptor), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(remaining))}, nil)
	return t.err != nil
}

func (t *preciseTimer) sleepUntil(deadline time.Time) error {
	t.deadline = deadline
	if err := t.conn.Read(t.armOnce); err != nil {
		return err
	}
	return t.err
}

func (t *preciseTimer) close() { t.file.Close() }
