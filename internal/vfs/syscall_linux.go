package vfs

import (
	"syscall"
	_ "unsafe" // for go:linkname
)

// The runtime keeps both functions linkable; see go.dev/issue/67401.

//go:linkname enterBlockingSyscall runtime.entersyscallblock
func enterBlockingSyscall()

//go:linkname exitSyscall runtime.exitsyscall
func exitSyscall()

// syncDescriptor is fdatasync that releases its processor at once. An ordinary
// system call keeps the processor until the runtime's monitor thread takes it,
// and that thread then polls every 20 µs; see journal/log-group-commit.md.
//
//go:nosplit
//go:norace
func syncDescriptor(descriptor uintptr) syscall.Errno {
	enterBlockingSyscall()
	_, _, errno := syscall.RawSyscall(syscall.SYS_FDATASYNC, descriptor, 0, 0)
	exitSyscall()
	return errno
}
