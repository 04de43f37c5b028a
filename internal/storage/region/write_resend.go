package region

import (
	"errors"
	"fmt"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/dedup"
	"github.com/kobalt-grid/regiondb/internal/storage/regionclock"
)

var errOvertaken = errors.New("the resend of an equal write has overtaken this attempt, which was not applied")

// checkResend orders the attempts of a write that have one fingerprint, but different ids. It
// returns whether the write applies, and the result that replaces its own unless that is empty.
// The caller holds the mutex.
func (r *Region) checkResend(executed *write, now regionclock.WriteTime) (result encodedResult, isAdmitted bool) {
	switch condition := &executed.mutation.Condition; {
	case condition.Kind == row.ConditionClaim:
		claim, _ := condition.GetClaim() // The mutation is valid.
		result, rejection := r.requestIDs.EvaluateClaim(claim, now.Timestamp)
		if rejection != nil {
			result = encodeRejection(rejection)
		}
		return result, false
	case condition.Kind == row.ConditionNewFingerprint:
		// A window that memory pressure has shortened may have lost the first attempt.
		isWindowComplete := r.requestIDs.Floor <= now.ClusterTime-dedup.Window.Microseconds()
		isAdmitted = isWindowComplete && !r.mayHaveForgottenResend(executed.id, now) && !r.requestIDs.HasFingerprint(executed.id.GetFingerprint())
		return r.requestIDs.AppendResendMark((&row.Result{Matched: isAdmitted}).Append([]byte{resultValue}), executed.id, executed.key), isAdmitted
	case executed.mutation.Flags&row.SkipsResend != 0 && r.requestIDs.HasCallFingerprint(executed.id, executed.key):
		return encodeResult(&row.Result{Matched: true}), false
	case !executed.id.IsZero() && r.requestIDs.HasLaterResend(executed.id, executed.key):
		return encodeRejection(errOvertaken), false
	default:
		return nil, true
	}
}

// HasOpenClaim is dedup.Table.HasOpenClaim. It logs nothing.
func (r *Region) HasOpenClaim(claim row.Claim) (bool, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := r.checkWritable(); err != nil {
		return false, err
	}
	return r.requestIDs.HasOpenClaim(claim), nil
}

// ResendVersionError refuses a mutation with row.SkipsAfterResend.
type ResendVersionError struct {
	// Version is the current row.Mutation.ResendVersion.
	Version uint64
}

func (e *ResendVersionError) Error() string {
	return fmt.Sprintf("the write may follow its resend: resendVersion=%d", e.Version)
}

// checkResendVersion implements row.SkipsAfterResend. A batch holds back the later writes of
// a row after a write that is not logged, so their order is kept. The caller holds the mutex.
func (r *Region) checkResendVersion(executed *write, now regionclock.WriteTime) error {
	if executed.mutation.Flags&row.SkipsAfterResend == 0 {
		return nil
	}
	version := r.requestIDs.GetResendVersion(executed.id, executed.key)
	if version != executed.mutation.ResendVersion || r.mayHaveForgottenResend(executed.id, now) {
		return &ResendVersionError{version}
	}
	return nil
}

// mayHaveForgottenResend reports whether id is delayed, and so close to the floor that a resend of its call may be below
// it. That resend's id can precede id by row.MaxCallerSilence, and by the difference between two gateways' clocks.
func (r *Region) mayHaveForgottenResend(id row.RequestID, now regionclock.WriteTime) bool {
	margin := row.MaxCallerSilence.Microseconds()
	return id.GetIssueTime() < min(r.requestIDs.Floor+2*margin, now.ClusterTime-margin)
}

// hasCollidingID reports whether the remembered storedID may be that of an equal call other than
// the one of executed, which then counts as skipped. The caller holds the mutex.
func (r *Region) hasCollidingID(executed *write, storedID row.RequestID) bool {
	return executed.mutation != nil && executed.mutation.CallNonce != 0 &&
		r.requestIDs.HasCallNonce(storedID, func(nonce uint64) bool { return nonce != executed.mutation.CallNonce })
}

// addNonceMark stores callNonce for hasCollidingID, unless another write of its call has. A write
// that has a result needs none, because it was skipped or rejected. The caller holds the mutex.
func (r *Region) addNonceMark(built *record, callNonce uint64) {
	if callNonce != 0 && len(built.result) == 0 && !r.requestIDs.HasCallNonce(built.id, func(nonce uint64) bool { return nonce == callNonce }) {
		built.result = dedup.EncodeNonceMark(callNonce)
	}
}
