package load

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/testing/fault"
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

// overloadedStore refuses each get with err after delay.
type overloadedStore struct {
	Store
	delay time.Duration
	err   error
}

func (s overloadedStore) GetRows(context.Context, []string) ([]history.Row, error) {
	time.Sleep(s.delay)
	return nil, s.err
}

func TestOverloadErrorBeforeTheDeadlineNeedsAWaitInASheddingQueue(t *testing.T) {
	shed := errors.Join(rpc.ErrShed, client.ErrOverloaded)
	for _, testCase := range []struct {
		err            error
		delay, timeout time.Duration
		expectedCount  int
	}{
		{client.ErrOverloaded, time.Millisecond, time.Second, 1},
		{client.ErrOverloaded, time.Second - 1, time.Second, 1},
		{client.ErrOverloaded, 2 * time.Second, time.Second, 0},
		{shed, time.Second/4 - 1, time.Second, 1},
		{shed, time.Second / 4, time.Second, 0},
		{shed, sheddingWait - 1, operationTimeout, 1},
		{shed, sheddingWait, operationTimeout, 0},
	} {
		require.Equal(t, testCase.expectedCount, countViolationsUnderMaskedFault(t, func(ctx context.Context, calls *recorder) {
			ctx, cancel := context.WithTimeout(ctx, testCase.timeout)
			defer cancel()
			_ = session{calls, overloadedStore{delay: testCase.delay, err: testCase.err}, "worker"}.readRows(ctx, "row") // The history holds the error.
		}), "%+v", testCase)
	}
	require.Equal(t, history.RefusalOverloaded, classifyRefusal(shed, time.Millisecond), "the checker must still require a fault")
}

func TestOnlyAnExpiredShortTimeoutIsNoRefusal(t *testing.T) {
	expired := errors.Join(client.ErrOverloaded, context.DeadlineExceeded, rpc.ErrShed)
	require.Empty(t, classifyRefusal(expired, 13*time.Millisecond))
	require.Equal(t, history.RefusalOverloaded, classifyRefusal(expired, operationTimeout))
	require.Equal(t, history.RefusalOverloaded, classifyRefusal(errors.Join(context.DeadlineExceeded, client.ErrOverloaded), 13*time.Millisecond))
}

func TestFeedMayLackOnlyARepeatedGatewayWriteThatChangesNothing(t *testing.T) {
	write := history.Operation{Kind: history.KindMutate, Call: time.Minute, Key: "row", Mutation: history.Mutation{Action: history.ActionDeleteRegister}}
	equal, other := write, write
	equal.Call, other.Call, other.Mutation.Action = time.Second, time.Second, history.ActionDeleteRow
	for name, testCase := range map[string]struct {
		lacksRequestID bool
		earlier        history.Operation
		register       string
		isExempt       bool
	}{
		"resend":           {true, equal, "", true},
		"request id":       {false, equal, "", false},
		"no equal write":   {true, other, "", false},
		"effect is absent": {true, equal, "set", false},
	} {
		write.LacksRequestID = testCase.lacksRequestID
		load := &Load{recorder: &recorder{history: history.History{Operations: []history.Operation{testCase.earlier, write}}}}
		model := &changeModel{keys: []string{"row"}, states: map[string][]rowState{"row": {{row: history.Row{Left: "x", Register: testCase.register}}}}}
		require.Equal(t, testCase.isExempt, (&changeChecker{load: load, model: model}).isEffectiveResend(&write, 1), name)
	}
}

func TestMergeMayBeRefusedOnlyUntilABackwardStepOfTheMedianHasPassed(t *testing.T) {
	refusal := fmt.Errorf("%w: merge regions 1 and 2: the clock of one is in the future", client.ErrInvalid)
	for _, testCase := range []struct {
		action      string
		offsets     []string
		delay       time.Duration
		isExplained bool
	}{
		{"merge", []string{"c1 -1m", "c2 -2m"}, 0, true},
		{"merge", []string{"c1 1m", "c2 2m", "c1 5s"}, 0, true},
		{"merge", []string{"c1 -1m", "c2 -2m"}, 79 * time.Second, true},
		{"merge", []string{"c1 -1m", "c2 -2m"}, 80 * time.Second, false},
		{"merge", []string{"c1 -16m", "c2 -20h"}, 0, false},
		{"merge", []string{"c1 -16m", "c2 -20h", "c3 -1m"}, 0, true},
		{"merge", []string{"c1 20h", "c2 20h", "c1 0s"}, 0, false},
		{"merge", []string{"c1 20h", "c2 20h", "c1", "c1 0s"}, 0, false},
		{"merge", []string{"c1 20h", "c2 20h", "c1", "c3", "c1 0s"}, 0, true},
		{"split", []string{"c1 -1m", "c2 -2m"}, 0, false},
		{"merge", []string{"c1 -9s", "c2 -2m"}, 0, false},
		{"merge", []string{"c1 -1m", "s1 -1m", "s2 -1m"}, 0, false},
		{"merge", []string{"c1 1m", "c2 2m"}, 0, false},
	} {
		running := Load{recorder: &recorder{}}
		synctest.Test(t, func(t *testing.T) {
			running.recorder.history.StartTime, running.regionActionCtx = time.Now(), t.Context()
			for _, offset := range testCase.offsets {
				if strings.Contains(offset, " ") {
					running.RecordEvent("clock_offset", offset)
				} else {
					running.RecordEvent("start", offset)
				}
			}
			time.Sleep(testCase.delay)
			running.runRegionAction(testCase.action, "row", func(context.Context) error { return refusal })
		})
		recorded := &running.recorder.history
		options := checker.Options{MaxUnavailable: 30 * time.Second, BackwardSteps: fault.ListBackwardSteps(recorded.Events, []string{"c1", "c2", "c3"})}
		require.Equal(t, testCase.isExplained, len(checker.CheckHistory(recorded, options).Violations) == 0, "%+v", testCase)
		require.NotEmpty(t, checker.CheckHistory(recorded, checker.Options{}).Violations, "%+v", testCase)
	}
}
