package processors

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGenerateLoadUsesProcessorTime(t *testing.T) {
	startCPUTime := GetCPUTime()
	GenerateLoad(0.5, 200*time.Millisecond)
	require.Greater(t, GetCPUTime()-startCPUTime, time.Millisecond)
}

func TestGeneratedLoadGetsProcessorsOfItsOwn(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	ctx, cancel := context.WithCancel(t.Context())
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer cancel()
	goroutines.Go(func() { FollowLoad(ctx, func() int { return 1 }) })
	require.Eventually(t, func() bool { return runtime.GOMAXPROCS(0) == 1 }, time.Minute, time.Millisecond)
	require.Eventually(t, func() bool {
		GenerateLoad(0.001, 100*time.Millisecond) // Its processor time alone would not raise the count.
		return runtime.GOMAXPROCS(0) == 2
	}, 10*time.Second, time.Millisecond)
}
