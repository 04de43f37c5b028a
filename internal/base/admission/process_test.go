package admission

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRefusalNamesTheSmallestSufficientBudget(t *testing.T) {
	checkSize := func(memoryMiB int64) error {
		return (&Process{MemoryBytes: memoryMiB << 20}).CheckSize("the request", 16e6)
	}
	require.EqualError(t, checkSize(128), "the request has at least 16000000 bytes, which is too large for the memory budget of 128 MiB: "+
		"use at most 8388608 bytes, or raise --memory-mib to 186 or more")
	require.ErrorIs(t, checkSize(185), ErrTooLarge)
	require.NoError(t, checkSize(186))
}

func TestProcessSumsTheOverdraftsOfItsBudgets(t *testing.T) {
	const classBytes = 1 << 20
	process, notificationCount := new(Process), 0
	process.WatchOverdrafts(func() { notificationCount++ })
	first, second := process.NewBudget(6*classBytes).Work.NewReservation(), process.NewBudget(6*classBytes).Requests.NewReservation()
	require.True(t, first.TryResize(classBytes))
	require.Zero(t, notificationCount)
	require.True(t, first.TryResize(classBytes+1) && second.TryResize(classBytes+2))
	require.EqualValues(t, 3, process.GetOverdrawnBytes())
	first.Release()
	second.Release()
	require.Zero(t, process.GetOverdrawnBytes())
	require.Equal(t, 2, notificationCount)
}
