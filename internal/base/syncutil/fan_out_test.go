package syncutil_test

import (
	"cmp"
	"context"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
)

func TestCallEachKeepsTheOrderAndTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		results, errs := syncutil.CallEach([]int{2, 1, 2}, 2, func(seconds int) (int, error) {
			time.Sleep(time.Duration(seconds) * time.Second)
			if seconds == 1 {
				return 0, io.EOF
			}
			return 10 * seconds, nil
		})
		require.Equal(t, []int{20, 0, 20}, results)
		require.Equal(t, []error{nil, io.EOF, nil}, errs)
		require.Equal(t, 3*time.Second, time.Since(startTime))
	})
}

func TestRunEachCancelsTheOtherCallsAtTheFirstError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		err := syncutil.RunEach(t.Context(), slices.All([]error{nil, io.EOF}), syncutil.Unlimited, func(ctx context.Context, _ int, err error) error {
			if err == nil {
				<-ctx.Done()
			}
			return cmp.Or(err, ctx.Err())
		})
		require.ErrorIs(t, err, io.EOF)
	})
}
