package clock_test

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
)

func TestFileOffsetFollowsTheFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "offset")
	synctest.Test(t, func(t *testing.T) {
		fileClock := clock.NewFileOffset(path)
		require.Equal(t, clock.System{}.GetMicroseconds(), fileClock.GetMicroseconds())
		for _, text := range []string{"-90s\n", ""} {
			require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
			time.Sleep(time.Second)
			require.Equal(t, time.Now().Add(-90*time.Second).UnixMicro(), fileClock.GetMicroseconds())
		}
	})
}

func TestTicksOfDifferentCallersCoincide(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.True(t, clock.WaitForTick(t.Context(), time.Second))
		start := time.Now()
		time.Sleep(130 * time.Millisecond)
		require.True(t, clock.WaitForTick(t.Context(), 50*time.Millisecond))
		require.Equal(t, 150*time.Millisecond, time.Since(start))
		require.True(t, clock.WaitForTick(t.Context(), 50*time.Millisecond))
		require.Equal(t, 200*time.Millisecond, time.Since(start))
	})
}
