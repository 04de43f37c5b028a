package generator

import (
	"context"
	"os/exec"
	"runtime"
	"sync"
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
	reserved, _, release, err := ReserveCPUs(1)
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

func TestChildOfPinnedGoroutineMayUseTheReservedCPUs(t *testing.T) {
	listChildCPUs := func() string {
		line, err := exec.Command("grep", "Cpus_allowed_list", "/proc/self/status").Output()
		require.NoError(t, err)
		return string(line)
	}
	if runtime.NumCPU() < 2 {
		t.Skip("needs two CPUs")
	}
	original := listChildCPUs()
	_, all, release, err := ReserveCPUs(1)
	require.NoError(t, err)
	defer release()
	require.NotEqual(t, original, listChildCPUs())
	unpin, err := PinGoroutine(all...)
	require.NoError(t, err)
	defer unpin()
	require.Equal(t, original, listChildCPUs())
}

func TestSingleThreadedGeneratorLeavesItsCPUForABurst(t *testing.T) {
	if runtime.NumCPU() < 2 {
		t.Skip("needs two CPUs")
	}
	reserved, all, release, err := ReserveCPUs(1)
	require.NoError(t, err)
	release()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	d := dispatcher{Generator: &Generator{config: Config{ReservedCPUs: reserved}}}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var adjuster sync.WaitGroup
	adjuster.Go(func() { d.adjustThreads(ctx) })
	for _, expectedCount := range []int{1, len(all), 1} {
		d.isBursting.Store(expectedCount > 1)
		require.Eventually(t, func() bool { return getAffinity(t).Count() == expectedCount }, time.Minute, time.Millisecond)
	}
	cancel()
	adjuster.Wait()
	require.Equal(t, len(all), getAffinity(t).Count())
}
