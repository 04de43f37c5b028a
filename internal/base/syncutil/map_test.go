package syncutil_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
)

func TestExpiringMapKeepsEachEntryForItsLastLifetime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var entries syncutil.ExpiringMap[string, int]
		entries.Set("short", 1, time.Second)
		entries.Set("renewed", 2, time.Second)
		time.Sleep(time.Second - time.Nanosecond)
		entries.Set("renewed", 3, time.Second)
		require.Equal(t, 1, entries.Get("short"))
		time.Sleep(time.Nanosecond)
		require.Zero(t, entries.Get("short"))
		require.Equal(t, 3, entries.Get("renewed"))
		require.Zero(t, entries.Get("absent"))
	})
}
