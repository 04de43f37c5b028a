package vfs

import (
	"sync"
	"unsafe"

	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"

	"github.com/kobalt-grid/regiondb/internal/base/wakeup"
)

type aioOpcode uint16

const (
	aioRead  aioOpcode = 0 // IOCB_CMD_PREAD
	aioWrite aioOpcode = 1 // IOCB_CMD_PWRITE

	aioFlagEvent = 1 // IOCB_FLAG_RESFD
	// maxAIOContexts bounds the concurrent operations of one pool.
	maxAIOContexts = 128
)

// aioRequest is struct iocb on a little-endian machine.
type aioRequest struct {
	_               uint64
	_               uint32
	transferFlags   uint32
	opcode          aioOpcode
	_               int16
	descriptor      uint32
	address, length uint64
	offset          int64
	_               uint64
	flags           uint32
	eventDescriptor uint32
}

// aioCompletion is struct io_event.
type aioCompletion struct {
	_      [2]uint64
	result int64 // a byte count, or a negated errno
	_      int64
}

// aioContext runs one Linux AIO operation at a time. With an eventfd of its own,
// the poller resumes the waiting goroutine directly.
type aioContext struct {
	id         uintptr
	event      *wakeup.Descriptor
	request    *aioRequest
	buffer     []byte // keeps the memory of request on the heap
	completion aioCompletion
}

// aioPool never destroys a context, because that takes tens of milliseconds.
type aioPool struct {
	mutex sync.Mutex
	idle  []*aioContext
	// setupCount includes failures, so a kernel without AIO is not asked for long.
	setupCount int
}

// With two pools, reads cannot take every context.
var readContexts, writeContexts aioPool

// acquireContext returns nil if no context is available.
func (p *aioPool) acquireContext() *aioContext {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if lastIndex := len(p.idle) - 1; lastIndex >= 0 {
		acquired := p.idle[lastIndex]
		p.idle = p.idle[:lastIndex]
		return acquired
	}
	if p.setupCount == maxAIOContexts || cpu.IsBigEndian {
		return nil
	}
	p.setupCount++
	return createAIOContext()
}

func (p *aioPool) releaseContext(released *aioContext) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	released.buffer = nil
	p.idle = append(p.idle, released)
}

func createAIOContext() *aioContext {
	c := &aioContext{request: &aioRequest{}}
	event, err := wakeup.OpenEvent(func(uintptr) bool { return c.takeCompletion() })
	if err != nil {
		return nil
	}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&c.id)), 0); errno != 0 {
		event.Close()
		return nil
	}
	c.event = event
	return c
}

func (c *aioContext) takeCompletion() bool {
	var timeout unix.Timespec
	count, _, _ := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, c.id, 0, 1, uintptr(unsafe.Pointer(&c.completion)), uintptr(unsafe.Pointer(&timeout)), 0)
	return count == 1
}

func (c *aioContext) prepareRequest(opcode aioOpcode, descriptor uintptr, buffer []byte, offset int64, flags uint32, event *wakeup.Descriptor) {
	c.buffer = buffer
	*c.request = aioRequest{
		opcode: opcode, descriptor: uint32(descriptor), offset: offset, transferFlags: flags,
		address: uint64(uintptr(unsafe.Pointer(unsafe.SliceData(buffer)))), length: uint64(len(buffer)),
		flags: aioFlagEvent, eventDescriptor: uint32(event.Number),
	}
}

func (c *aioContext) getResult() (int, unix.Errno) {
	if c.completion.result < 0 {
		return 0, unix.Errno(-c.completion.result)
	}
	return int(c.completion.result), 0
}

// readAsynchronously reads an O_DIRECT file, and blocks only the calling goroutine.
// EAGAIN means that the caller must repeat the read with a blocking system call: the
// kernel or the file system lacks support, or would have had to wait.
func readAsynchronously(descriptor uintptr, buffer []byte, offset int64) (int, unix.Errno) {
	c := readContexts.acquireContext()
	if c == nil {
		return 0, unix.EAGAIN
	}
	defer readContexts.releaseContext(c)
	// A raw system call keeps its processor, so it must not wait for a lock or a full queue.
	c.prepareRequest(aioRead, descriptor, buffer, offset, unix.RWF_NOWAIT, c.event)
	if _, _, errno := unix.RawSyscall(unix.SYS_IO_SUBMIT, c.id, 1, uintptr(unsafe.Pointer(&c.request))); errno != 0 {
		return 0, unix.EAGAIN
	}
	c.event.Wait()
	return c.getResult()
}
