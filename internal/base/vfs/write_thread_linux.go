package vfs

import (
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kobalt-grid/regiondb/internal/base/wakeup"
)

// writeThread starts the writes of one goroutine. To the scheduler, its whole life is one
// system call. Each ordinary call would wake the runtime's monitor thread, which then polls
// every 20 µs. A raw io_submit on the goroutine would stop the whole process at the next
// garbage collection if it blocked, as it does on a frozen file system despite RWF_NOWAIT.
type writeThread struct {
	// requests is a pipe: one byte starts a write, and its end stops the thread.
	requests [2]int
	finished *wakeup.Descriptor
	aio      *aioContext // or nil

	// The system calls on the two descriptors order the accesses to these fields.
	descriptor, flags uintptr
	vector            unix.Iovec
	offset            int64
	byteCount         uintptr
	errno             unix.Errno
}

func startWriteThread() (_ *writeThread, err error) {
	t := &writeThread{}
	t.finished, err = wakeup.OpenEvent(wakeup.ResetCounter)
	if err != nil {
		return nil, err
	}
	if err := unix.Pipe2(t.requests[:], unix.O_CLOEXEC); err != nil {
		t.finished.Close()
		return nil, os.NewSyscallError("pipe2", err)
	}
	t.aio = writeContexts.acquireContext()
	go func() {
		t.serveRequests()
		_ = unix.Close(t.requests[0])
	}()
	return t, nil
}

// writeAt is pwritev2.
func (t *writeThread) writeAt(descriptor uintptr, data []byte, offset int64, flags uint32) (int, unix.Errno) {
	t.descriptor, t.flags, t.offset, t.vector.Base = descriptor, uintptr(flags), offset, unsafe.SliceData(data)
	t.vector.SetLen(len(data))
	if t.aio != nil {
		t.aio.prepareRequest(aioWrite, descriptor, data, offset, flags, t.finished)
	}
	var request byte
	if _, _, errno := unix.RawSyscall(unix.SYS_WRITE, uintptr(t.requests[1]), uintptr(unsafe.Pointer(&request)), 1); errno != 0 {
		return 0, errno
	}
	t.finished.Wait()
	wasAsynchronous := t.aio != nil && t.aio.takeCompletion()
	if wasAsynchronous {
		return t.aio.getResult()
	}
	if t.errno != 0 {
		return 0, t.errno
	}
	return int(t.byteCount), 0
}

func (t *writeThread) stopThread() {
	_ = unix.Close(t.requests[1])
	t.finished.Close()
	if t.aio != nil {
		writeContexts.releaseContext(t.aio)
	}
}

// serveRequests has no processor, so it must not grow the stack, allocate or store a pointer.
//
//go:nosplit
//go:norace
func (t *writeThread) serveRequests() {
	var request byte
	increment := uint64(1)
	enterBlockingSyscall()
	for {
		byteCount, _, errno := syscall.RawSyscall6(unix.SYS_READ, uintptr(t.requests[0]), uintptr(unsafe.Pointer(&request)), 1, 0, 0, 0)
		if errno == unix.EINTR {
			continue
		}
		if byteCount != 1 {
			break
		}
		if t.aio != nil {
			_, _, errno = syscall.RawSyscall6(unix.SYS_IO_SUBMIT, t.aio.id, 1, uintptr(unsafe.Pointer(&t.aio.request)), 0, 0, 0)
			if errno == 0 {
				continue // The kernel signals the completion.
			}
		}
		t.byteCount, _, t.errno = syscall.RawSyscall6(unix.SYS_PWRITEV2,
			t.descriptor, uintptr(unsafe.Pointer(&t.vector)), 1, uintptr(t.offset), uintptr(t.offset>>32), t.flags)
		_, _, _ = syscall.RawSyscall6(unix.SYS_WRITE, t.finished.Number, uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment), 0, 0, 0)
	}
	exitSyscall()
}
