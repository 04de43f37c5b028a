package vfs

import (
	"syscall"
	"unsafe"
)

// The runtime keeps both functions linkable; see go.dev/issue/67401.

//go:linkname enterBlockingSyscall runtime.entersyscallblock
func enterBlockingSyscall()

//go:linkname exitSyscall runtime.exitsyscall
func exitSyscall()

// readDescriptor is pread that releases its processor at once. An ordinary
// system call keeps the processor until the runtime's monitor thread takes it.
//
//go:nosplit
//go:norace
func readDescriptor(descriptor uintptr, buffer []byte, offset int64) (int, syscall.Errno) {
	address := unsafe.Pointer(unsafe.SliceData(buffer))
	enterBlockingSyscall()
	byteCount, _, errno := syscall.RawSyscall6(syscall.SYS_PREAD64, descriptor, uintptr(address), uintptr(len(buffer)), uintptr(offset), 0, 0)
	exitSyscall()
	return int(byteCount), errno
}

// syncDescriptor is fdatasync that releases its processor at once.
//
//go:nosplit
//go:norace
func syncDescriptor(descriptor uintptr) syscall.Errno {
	enterBlockingSyscall()
	_, _, errno := syscall.RawSyscall6(syscall.SYS_FDATASYNC, descriptor, 0, 0, 0, 0, 0)
	exitSyscall()
	return errno
}
