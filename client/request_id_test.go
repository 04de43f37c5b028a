package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
)

func TestRequestIDWithoutIssueTimeIsNotRetriedAfterTheShortestWindow(t *testing.T) {
	runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, table *Table) {
		mutateDuringOutage := func(delay time.Duration) error {
			start := time.Now()
			cluster.setIntercept(func(_ uint64, method rpc.Method, serve func() ([]byte, error)) ([]byte, error) {
				if method == rpc.MethodMutate && time.Since(start) < delay {
					return nil, rpc.Errorf(rpc.CodeOutcomeUnknown, "the lease has lapsed")
				}
				return serve()
			})
			_, err := table.Mutate(t.Context(), newSet("a", "v").WithRequestID(NewRequestID(time.Unix(0, 0), []byte(delay.String()))))
			return err
		}
		require.ErrorIs(t, mutateDuringOutage(11*time.Second), ErrOutcomeUnknown)
		require.NoError(t, mutateDuringOutage(time.Second))
	})
}

type epochClock struct{}

func (epochClock) GetMicroseconds() int64 { return 0 }

func TestClockAtTheEpochIssuesNoRequestIDWithoutIssueTime(t *testing.T) {
	require.NotZero(t, (&requestIDSource{clock: epochClock{}}).issueID().GetIssueTime())
}
