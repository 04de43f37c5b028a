package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
)

func TestRequestIDWithoutIssueTimeIsNotSent(t *testing.T) {
	runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, table *Table) {
		for _, issueTime := range []time.Time{time.Unix(0, 0), {}} {
			mutation := newSet("a", "v").WithRequestID(NewRequestID(issueTime, []byte("token")))
			errs := make(chan error, 1)
			table.StartMutate(t.Context(), mutation, func(_ Result, err error) { errs <- err })
			require.ErrorIs(t, <-errs, ErrInvalid)
			_, err := table.Mutate(t.Context(), mutation)
			require.ErrorIs(t, err, ErrInvalid)
			_, err = table.MutateBatch(t.Context(), []*Mutation{mutation})
			require.ErrorIs(t, err, ErrInvalid)
		}
		require.Zero(t, cluster.getRequestCount(rpc.MethodMutate)+cluster.getRequestCount(rpc.MethodMutateBatch))
	})
}

type epochClock struct{}

func (epochClock) GetMicroseconds() int64 { return 0 }

func TestClockAtTheEpochIssuesNoRequestIDWithoutIssueTime(t *testing.T) {
	require.NotZero(t, (&requestIDSource{clock: epochClock{}}).issueID().GetIssueTime())
}
