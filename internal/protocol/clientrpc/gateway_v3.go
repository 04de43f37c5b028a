package clientrpc

import (
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// Gateways up to release 0.5.0 recognize a resent write by these, which no region implements any more.
const (
	newFingerprintCondition, claimCondition row.ConditionKind = 4, 7
	resendFlags                             row.MutationFlags = 1<<0 | 1<<3
)

// checkGatewayRelease does not use rpc.CodeInvalid, after which such a gateway would write without its claim.
func checkGatewayRelease(mutation *row.Mutation) error {
	if kind := mutation.Condition.Kind; kind == newFingerprintCondition || kind == claimCondition || mutation.Flags&resendFlags != 0 {
		return rpc.Errorf(rpc.CodePermissionDenied, "a gateway of release 0.5.0 or earlier cannot recognize resent writes on this server; upgrade the gateway to release 0.6.0")
	}
	return nil
}
