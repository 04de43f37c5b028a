package prefetch

import (
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestSpanCoversEveryLineAndSurvivesItsMemory(t *testing.T) {
	memory, err := unix.Mmap(-1, 0, os.Getpagesize(), unix.PROT_READ, unix.MAP_ANON|unix.MAP_PRIVATE)
	require.NoError(t, err)
	whole, part := GetSliceSpan(memory), GetSliceSpan(memory[lineBytes+60:][:5])
	require.Equal(t, Span{whole.start + lineBytes, whole.start + 2*lineBytes + 1}, part)
	require.Equal(t, Span{whole.start, whole.start + 3}, GetObjectSpan(&memory[2]))
	require.Equal(t, part, GetFieldSpan(&memory[lineBytes+60], &memory[lineBytes+64]))
	require.Zero(t, GetObjectSpan[int](nil))
	require.Zero(t, GetSliceSpan(memory[3:3]))
	require.NoError(t, unix.Munmap(memory))
	require.NotPanics(t, whole.Load)
}

func TestListSkipsEmptySpansAndEndsAtItsLength(t *testing.T) {
	var list [2]atomic.Uintptr
	SetList(list[:], []Span{{}, {lineBytes, 2*lineBytes + 1}, {4096, 1 << 20}, {8192, 8193}})
	require.Equal(t, []uintptr{lineBytes + 2, 4096 + 63}, []uintptr{list[0].Load(), list[1].Load()})
	require.NotPanics(t, func() { LoadList(list[:]) })
	SetList(list[:], []Span{{8192, 8193}})
	require.Equal(t, []uintptr{8192 + 1, 0}, []uintptr{list[0].Load(), list[1].Load()})
}
