package region

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/dedup"
	"github.com/kobalt-grid/regiondb/internal/storage/regionclock"
)

func TestResendIsNotAdmittedAfterAShortenedWindow(t *testing.T) {
	const fingerprint, elapsed = 7, 25 * time.Second
	firstTime, r := time.Unix(1_800_000_000, 0), &Region{}
	r.requestIDs.AddEntry(dedup.NewEntry(row.NewRequestID(firstTime).WithFingerprint(fingerprint), nil))
	r.requestIDs.ExpireEntries(elapsed, dedup.MinWindow, firstTime.Add(elapsed).UnixMicro())
	for delay, expected := range map[time.Duration]bool{elapsed: false, 2 * dedup.Window: true} {
		now := firstTime.Add(delay)
		resend := &write{id: row.NewRequestID(now).WithFingerprint(fingerprint), mutation: &row.Mutation{Condition: row.Condition{Kind: row.ConditionNewFingerprint}}}
		_, isAdmitted := r.checkResend(resend, regionclock.WriteTime{ClusterTime: now.UnixMicro()})
		require.Equal(t, expected, isAdmitted, "delay=%v", delay)
	}
}

func TestDelayedAttemptIsNotAdmittedAfterItsResendIsForgotten(t *testing.T) {
	const fingerprint, elapsed = 7, dedup.Window + 5*time.Second
	resendTime, r := time.Unix(1_800_000_000, 0), &Region{}
	now := resendTime.Add(elapsed)
	r.requestIDs.AddEntry(dedup.NewEntry(row.NewRequestID(resendTime).WithFingerprint(fingerprint), nil))
	r.requestIDs.ExpireEntries(elapsed, dedup.Window, now.UnixMicro())
	require.False(t, r.requestIDs.HasFingerprint(fingerprint))
	for _, mutation := range []*row.Mutation{{Flags: row.SkipsAfterResend}, {Condition: row.Condition{Kind: row.ConditionNewFingerprint}}} {
		for issueTime, expected := range map[time.Time]bool{resendTime.Add(row.MaxCallerSilence): false, now: true} {
			attempt := &write{id: row.NewRequestID(issueTime).WithFingerprint(fingerprint), mutation: mutation}
			_, isAdmitted := r.checkResend(attempt, regionclock.WriteTime{ClusterTime: now.UnixMicro()})
			isAdmitted = isAdmitted && r.checkResendVersion(attempt, regionclock.WriteTime{ClusterTime: now.UnixMicro()}) == nil
			require.Equal(t, expected, isAdmitted, "issueTime=%v mutation=%+v", issueTime, mutation)
		}
	}
}
