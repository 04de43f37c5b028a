package noderpc

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// Procedures that a coordinator's start gate answers while the metastore has no leader.
var (
	// GetQuorumStatus returns the coordinators, and the leader or what the gate awaits.
	GetQuorumStatus = rpc.Procedure[*pb.AdminRequest, *pb.AdminResponse]{Method: rpc.MethodGetQuorumStatus}
	// DeclareGone fails with rpc.CodeInvalid if it refuses the declaration.
	DeclareGone = rpc.Procedure[*pb.AdminRequest, *pb.AdminResponse]{Method: rpc.MethodDeclareGone}
)

// NeedsLeader reports whether only a leader can execute request.
func NeedsLeader(request *pb.AdminRequest) bool {
	return request.GetGetQuorumStatus() == nil && request.GetDeclareGone() == nil
}

// CheckDeclaration refuses a declaration that does not accept the loss that proposal describes.
func CheckDeclaration(declaration *pb.DeclareGone, proposal *pb.DeclarationProposal) error {
	if proposal.Declaration.AcceptDataLoss && !declaration.AcceptDataLoss {
		return rpc.Errorf(rpc.CodeInvalid, "%s Nothing was changed; to proceed, add --accept-data-loss", proposal.Consequence)
	}
	return nil
}

// getQuorumStatus returns the view of a coordinator that sees a leader, or else
// of the one that reaches the most others.
func (c *Client) getQuorumStatus(ctx context.Context) *pb.ClusterStatus {
	addresses := c.getAddresses()
	responses, errs := c.callEach(ctx, addresses, GetQuorumStatus, &pb.AdminRequest{})
	responses = slices.DeleteFunc(responses, func(response *pb.AdminResponse) bool { return response.GetStatus() == nil })
	if len(responses) > 0 {
		return slices.MaxFunc(responses, func(a, b *pb.AdminResponse) int {
			return cmp.Or(cmp.Compare(a.Status.Leader, b.Status.Leader), cmp.Compare(len(b.Status.Blockers), len(a.Status.Blockers)))
		}).Status
	}
	status := &pb.ClusterStatus{Blockers: []string{"this node reaches no coordinator: they are all down, or it is cut off"}}
	for index, address := range addresses {
		status.Coordinators = append(status.Coordinators, &pb.CoordinatorStatus{PeerAddress: address})
		status.Blockers = append(status.Blockers, fmt.Sprintf("the coordinator at %s does not answer: %v", address, errs[index]))
	}
	return status
}

// declareGoneAtGate returns neither a response nor an error if no gate decided.
func (c *Client) declareGoneAtGate(ctx context.Context, request *pb.AdminRequest) (*pb.AdminResponse, error) {
	responses, errs := c.callEach(ctx, c.getAddresses(), DeclareGone, request)
	if index := slices.Index(errs, nil); index >= 0 {
		return responses[index], nil
	}
	// A coordinator that is cut off refuses while the others elect a leader.
	errs = slices.DeleteFunc(errs, func(err error) bool { return rpc.GetFailure(err) != rpc.FailureNone })
	if slices.ContainsFunc(errs, func(err error) bool { return rpc.GetCode(err) != rpc.CodeInvalid }) {
		return nil, nil
	}
	return nil, cmp.Or(append(errs, rpc.Errorf(rpc.CodeUnavailable, "no coordinator answers"))...)
}

// callEach calls all addresses at once, and returns the results in their order.
func (c *Client) callEach(
	ctx context.Context, addresses []string, called Procedure[*pb.AdminRequest, *pb.AdminResponse], request *pb.AdminRequest,
) ([]*pb.AdminResponse, []error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout+callTimeout/2)
	defer cancel()
	return syncutil.CallEach(addresses, syncutil.Unlimited, func(address string) (*pb.AdminResponse, error) {
		return called.Call(ctx, c.pool.GetClient(address), request)
	})
}
