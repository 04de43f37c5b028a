package client

import (
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// resendCheck is the state of row.SkipsAfterResend. The equal writes of a call share it.
type resendCheck struct {
	callTime      time.Time
	observeResend func()
	// callIssueTime is callTime on the clock of the request ids.
	callIssueTime int64
	version       uint64
}

func (extensions) SetSkipAfterResend(equalMutations []*Mutation, callTime time.Time, observeResend func()) {
	check := &resendCheck{callTime: callTime, observeResend: observeResend}
	for _, m := range equalMutations {
		m.mutation.Flags, m.resendCheck = m.mutation.Flags|row.SkipsAfterResend, check
	}
}

func (c *resendCheck) getVersion() uint64 {
	if c == nil {
		return 0
	}
	return c.version
}

// isAfterCall reports whether the resend with version was issued after callTime. A version is the low bits of that time.
func (c *resendCheck) isAfterCall(version uint64) bool {
	return version != 0 && (version-uint64(c.callIssueTime)-1)&row.MaxCallNonce < row.MaxCallNonce/2
}
