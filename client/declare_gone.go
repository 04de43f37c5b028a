package client

import (
	"context"
	"fmt"

	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// Declaration states that the disks of coordinators or servers will not return.
type Declaration struct {
	Names []string `json:"names"`
	// AcceptDataLoss permits dropping what may be the only copy of an acknowledged write.
	AcceptDataLoss bool `json:"accept_data_loss"`
}

// Remedy is the declaration that would end the cluster's wait for absent nodes.
type Remedy struct {
	Declaration
	// Command is the shell command that makes the declaration.
	Command string `json:"command"`
	// Consequence says whether the declaration can lose anything.
	Consequence string `json:"consequence"`
}

func decodeRemedy(proposal *pb.DeclarationProposal) *Remedy {
	declaration := proposal.GetDeclaration()
	if declaration == nil {
		return nil
	}
	return &Remedy{Declaration{declaration.Names, declaration.AcceptDataLoss}, clientrpc.FormatDeclareGoneCommand(declaration), proposal.Consequence}
}

// GetStatusOrOutage is like GetStatus, but it also answers while the coordinators
// cannot elect a leader. Leader is then empty, and only Coordinators, Awaited and
// Remedy are known.
func (c *Client) GetStatusOrOutage(ctx context.Context) (Status, error) {
	status, err := clientrpc.GetStatusOrOutage(ctx, func(ctx context.Context, request *pb.AdminRequest) (*pb.AdminResponse, error) {
		return callLookup(ctx, c, clientrpc.Admin, request)
	})
	if err != nil {
		return Status{}, fmt.Errorf("get status: %w", err)
	}
	return decodeStatus(status), nil
}

// DeclareGone lets the cluster go on without the nodes that it awaits, and returns
// whether that can lose anything. The nodes may still start again later.
func (c *Client) DeclareGone(ctx context.Context, declaration Declaration) (consequence string, err error) {
	encoded := &pb.DeclareGone{Names: declaration.Names, AcceptDataLoss: declaration.AcceptDataLoss}
	response, err := c.requestChange(ctx, &pb.AdminRequest{Operation: &pb.AdminRequest_DeclareGone{DeclareGone: encoded}})
	if err != nil {
		return "", fmt.Errorf("declare %q gone: %w", declaration.Names, err)
	}
	return response.Consequence, nil
}
