package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSmallBudgetPermitsFewerConnectionsWithTLS(t *testing.T) {
	require.Equal(t, 8192, memoryBudget(128<<20).newServerBudget(false).MaxConnectionCount)
	for memoryMiB, expectedCount := range map[memoryBudget]int{128: 4096, 192: 8192, 512: 16384} {
		require.Equal(t, expectedCount, (memoryMiB << 20).newServerBudget(true).MaxConnectionCount)
	}
}
