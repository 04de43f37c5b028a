package transport

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

const keepAliveIdle = 10 * time.Second

// TCP is the plaintext network of the operating system.
type TCP struct {
	// Resolver is nil for the default one.
	Resolver *net.Resolver
}

// Listen implements Network.
func (TCP) Listen(address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: keepAliveIdle}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	return tcpListener{listener}, nil
}

type tcpListener struct{ net.Listener }

func (l tcpListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return newTCPConn(conn.(*net.TCPConn))
}

// tcpConn makes its non-blocking system calls itself. The path through RawConn has four more
// objects, which a mostly idle connection finds in no cache.
type tcpConn struct {
	*net.TCPConn
	raw syscall.RawConn
	// descriptor is valid until isClosed is set, and during WatchReadable, which keeps it open.
	descriptor uintptr

	mutex    sync.Mutex
	isClosed bool
}

func newTCPConn(conn *net.TCPConn) (_ net.Conn, err error) {
	c := &tcpConn{TCPConn: conn}
	if c.raw, err = conn.SyscallConn(); err == nil {
		err = c.raw.Control(func(descriptor uintptr) { c.descriptor = descriptor })
	}
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	limitRetransmission(c.descriptor)
	return c, nil
}

// Close implements net.Conn.
func (c *tcpConn) Close() error {
	c.mutex.Lock()
	c.isClosed = true
	c.mutex.Unlock()
	return c.TCPConn.Close()
}

// WatchReadable implements NonBlockingReader. It stays inside one RawConn.Read,
// because each call of that discards a readiness event that is pending.
func (c *tcpConn) WatchReadable(onReadable func() error) (err error) {
	watchErr := c.raw.Read(func(uintptr) bool {
		err = onReadable()
		return err != nil
	})
	return cmp.Or(err, watchErr)
}

// TryRead implements NonBlockingReader.
func (c *tcpConn) TryRead(buffer []byte) (int, error) {
	for {
		switch byteCount, errno := readSocket(c.descriptor, buffer); {
		case errno == 0 && byteCount == 0:
			return 0, io.EOF
		case errno == 0:
			return byteCount, nil
		case errno == syscall.EAGAIN:
			return 0, nil
		case errno != syscall.EINTR:
			return 0, os.NewSyscallError("read", errno)
		}
	}
}

// TryWrite implements NonBlockingWriter.
func (c *tcpConn) TryWrite(data []byte) (byteCount int, done bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isClosed {
		byteCount = writeSocket(c.descriptor, data) // The following Write reports a failure.
	}
	return byteCount, byteCount == len(data)
}
