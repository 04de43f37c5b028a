package generator

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

// ReserveCPUs keeps this process and its future children off count of its
// CPUs until release is called, and returns those CPUs and all of them.
func ReserveCPUs(count int) (reserved, all []int, release func(), err error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, nil, nil, fmt.Errorf("get CPU affinity: %w", err)
	}
	for cpu := 0; len(all) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			all = append(all, cpu)
		}
	}
	cpus := all[:len(all)-1] // The last CPU often takes the interrupts of a disk with one queue.
	reserved, remaining := cpus[max(len(cpus)-count, 0):], allowed
	for _, cpu := range reserved {
		remaining.Clear(cpu)
	}
	return reserved, all, func() { _ = setProcessAffinity(&allowed) }, setProcessAffinity(&remaining)
}

func setProcessAffinity(cpus *unix.CPUSet) error {
	threads, err := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		threadID, _ := strconv.Atoi(thread.Name())
		if err := unix.SchedSetaffinity(threadID, cpus); err != nil && !errors.Is(err, unix.ESRCH) {
			return fmt.Errorf("set CPU affinity of thread %d: %w", threadID, err)
		}
	}
	return err
}

// processAffinity moves all threads of the process to one CPU and back. A failure costs only time.
type processAffinity struct {
	isPinned bool
	previous unix.CPUSet
}

func (a *processAffinity) pinProcess(cpu int) {
	if !a.isPinned && unix.SchedGetaffinity(0, &a.previous) == nil {
		var pinned unix.CPUSet
		pinned.Set(cpu)
		a.isPinned, _ = true, setProcessAffinity(&pinned)
	}
}

func (a *processAffinity) unpinProcess() {
	if a.isPinned {
		a.isPinned, _ = false, setProcessAffinity(&a.previous)
	}
}

// PinGoroutine runs the caller on cpus until it calls unpin. A process that it starts meanwhile stays on them.
func PinGoroutine(cpus ...int) (unpin func(), err error) {
	var previous, pinned unix.CPUSet
	for _, cpu := range cpus {
		pinned.Set(cpu)
	}
	runtime.LockOSThread()
	if err := errors.Join(unix.SchedGetaffinity(0, &previous), unix.SchedSetaffinity(0, &pinned)); err != nil {
		runtime.UnlockOSThread()
		return nil, fmt.Errorf("pin a thread to CPUs %v: %w", cpus, err)
	}
	return func() {
		_ = unix.SchedSetaffinity(0, &previous) // a failure costs only time
		runtime.UnlockOSThread()
	}, nil
}
