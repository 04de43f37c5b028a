package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type epochClock struct{}

func (epochClock) GetMicroseconds() int64 { return 0 }

func TestClockAtTheEpochIssuesNoRequestIDWithoutIssueTime(t *testing.T) {
	require.NotZero(t, (&requestIDSource{clock: epochClock{}}).issueID().GetIssueTime())
}
