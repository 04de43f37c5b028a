package supervisor

import (
	"errors"
	"os"
	"runtime"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kobalt-grid/regiondb/internal/cluster/lease"
)

// From linux/futex.h.
const (
	futexWait      = 0
	futexOwnerDied = 1 << 30
	futexWaiters   = 1 << 31
)

// sharedPage is mapped by a serving process and its supervisor, and never unmapped.
// Both run the same executable, so the layout needs no version.
type sharedPage struct {
	lease lease.SharedState
	// futex holds the id of a thread of the serving process. The kernel sets
	// futexOwnerDied when that thread exits, before it releases the address space.
	futex atomic.Uint32
	// head and entry are that thread's circular robust list, in its addresses.
	head  struct{ next, futexOffset, pendingEntry uintptr }
	entry struct{ next uintptr }
}

// createPage returns a page whose futex the calling process owns until it exits.
func createPage() (*os.File, *sharedPage, error) {
	const name = "regiondb-lease"
	descriptor, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC)
	if err != nil {
		return nil, nil, os.NewSyscallError("memfd_create", err)
	}
	file := os.NewFile(uintptr(descriptor), name)
	var page *sharedPage
	err = file.Truncate(int64(unsafe.Sizeof(*page)))
	if err == nil {
		page, err = mapPage(descriptor)
	}
	if err == nil {
		err = page.acquireFutex()
	}
	if err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return file, page, nil
}

func mapPage(descriptor int) (*sharedPage, error) {
	address, err := unix.MmapPtr(descriptor, 0, nil, unsafe.Sizeof(sharedPage{}), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return (*sharedPage)(address), os.NewSyscallError("mmap", err)
}

// acquireFutex gives the futex to a thread that ends only with the process.
func (p *sharedPage) acquireFutex() error {
	p.head.next, p.entry.next = uintptr(unsafe.Pointer(&p.entry)), uintptr(unsafe.Pointer(&p.head))
	p.head.futexOffset = uintptr(unsafe.Pointer(&p.futex)) - p.head.next
	result := make(chan unix.Errno)
	go func() {
		runtime.LockOSThread()
		p.futex.Store(uint32(unix.Gettid()) | futexWaiters)
		_, _, errno := unix.Syscall(unix.SYS_SET_ROBUST_LIST, uintptr(unsafe.Pointer(&p.head)), unsafe.Sizeof(p.head), 0)
		result <- errno
		select {}
	}()
	if errno := <-result; errno != 0 {
		return os.NewSyscallError("set_robust_list", errno)
	}
	return nil
}

func (p *sharedPage) waitForOwnerDeath() {
	for value := p.futex.Load(); value&futexOwnerDied == 0; value = p.futex.Load() {
		// The errors are an interruption and a changed value.
		_, _, _ = unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&p.futex)), futexWait, uintptr(value), 0, 0, 0)
	}
}
