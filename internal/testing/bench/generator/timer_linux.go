package generator

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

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

	// yieldFile is an eventfd. A write to it wakes its reader through the poller.
	yieldFile  *os.File
	yieldConn  syscall.RawConn
	signalOnce func(descriptor uintptr) bool
	isSignaled bool // guarded by the read lock of yieldConn
}

func newPreciseTimer() (timer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create timerfd: %w", err)
	}
	t := &preciseTimer{file: os.NewFile(uintptr(descriptor), "timerfd")}
	descriptor, err = unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("create eventfd: %w", err), t.file.Close())
	}
	t.yieldFile = os.NewFile(uintptr(descriptor), "eventfd")
	t.armOnce, t.signalOnce = t.armTimer, t.signalPoller
	t.conn, err = t.file.SyscallConn()
	if err == nil {
		t.yieldConn, err = t.yieldFile.SyscallConn()
	}
	return t, err
}

// armTimer reports whether the deadline has passed, and otherwise sets the timer.
// Setting it clears earlier expirations, so the descriptor is never read.
func (t *preciseTimer) armTimer(descriptor uintptr) bool {
	remaining := time.Until(t.deadline)
	if remaining <= 0 {
		return true
	}
	// A raw call does not wake the scheduler's monitor thread.
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(remaining))}
	if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0); errno != 0 {
		t.err = os.NewSyscallError("timerfd_settime", errno)
	}
	return t.err != nil
}

func (t *preciseTimer) sleepUntil(deadline time.Time) error {
	t.deadline = deadline
	if err := t.conn.Read(t.armOnce); err != nil {
		return err
	}
	return t.err
}

// yieldThread goes through the network poller. After runtime.Gosched, a busy
// thread would resume the caller without polling.
func (t *preciseTimer) yieldThread() {
	_ = t.yieldConn.Read(t.signalOnce) // fails only after close
}

// signalPoller writes on its first call, and reports completion on its second.
func (t *preciseTimer) signalPoller(descriptor uintptr) bool {
	t.isSignaled = !t.isSignaled
	if !t.isSignaled {
		return true
	}
	increment := uint64(1)
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, descriptor, uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment)) // cannot block or fail
	return false
}

func (t *preciseTimer) close() {
	t.file.Close()
	t.yieldFile.Close()
}

// yieldCPU lets the kernel run the other threads that are queued on this CPU.
func yieldCPU() {
	_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // cannot fail
}
