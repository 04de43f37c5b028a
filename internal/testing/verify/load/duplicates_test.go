package load

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/testing/verify/history"
)

type replyingStore struct {
	Store
	reply Reply
}

func (s replyingStore) MutateRows(context.Context, []Write) []Reply { return []Reply{s.reply} }

func TestTwoCallsWithOneRequestIDHaveOneOutcome(t *testing.T) {
	applied, appliedAgain := Reply{Result: history.Result{Counter: 1}}, Reply{Result: history.Result{Counter: 2}}
	unavailable, unknown := Reply{Err: client.ErrUnavailable}, Reply{Err: client.ErrOutcomeUnknown}
	for _, testCase := range []struct {
		first, second Reply
		expected      history.Outcome
	}{
		{applied, applied, history.OutcomeOK},
		{applied, appliedAgain, history.OutcomeError},
		{applied, Reply{Err: client.ErrInvalid}, history.OutcomeError},
		{unknown, applied, history.OutcomeOK},
		{unavailable, unknown, history.OutcomeUnknown},
		{unavailable, unavailable, history.OutcomeUnavailable},
	} {
		store := duplicatingStore{Store: replyingStore{reply: testCase.first}, second: replyingStore{reply: testCase.second}}
		require.Equal(t, testCase.expected, classifyError(store.MutateRows(t.Context(), []Write{{}})[0].Err), "%+v", testCase)
	}
}
