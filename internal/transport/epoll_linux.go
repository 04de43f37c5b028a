package transport

import (
	"cmp"
	"io"
	"net"
	"os"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// EpollTCP is an experiment: accepted connections leave the runtime's poller
// and are read by a few event loops. It supports only what the echo benchmark needs.
type EpollTCP struct {
	TCP
	// Mode is how an idle loop waits: "nested" in the runtime's poller,
	// "syscall" in a blocking system call, or "raw" without releasing its processor.
	Mode string
	// LoopCount is a decimal number; empty selects GOMAXPROCS.
	LoopCount string
}

type eventLoop struct {
	descriptor int
	conns      [1 << 15]atomic.Pointer[epollConn]
}

type epollListener struct {
	net.Listener
	loops []*eventLoop
	next  int
}

// Listen implements Network.
func (n EpollTCP) Listen(address string) (net.Listener, error) {
	listener, err := n.TCP.Listen(address)
	if err != nil {
		return nil, err
	}
	l := &epollListener{Listener: listener}
	loopCount, _ := strconv.Atoi(n.LoopCount)
	loopCount = cmp.Or(loopCount, runtime.GOMAXPROCS(0))
	if n.Mode == "raw" {
		runtime.GOMAXPROCS(loopCount + 1)
	}
	for range loopCount {
		descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
		if err != nil {
			return nil, err
		}
		loop := &eventLoop{descriptor: descriptor}
		l.loops = append(l.loops, loop)
		go loop.run(n.Mode)
	}
	return l, nil
}

func (l *eventLoop) run(mode string) {
	events := make([]unix.EpollEvent, 128)
	poll := func(call func(_, _, _, _, _, _, _ uintptr) (_, _ uintptr, _ syscall.Errno), timeoutMilliseconds int) int {
		count, _, errno := call(unix.SYS_EPOLL_PWAIT, uintptr(l.descriptor), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), uintptr(timeoutMilliseconds), 0, 0)
		if errno != 0 {
			return 0
		}
		for _, event := range events[:count] {
			c := l.conns[event.Fd].Load()
			if err := c.onReadable(); err != nil {
				_ = unix.EpollCtl(l.descriptor, unix.EPOLL_CTL_DEL, c.descriptor, nil)
				c.done <- err
			}
		}
		return int(count)
	}
	for mode == "raw" {
		poll(syscall.RawSyscall6, 5)
	}
	for mode == "syscall" {
		if poll(syscall.RawSyscall6, 0) == 0 {
			poll(syscall.Syscall6, -1)
		}
	}
	_ = unix.SetNonblock(l.descriptor, true)
	raw, _ := os.NewFile(uintptr(l.descriptor), "epoll").SyscallConn()
	_ = raw.Read(func(uintptr) bool {
		for poll(syscall.RawSyscall6, 0) > 0 {
			continue
		}
		return false
	})
}

func (l *epollListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.next++
	return &epollConn{tcpConn: conn.(*tcpConn), loop: l.loops[l.next%len(l.loops)], done: make(chan error, 1)}, nil
}

type epollConn struct {
	*tcpConn
	loop       *eventLoop
	descriptor int
	onReadable func() error
	done       chan error
	closeOnce  sync.Once
}

func (c *epollConn) WatchReadable(onReadable func() error) (err error) {
	_ = c.raw.Control(func(descriptor uintptr) { c.descriptor, err = unix.Dup(int(descriptor)) })
	if err != nil {
		return err
	}
	defer unix.Close(c.descriptor)
	c.closeOnce.Do(func() { _ = c.TCPConn.Close() })
	c.onReadable = onReadable
	c.loop.conns[c.descriptor].Store(c)
	if err := unix.EpollCtl(c.loop.descriptor, unix.EPOLL_CTL_ADD, c.descriptor, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(c.descriptor)}); err != nil {
		return err
	}
	return <-c.done
}

func (c *epollConn) TryRead(buffer []byte) (int, error) {
	byteCount, errno := readSocket(uintptr(c.descriptor), buffer)
	switch {
	case errno == unix.EAGAIN:
		return 0, nil
	case errno != 0 || byteCount == 0:
		return 0, io.EOF
	}
	return byteCount, nil
}

func (c *epollConn) TryWrite(data []byte) (int, bool) {
	byteCount := writeSocket(uintptr(c.descriptor), data)
	return byteCount, byteCount == len(data)
}
