package supervisor

import (
	"errors"
	"fmt"
	"math"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	memoryHolderName         = "regiondb-memory\x00"
	memoryHolderRestartDelay = 250 * time.Millisecond
)

type systemCall struct{ number, first, second, third uintptr }

// cloneProcess returns the pid of a child that shares the address space, or a negated
// errno. The child has no stack and runs no Go code, so the calling thread must block
// all signals. It makes the calls in order, and exits with the errno of the first
// that fails. The last call must be exit.
func cloneProcess(calls *systemCall) int

// maintainMemoryHolder replaces each memory holder that is killed. It returns only
// if none can run.
func maintainMemoryHolder() error {
	runtime.LockOSThread() // The thread ends with the goroutine, and so does its signal mask.
	if err := unix.PthreadSigmask(unix.SIG_SETMASK, &unix.Sigset_t{Val: [16]uint64{math.MaxUint64}}, nil); err != nil {
		return err
	}
	for {
		if err := runMemoryHolder(); err != nil {
			return fmt.Errorf("run the memory holder: %w", err)
		}
		time.Sleep(memoryHolderRestartDelay)
	}
}

// runMemoryHolder returns nil when the holder has been killed.
func runMemoryHolder() error {
	var pipe [2]int
	if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC); err != nil {
		return err
	}
	defer unix.Close(pipe[0])
	defer unix.Close(pipe[1])
	calls := []systemCall{
		{unix.SYS_DUP2, uintptr(pipe[0]), 0, 0},
		{unix.SYS_CLOSE_RANGE, 1, math.MaxUint32, 0},
		{unix.SYS_PRCTL, unix.PR_SET_NAME, uintptr(unsafe.Pointer(unsafe.StringData(memoryHolderName))), 0},
		// A stopped holder would keep the memory for ever.
		{unix.SYS_PRCTL, unix.PR_SET_PDEATHSIG, uintptr(unix.SIGCONT), 0},
		// The pipe closes with the sockets, after every thread has released the address space.
		{unix.SYS_READ, 0, 0, 1},
		{unix.SYS_EXIT, 0, 0, 0},
	}
	defer runtime.KeepAlive(calls)
	pid := cloneProcess(&calls[0])
	if pid < 0 {
		return unix.Errno(-pid)
	}
	for {
		var status unix.WaitStatus
		switch _, err := unix.Wait4(pid, &status, 0, nil); {
		case errors.Is(err, unix.EINTR):
		case err == nil && status.Exited():
			return unix.Errno(status.ExitStatus())
		default:
			return err
		}
	}
}
