package transport

import (
	"cmp"
	"crypto/tls"
	"net"
	"syscall"
	"time"
)

// UseRawSyscalls returns conn with reads and writes that bypass the scheduler's accounting of system calls.
// That accounting wakes the runtime's monitor thread for each request of a mostly idle process; see
// journal/postgres-port.md. Other connections than those of TCP are returned unchanged.
func UseRawSyscalls(conn net.Conn) net.Conn {
	if tcp, isTCP := conn.(*net.TCPConn); isTCP {
		if raw, err := tcp.SyscallConn(); err == nil {
			return &rawConn{Conn: conn, raw: raw}
		}
	}
	return conn
}

// AdoptAcceptedConn is UseRawSyscalls that also serves TLS, unless config is nil. A TCP connection fails if its peer
// accepts no sent data for unacknowledgedTimeout, and the result is then a NonBlockingWriter that calls onRead after each read of its socket.
func AdoptAcceptedConn(conn net.Conn, unacknowledgedTimeout time.Duration, config *tls.Config, onRead func(hasWaited bool)) net.Conn {
	conn = UseRawSyscalls(conn)
	if socket, isTCP := conn.(*rawConn); isTCP {
		socket.onRead = onRead
		_ = socket.raw.Control(func(descriptor uintptr) { limitRetransmission(descriptor, unacknowledgedTimeout) }) // The next read reports a closed connection.
	}
	if config == nil {
		return conn
	}
	return newTLSConn(conn, config, tls.Server, nil)
}

type rawConn struct {
	net.Conn
	raw    syscall.RawConn
	onRead func(hasWaited bool) // or nil
}

// Read implements net.Conn.
func (c *rawConn) Read(buffer []byte) (byteCount int, err error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	attemptCount := 0
	waitErr := c.raw.Read(func(descriptor uintptr) bool {
		attemptCount++
		byteCount, err = tryReadSocket(descriptor, buffer)
		return byteCount > 0 || err != nil
	})
	if c.onRead != nil {
		c.onRead(attemptCount > 1)
	}
	return byteCount, cmp.Or(waitErr, err)
}

// TryWrite implements NonBlockingWriter.
func (c *rawConn) TryWrite(data []byte) (byteCount int, done bool) {
	_ = c.raw.Write(func(descriptor uintptr) bool {
		byteCount, _ = writeSocket(descriptor, data)
		return true
	})
	return byteCount, byteCount == len(data)
}

// Write implements net.Conn. It leaves a full send buffer and errors to the ordinary write.
func (c *rawConn) Write(data []byte) (int, error) {
	byteCount, isDone := c.TryWrite(data)
	if isDone {
		return byteCount, nil
	}
	restBytes, err := c.Conn.Write(data[byteCount:])
	return byteCount + restBytes, err
}
