package clock

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestVirtualTicksDoNotDependOnTheProcessStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval = 997 * time.Second
		WaitForTick(t.Context(), interval)
		require.Zero(t, time.Now().UnixNano()%int64(interval))
	})
}
