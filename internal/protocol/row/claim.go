package row

import (
	"encoding/binary"
	"fmt"
	"time"
)

// ClaimTimeout is how long a claim may have no step before its caller is taken to have lost the reply.
const ClaimTimeout = 5 * time.Second

// ClaimStep is a change of a Claim.
type ClaimStep uint8

// The steps. A blocker of a claim is an earlier open claim of another gateway with the same
// CallHash, whose caller is not known to have waited for its reply after that claim was opened.
const (
	// ClaimOpen precedes the call's writes. It matches unless the region remembers a claim of
	// another gateway with the same CallHash, even a released one.
	ClaimOpen ClaimStep = iota + 1
	// ClaimRenew says that the caller was still waiting after the previous step. It matches unless the claim
	// has a blocker. It is invalid if a blocker is abandoned or has exceeded ClaimTimeout, or if the claim is not open.
	ClaimRenew
	// ClaimRelease says that the caller has the reply, or that the call wrote nothing.
	ClaimRelease
	// ClaimConsume precedes an unknown outcome that accounts for a blocker, and matches if there
	// is one. The claim replaces it, and blocks the calls of every gateway until its release.
	ClaimConsume
	// ClaimAbandon says that the reply is lost. The claim then blocks the calls of every gateway.
	ClaimAbandon
	// ClaimAbandonUnknown is ClaimAbandon for a call with a write that may still apply.
	ClaimAbandonUnknown
	// ClaimVerify matches if no blocker can still write, because each has had ClaimAbandon.
	ClaimVerify
	// ClaimVerifyOthers is ClaimVerify that ignores the writes of two gateway processes, whose records
	// the caller has: those with the origin of its AttemptID, and of its GatewayID.
	ClaimVerifyOthers
)

// ClaimOriginMask selects the origin of an AttemptID, which is the same part of its process's GatewayID.
const ClaimOriginMask = (1<<32 - 1) << 32

// Claim is the Value of a ConditionClaim. It records a gateway's call, which its caller may resend to another gateway.
type Claim struct {
	Step ClaimStep
	// CallHash is equal for all attempts of a call. GatewayID and AttemptID are unique and nonzero.
	CallHash, GatewayID, AttemptID uint64
}

// EncodeCondition returns the ConditionClaim of c.
func (c Claim) EncodeCondition() Condition {
	value, _ := binary.Append(nil, binary.BigEndian, c) // Every field has a fixed size.
	return Condition{Kind: ConditionClaim, Value: value}
}

// IsLaterClaimStep reports whether c is a ConditionClaim with a step other than ClaimOpen.
func (c *Condition) IsLaterClaimStep() bool {
	if c.Kind != ConditionClaim {
		return false
	}
	claim, err := c.GetClaim()
	return err == nil && claim.Step != ClaimOpen
}

// GetClaim decodes the Value of a ConditionClaim.
func (c *Condition) GetClaim() (claim Claim, _ error) {
	if _, err := binary.Decode(c.Value, binary.BigEndian, &claim); err != nil || claim.Step < ClaimOpen || claim.Step > ClaimVerifyOthers {
		return claim, fmt.Errorf("claim of %d bytes with step=%d is malformed: %w", len(c.Value), claim.Step, ErrInvalid)
	}
	return claim, nil
}
