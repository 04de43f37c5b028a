package transport

import (
	"errors"
	"os"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kobalt-grid/regiondb/internal/base/wakeup"
)

const (
	maxEventCount = 256
	// holdTimeoutMilliseconds bounds a wait that keeps its processor. A signal of the runtime ends it earlier.
	holdTimeoutMilliseconds = 5
	// After a wait that parked for longer than maxBusyGap, the next one parks at once.
	maxBusyGap = time.Millisecond
)

// eventBuffer holds the result of one poll.
type eventBuffer struct {
	count  int
	events [maxEventCount]unix.EpollEvent
}

// loopPoller is the epoll instance of an eventLoop. One goroutine at a time may wait for it.
type loopPoller struct {
	epoll int
	// resumeSignal is an eventfd in epoll.
	resumeSignal int
	// outer is an epoll instance in the runtime's poller, with epoll as its only member. Unless
	// isOuterArmed, it ignores that member, whose events would otherwise wake a thread for nothing.
	outer *wakeup.Descriptor

	// These fields belong to the waiting goroutine.
	isOuterArmed, isYielding, hasParked, isBusy bool
	buffer                                      *eventBuffer
}

func openLoopPoller() (_ *loopPoller, err error) {
	p := &loopPoller{epoll: -1, resumeSignal: -1}
	if p.outer, err = wakeup.OpenEpoll(p.tryResume); err != nil {
		return nil, err
	}
	if p.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err == nil {
		p.resumeSignal, err = unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	}
	if err == nil {
		err = errors.Join(p.addDescriptor(p.resumeSignal, 0, unix.EPOLLIN), unix.EpollCtl(int(p.outer.Number), unix.EPOLL_CTL_ADD, p.epoll, &unix.EpollEvent{}))
	}
	if err != nil {
		p.outer.Close()
		_, _ = unix.Close(p.epoll), unix.Close(p.resumeSignal) // Either may be -1.
		return nil, err
	}
	return p, nil
}

func (p *loopPoller) addDescriptor(descriptor int, tag int32, events uint32) error {
	return unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: events | unix.EPOLLET, Fd: int32(descriptor), Pad: tag})
}

// removeDescriptor precedes a close, which removes nothing while a forked child shares the socket.
func (p *loopPoller) removeDescriptor(descriptor int) {
	_ = unix.EpollCtl(p.epoll, unix.EPOLL_CTL_DEL, descriptor, nil) // fails only if addDescriptor did
}

// resumeWaiter causes an event without a connection.
func (p *loopPoller) resumeWaiter() { wakeup.IncrementCounter(uintptr(p.resumeSignal)) }

// pollEvents bypasses the scheduler, and so keeps its processor for up to timeoutMilliseconds. It
// must not be inlined: its prologue is where the runtime preempts a goroutine that it has signaled.
//
//go:noinline
func (p *loopPoller) pollEvents(buffer *eventBuffer, timeoutMilliseconds uintptr) (isInterrupted bool) {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epoll), uintptr(unsafe.Pointer(&buffer.events)), maxEventCount, timeoutMilliseconds, 0, 0)
	if errno != 0 && errno != unix.EINTR {
		panic(os.NewSyscallError("epoll_pwait", errno))
	}
	buffer.count = max(int(count), 0)
	return errno == unix.EINTR
}

// waitForEvents returns at least one event, and the time for which it was parked. With mayHoldProcessor, a
// busy poller parks only after a timeout. With isYielding, it parks only until the runtime has polled the network.
func (p *loopPoller) waitForEvents(buffer *eventBuffer, mayHoldProcessor, isYielding bool) (parkedDuration time.Duration) {
	if mayHoldProcessor && p.isBusy && !isYielding {
		for p.pollEvents(buffer, holdTimeoutMilliseconds) {
			continue
		}
		if buffer.count > 0 {
			return 0
		}
	}
	p.armOuter(true)
	p.buffer, p.isYielding, p.hasParked = buffer, isYielding, false
	startTime := getLoopTime()
	if p.outer.Wait(); p.hasParked {
		parkedDuration = getLoopTime() - startTime
	}
	if p.isBusy = mayHoldProcessor && parkedDuration <= maxBusyGap; p.isBusy {
		p.armOuter(false)
		// This thread may be the one that polled for the runtime. A yield wakes another, which then does.
		runtime.Gosched()
	}
	return parkedDuration
}

func (p *loopPoller) armOuter(isArmed bool) {
	if isArmed == p.isOuterArmed {
		return
	}
	var event unix.EpollEvent
	if p.isOuterArmed = isArmed; isArmed {
		event.Events = unix.EPOLLIN
	}
	_, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_CTL, p.outer.Number, unix.EPOLL_CTL_MOD, uintptr(p.epoll), uintptr(unsafe.Pointer(&event)), 0, 0)
	if errno != 0 { // A modification allocates nothing.
		panic(os.NewSyscallError("epoll_ctl", errno))
	}
}

// tryResume is evaluated before the waiting goroutine parks, and after each event of outer.
func (p *loopPoller) tryResume(uintptr) bool {
	if p.isYielding {
		p.isYielding = false
		p.resumeWaiter()
	} else if p.pollEvents(p.buffer, 0); p.buffer.count > 0 {
		return true
	}
	p.hasParked = true
	return false
}
