package grpcserver

import (
	"cmp"
	"io"
	"net"
	"syscall"
	"unsafe"
)

// rawSocket reads and writes a plaintext TCP connection without telling the scheduler. These
// system calls cannot block, and an ordinary one wakes the runtime's monitor thread.
type rawSocket struct {
	descriptor    syscall.RawConn
	reads, writes transfer
}

// transfer holds the arguments and results of a system call, so that none allocates a closure.
type transfer struct {
	buffer    []byte
	byteCount uintptr
	errno     syscall.Errno
	run       func(descriptor uintptr) (isDone bool)
}

func (t *transfer) bindCall(trap uintptr, mayWait bool) {
	t.run = func(descriptor uintptr) bool {
		t.byteCount, _, t.errno = syscall.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(t.buffer))), uintptr(len(t.buffer)))
		return t.errno != syscall.EAGAIN || !mayWait
	}
}

// newRawSocket returns nil for another kind of connection.
func newRawSocket(conn net.Conn) *rawSocket {
	socket, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return nil
	}
	s := &rawSocket{}
	s.descriptor, _ = socket.SyscallConn() // It fails only for a nil socket.
	s.reads.bindCall(syscall.SYS_READ, true)
	s.writes.bindCall(syscall.SYS_WRITE, false)
	return s
}

// Read implements io.Reader.
func (s *rawSocket) Read(buffer []byte) (int, error) {
	s.reads.buffer = buffer
	if err := s.descriptor.Read(s.reads.run); err != nil || s.reads.errno != 0 {
		return 0, cmp.Or[error](err, s.reads.errno)
	}
	if s.reads.byteCount == 0 {
		return 0, io.EOF
	}
	return int(s.reads.byteCount), nil
}

// tryWrite returns the number of bytes that the socket accepted at once, which is zero if s
// is nil. The write of the rest reports any error.
func (s *rawSocket) tryWrite(data []byte) int {
	if s == nil {
		return 0
	}
	s.writes.buffer = data
	if err := s.descriptor.Write(s.writes.run); err != nil || s.writes.errno != 0 {
		return 0
	}
	return int(s.writes.byteCount)
}
