package generator

import (
	"fmt"
	"os/exec"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func getAffinity(t *testing.T) *unix.CPUSet {
	var cpus unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &cpus))
	return &cpus
}

func TestDispatcherUsesItsReservedCPUUntilItIsContended(t *testing.T) {
	if runtime.NumCPU() < 2 {
		t.Skip("needs two CPUs")
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	original := getAffinity(t)
	reserved, release, err := ReserveCPUs(1)
	require.NoError(t, err)
	require.False(t, getAffinity(t).IsSet(reserved[0]))

	pinned, err := newTimer(Config{IsBusyWaiting: true, ReservedCPUs: reserved})
	require.NoError(t, err)
	require.True(t, getAffinity(t).IsSet(reserved[0]))
	require.Equal(t, 1, getAffinity(t).Count())
	now := time.Now()
	for range 10 {
		pinned.(*busyTimer).recordPreemption(now, maxPreemptedTime/10)
	}
	require.Equal(t, original.Count()-1, getAffinity(t).Count())
	release()
	require.Equal(t, original, getAffinity(t))
}

func TestProcessOfPinnedGoroutineRunsOnTheReservedCPUs(t *testing.T) {
	if runtime.NumCPU() < 2 {
		t.Skip("needs two CPUs")
	}
	reserved, release, err := ReserveCPUs(1)
	require.NoError(t, err)
	defer release()
	unpin, err := PinGoroutine(reserved...)
	require.NoError(t, err)
	defer unpin()
	status, err := exec.Command("cat", "/proc/self/status").Output()
	require.NoError(t, err)
	require.Contains(t, string(status), fmt.Sprintf("Cpus_allowed_list:\t%d\n", reserved[0]))
}
