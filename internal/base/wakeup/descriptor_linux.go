package wakeup

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The system calls of this file cannot block. They bypass the scheduler, which
// would wake its monitor thread.

// Descriptor is a non-blocking descriptor in the network poller.
type Descriptor struct {
	// Number is valid until Close.
	Number  uintptr
	file    *os.File
	raw     syscall.RawConn
	isReady func(number uintptr) bool

	mutex    sync.Mutex // excludes Close while another goroutine than the waiter uses Number
	isClosed bool
}

// OpenEvent returns an eventfd whose Wait evaluates isReady. The poller is
// edge-triggered, so isReady need not reset the counter.
func OpenEvent(isReady func(number uintptr) bool) (*Descriptor, error) {
	number, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	return registerDescriptor(uintptr(number), "eventfd", isReady)
}

// OpenEpoll returns an epoll instance whose Wait evaluates isReady.
func OpenEpoll(isReady func(number uintptr) bool) (*Descriptor, error) {
	number, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	_ = unix.SetNonblock(number, true) // Otherwise registerDescriptor fails.
	return registerDescriptor(uintptr(number), "epoll", isReady)
}

func registerDescriptor(number uintptr, name string, isReady func(uintptr) bool) (*Descriptor, error) {
	file := os.NewFile(number, name)
	raw, err := file.SyscallConn()
	if err == nil {
		err = file.SetReadDeadline(time.Time{}) // fails unless the poller accepted the descriptor
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Descriptor{Number: number, file: file, raw: raw, isReady: isReady}, nil
}

// Wait calls isReady at once and after each event, until it reports true.
func (d *Descriptor) Wait() {
	if err := d.raw.Read(d.isReady); err != nil {
		panic(err) // Close has overlapped or preceded Wait
	}
}

// ResetCounter reports whether the counter of an eventfd or timerfd was above zero.
func ResetCounter(number uintptr) bool {
	var counter uint64
	_, _, errno := unix.RawSyscall(unix.SYS_READ, number, uintptr(unsafe.Pointer(&counter)), unsafe.Sizeof(counter))
	return errno == 0
}

// IncrementCounter causes an event of an eventfd.
func IncrementCounter(number uintptr) {
	increment := uint64(1)
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, number, uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
}

// Close must not overlap Wait.
func (d *Descriptor) Close() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isClosed = true
	_ = d.file.Close() // holds no data
}

type eventSignal struct {
	*Descriptor
	isSent atomic.Bool
}

func openSignal() (_ Signal, err error) {
	s := &eventSignal{}
	s.Descriptor, err = OpenEvent(func(uintptr) bool { return s.isSent.Swap(false) })
	return s, err
}

func (s *eventSignal) Send() {
	wasSent := s.isSent.Swap(true)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !wasSent && !s.isClosed {
		IncrementCounter(s.Number)
	}
}

type descriptorTimer struct{ *Descriptor }

func openTimer() (Timer, error) {
	number, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	descriptor, err := registerDescriptor(uintptr(number), "timerfd", ResetCounter)
	return descriptorTimer{descriptor}, err
}

func (t descriptorTimer) Reset(delay time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(max(delay.Nanoseconds(), 1))} // zero would stop the timer
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isClosed {
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, t.Number, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	}
}
