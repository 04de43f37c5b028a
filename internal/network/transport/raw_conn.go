package transport

import (
	"cmp"
	"net"
	"syscall"
)

// UseRawSyscalls returns conn with reads and writes that bypass the scheduler's accounting of system calls.
// That accounting wakes the runtime's monitor thread for each request of a mostly idle process; see
// journal/postgres-port.md. Other connections than those of TCP are returned unchanged.
func UseRawSyscalls(conn net.Conn) net.Conn {
	if tcp, isTCP := conn.(*net.TCPConn); isTCP {
		if raw, err := tcp.SyscallConn(); err == nil {
			return &rawConn{conn, raw}
		}
	}
	return conn
}

type rawConn struct {
	net.Conn
	raw syscall.RawConn
}

// Read implements net.Conn.
func (c *rawConn) Read(buffer []byte) (byteCount int, err error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	waitErr := c.raw.Read(func(descriptor uintptr) bool {
		byteCount, err = tryReadSocket(descriptor, buffer)
		return byteCount > 0 || err != nil
	})
	return byteCount, cmp.Or(waitErr, err)
}

// Write implements net.Conn. It leaves a full send buffer and errors to the ordinary write.
func (c *rawConn) Write(data []byte) (byteCount int, _ error) {
	_ = c.raw.Write(func(descriptor uintptr) bool {
		byteCount, _ = writeSocket(descriptor, data)
		return true
	})
	if byteCount == len(data) {
		return byteCount, nil
	}
	restBytes, err := c.Conn.Write(data[byteCount:])
	return byteCount + restBytes, err
}
