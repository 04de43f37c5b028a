package bytesutil

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/invariants"
)

func TestAcquiredBufferLiesWithinTheReleasedOne(t *testing.T) {
	for _, capacityBytes := range []int{0, 1, 4095, 4096, 4097, 8191, 1 << 20, 1<<maxPooledShift + 1} {
		memory := make([]byte, 2*capacityBytes+1)
		ReleaseBuffer(memory[:0:capacityBytes])
		for _, requestedBytes := range []int{capacityBytes, capacityBytes / 2} {
			acquired := AcquireBuffer(requestedBytes)
			require.Empty(t, acquired)
			require.GreaterOrEqual(t, cap(acquired), requestedBytes)
			copy(acquired[:cap(acquired)], bytes.Repeat([]byte{1}, cap(acquired)))
		}
		require.NotContains(t, string(memory[capacityBytes:]), "\x01", "capacityBytes=%d", capacityBytes)
	}
}

func TestGrowPooledKeepsTheContentAndInvalidatesTheReplacedBuffer(t *testing.T) {
	replaced := append(AcquireBuffer(1), "content"...)
	require.Same(t, &replaced[0], &GrowPooled(replaced, cap(replaced)-len(replaced))[0])
	grown := GrowPooled(replaced, cap(replaced))
	require.Equal(t, "content", string(grown))
	require.GreaterOrEqual(t, cap(grown)-len(grown), cap(replaced))
	require.Equal(t, invariants.Enabled, string(replaced) != "content")
}
