package pingconn

import (
	"cmp"
	"io"
	"net"
	"syscall"
	"unsafe"
)

// rawSocket reads and writes a TCP connection without telling the scheduler. These
// system calls cannot block, and an ordinary one wakes the runtime's monitor thread.
type rawSocket struct {
	net.Conn
	descriptor    syscall.RawConn
	reads, writes transfer
	// onRead is nil, or follows each read of some bytes.
	onRead func(hasWaited bool)
}

// transfer holds the arguments and results of a system call, so that none allocates a closure.
type transfer struct {
	buffer       []byte
	byteCount    uintptr
	errno        syscall.Errno
	attemptCount int
	run          func(descriptor uintptr) (isDone bool)
}

func (t *transfer) bindCall(trap uintptr, mayWait bool) {
	t.run = func(descriptor uintptr) bool {
		t.attemptCount++
		t.byteCount, _, t.errno = syscall.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(t.buffer))), uintptr(len(t.buffer)))
		return t.errno != syscall.EAGAIN || !mayWait
	}
}

// wrapSocket returns another kind of connection as it is.
func wrapSocket(conn net.Conn) net.Conn {
	socket, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return conn
	}
	s := &rawSocket{Conn: conn}
	s.descriptor, _ = socket.SyscallConn() // It fails only for a nil socket.
	s.reads.bindCall(syscall.SYS_READ, true)
	s.writes.bindCall(syscall.SYS_WRITE, false)
	return s
}

// Read implements net.Conn.
func (s *rawSocket) Read(buffer []byte) (int, error) {
	s.reads.buffer, s.reads.attemptCount = buffer, 0
	if err := s.descriptor.Read(s.reads.run); err != nil || s.reads.errno != 0 {
		return 0, cmp.Or[error](err, s.reads.errno)
	}
	if s.reads.byteCount == 0 && len(buffer) > 0 {
		return 0, io.EOF
	}
	if s.onRead != nil {
		s.onRead(s.reads.attemptCount > 1)
	}
	return int(s.reads.byteCount), nil
}

// Write implements net.Conn. An ordinary write sends what the socket does not accept at once, and reports any error.
func (s *rawSocket) Write(data []byte) (int, error) {
	s.writes.buffer = data
	if err := s.descriptor.Write(s.writes.run); err != nil || s.writes.errno != 0 {
		return s.Conn.Write(data)
	}
	sentBytes := int(s.writes.byteCount)
	if sentBytes == len(data) {
		return sentBytes, nil
	}
	byteCount, err := s.Conn.Write(data[sentBytes:])
	return sentBytes + byteCount, err
}
