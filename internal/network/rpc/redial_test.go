package rpc

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/memnet"
	"github.com/kobalt-grid/regiondb/internal/testing/openbug"
)

func TestCallerDialsAPeerThatAnswersNoHandshakeLessAndLess(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	synctest.Test(t, func(t *testing.T) {
		fabric := memnet.New(1)
		listener := openListener(t, fabric.GetHost("overloaded"), "overloaded:1")
		var dialCount atomic.Int64
		go func() {
			for _, err := listener.Accept(); err == nil; _, err = listener.Accept() {
				dialCount.Add(1)
			}
		}()
		client := newTestClient(t, fabric.GetHost("caller"), listener)
		countDials := func() int64 {
			for end := time.Now().Add(2 * time.Minute); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
				require.Error(t, callWithTimeout(t, client, MethodProbe))
			}
			return dialCount.Swap(0)
		}
		firstCount, laterCount := countDials(), countDials()
		require.Positive(t, firstCount)
		openbug.RequireCorrect(t, laterCount <= 4, "%d dials in the first two minutes, and %d in the next two", firstCount, laterCount)
	})
}
