package load

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/testing/verify/checker"
	"github.com/kobalt-grid/regiondb/internal/testing/verify/history"
)

func TestFeedMayDeleteNoUnknownRowExceptUnusedKey(t *testing.T) {
	var feed changeModel
	require.NoError(t, feed.applyChange(&client.Change{Kind: client.ChangeDelete, Key: []byte(UnusedKey)}))
	require.ErrorContains(t, feed.applyChange(&client.Change{Kind: client.ChangeDelete, Key: []byte("other")}), "unknown row")
}

func TestUnexpectedRegionActionErrorIsViolation(t *testing.T) {
	for err, isViolation := range map[error]bool{
		context.DeadlineExceeded: true,
		client.ErrUnavailable:    true,
		client.ErrOverloaded:     true,
		client.ErrOutcomeUnknown: false,
		client.ErrInvalid:        true,
		errors.New("internal"):   true,
		errors.Join(client.ErrOutcomeUnknown, client.ErrCorrupt):              true,
		fmt.Errorf("%w: has no next region to merge with", client.ErrInvalid): false,
	} {
		running := Load{recorder: &recorder{}, regionActionCtx: t.Context()}
		running.runRegionAction("merge", "row", func(context.Context) error { return err })
		violations := checker.CheckHistory(&running.recorder.history, checker.Options{}).Violations
		require.Equal(t, isViolation, len(violations) > 0, "err=%v, violations=%v", err, violations)
	}
}

// countViolationsUnderMaskedFault checks what record adds to a history in simulated time.
func countViolationsUnderMaskedFault(t *testing.T, record func(context.Context, *recorder)) int {
	var calls recorder
	synctest.Test(t, func(t *testing.T) {
		calls.history.StartTime = time.Now()
		record(t.Context(), &calls)
	})
	options := checker.Options{MaxUnavailable: 30 * time.Second, Faults: []history.FaultPeriod{{End: time.Hour, IsMasked: true}}, ExemptsUnmaskedFaults: true}
	return len(checker.CheckHistory(&calls.history, options).Violations)
}

func TestRegionActionThatHangsAtTheEndOfARunIsViolation(t *testing.T) {
	for duration, expectedCount := range map[time.Duration]int{29 * time.Second: 0, time.Hour: 1} {
		require.Equal(t, expectedCount, countViolationsUnderMaskedFault(t, func(ctx context.Context, calls *recorder) {
			running := Load{recorder: calls}
			running.regionActionCtx, running.cancelRegionActions = context.WithCancel(ctx)
			running.StartRegionAction("merge", "row", func(ctx context.Context) error {
				clock.Sleep(ctx, duration)
				return ctx.Err()
			})
			finishCtx, cancel := context.WithTimeout(ctx, 30*time.Second)
			defer cancel()
			running.awaitRegionActions(finishCtx)
		}), "duration=%v", duration)
	}
}

// overloadedStore refuses each get after delay.
type overloadedStore struct {
	Store
	delay time.Duration
}

func (s overloadedStore) GetRows(context.Context, []string) ([]history.Row, error) {
	time.Sleep(s.delay)
	return nil, client.ErrOverloaded
}

func TestOverloadErrorBeforeTheDeadlineIsViolation(t *testing.T) {
	for delay, expectedCount := range map[time.Duration]int{time.Millisecond: 1, 2 * time.Second: 0} {
		require.Equal(t, expectedCount, countViolationsUnderMaskedFault(t, func(ctx context.Context, calls *recorder) {
			ctx, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			_ = session{calls, overloadedStore{delay: delay}, "worker"}.readRows(ctx, "row") // The history holds the error.
		}), "delay=%v", delay)
	}
}

func TestShedCallMayFailBeforeItsDeadline(t *testing.T) {
	shed := fmt.Errorf("mutate row: %w", errors.Join(rpc.ErrShed, client.ErrOverloaded))
	require.Equal(t, history.OutcomeUnavailable, classifyError(checkDeadlineError(t.Context(), shed)))
	require.Equal(t, history.RefusalOverloaded, classifyRefusal(shed, time.Millisecond), "the checker must still require a fault")
}

func TestOnlyAnExpiredShortTimeoutIsNoRefusal(t *testing.T) {
	expired := errors.Join(client.ErrOverloaded, fmt.Errorf("%w; last attempt: %s", context.DeadlineExceeded, rpc.ErrShed.Error()))
	require.Empty(t, classifyRefusal(expired, 13*time.Millisecond))
	require.Equal(t, history.RefusalOverloaded, classifyRefusal(expired, operationTimeout))
	require.Equal(t, history.RefusalOverloaded, classifyRefusal(errors.Join(context.DeadlineExceeded, client.ErrOverloaded), 13*time.Millisecond))
}
