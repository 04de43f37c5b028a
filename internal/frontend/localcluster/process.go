package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/shirou/gopsutil/v4/process"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
)

const pollInterval = 10 * time.Millisecond

// Usage is the resource use of all processes that a node has had.
type Usage struct {
	CPUSeconds   float64
	PeakRSSBytes uint64
}

// child is a process that this program started.
type child struct {
	pid    int
	exited chan struct{}
	// finalUsage is valid after exited is closed.
	finalUsage Usage
}

// startChild runs the executable with its output appended to logPath.
func startChild(options Options, logPath string, arguments []string) (*child, error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command := exec.Command(options.Executable, arguments...)
	command.Stdout, command.Stderr = logFile, logFile
	command.Env = slices.Concat(os.Environ(), []string{"STATE_DIRECTORY=" + filepath.Dir(logPath)}, options.Environment)
	command.SysProcAttr = newProcessAttributes(options.Detach)

	started := &child{exited: make(chan struct{})}
	startErr := make(chan error)
	go func() {
		// The parent-death signal follows the thread that started the process.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		if err := command.Start(); err != nil {
			startErr <- err
			return
		}
		started.pid = command.Process.Pid
		startErr <- nil
		_ = command.Wait() // Callers observe the exit; the log holds its cause.
		state := command.ProcessState
		started.finalUsage = Usage{
			CPUSeconds:   (state.UserTime() + state.SystemTime()).Seconds(),
			PeakRSSBytes: uint64(state.SysUsage().(*syscall.Rusage).Maxrss) * maxRSSUnitBytes,
		}
		close(started.exited)
	}()
	if err := <-startErr; err != nil {
		return nil, fmt.Errorf("start %s: %w", options.Executable, err)
	}
	return started, nil
}

func (c *child) hasExited() bool {
	select {
	case <-c.exited:
		return true
	default:
		return false
	}
}

func (c *child) getUsage() Usage {
	if !c.hasExited() {
		running := &process.Process{Pid: int32(c.pid)}
		times, timesErr := running.Times()
		peakRSSBytes, memoryErr := readPeakRSS(running)
		if timesErr == nil && memoryErr == nil {
			return Usage{CPUSeconds: times.User + times.System, PeakRSSBytes: peakRSSBytes}
		}
	}
	<-c.exited
	return c.finalUsage
}

// isRunning reports whether pid is a live process with the given argument. The
// argument tells a node from an unrelated process that reuses its pid.
func isRunning(pid int, argument string) bool {
	if pid == 0 {
		return false
	}
	arguments, err := (&process.Process{Pid: int32(pid)}).CmdlineSlice()
	return err == nil && slices.Contains(arguments, argument)
}

// stopProcess sends signal and waits until the process has exited. When ctx
// ends first, it kills the process.
func stopProcess(ctx context.Context, pid int, argument string, signal syscall.Signal) error {
	if !isRunning(pid, argument) {
		return nil
	}
	// The whole group continues, so that the processes of a paused node can exit.
	groupID, err := syscall.Getpgid(pid)
	if err == nil {
		err = syscall.Kill(pid, signal)
		_ = syscall.Kill(-groupID, syscall.SIGCONT) // The group may have ended.
	}
	if err != nil && !errors.Is(err, syscall.ESRCH) {
		return fmt.Errorf("signal process %d: %w", pid, err)
	}
	for isRunning(pid, argument) {
		if ctx.Err() != nil {
			return stopProcess(context.WithoutCancel(ctx), pid, argument, syscall.SIGKILL)
		}
		time.Sleep(pollInterval)
	}
	return nil
}

// permanentError marks an error that waitUntil does not retry.
type permanentError struct{ error }

// waitUntil polls check until it returns nil, and returns its last error when
// ctx ends.
func waitUntil(ctx context.Context, check func() error) error {
	for interval := pollInterval; ; interval = min(interval+pollInterval, 10*pollInterval) {
		err := check()
		if err == nil || errors.As(err, new(permanentError)) {
			return err
		}
		if !clock.Sleep(ctx, interval) {
			return fmt.Errorf("%w: %w", ctx.Err(), err)
		}
	}
}
