package processors

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGenerateLoadUsesProcessorTime(t *testing.T) {
	startCPUTime := GetCPUTime()
	GenerateLoad(0.5, 200*time.Millisecond)
	require.Greater(t, GetCPUTime()-startCPUTime, time.Millisecond)
}
