package lease

import (
	"context"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// RegisterProbe lets coordinators identify the process behind a peer port.
func RegisterProbe(server *rpc.Server, processID uint64) {
	rpc.Procedure[*pb.Empty, *pb.ProcessIdentity]{Method: rpc.MethodProbeProcess}.Handle(server,
		func(context.Context, *pb.Empty) (*pb.ProcessIdentity, error) {
			return &pb.ProcessIdentity{ProcessId: processID}, nil
		})
}
