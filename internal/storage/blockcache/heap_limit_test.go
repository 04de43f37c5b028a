package blockcache_test

import (
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/storage/blockcache"
)

func TestNoBlockIsAdmittedBeyondTheMemoryLimitOfTheRuntime(t *testing.T) {
	blocks := blockcache.New(8 << 20)
	admitsAfterACheck := func() (isAdmitted bool) {
		for range 100 {
			isAdmitted = blocks.AdmitBlock(newKey(1), blockcache.High)
		}
		return isAdmitted
	}
	previousLimit := debug.SetMemoryLimit(1 << 20)
	isAdmitted := admitsAfterACheck()
	debug.SetMemoryLimit(previousLimit)
	require.False(t, isAdmitted)
	require.True(t, admitsAfterACheck())
}
