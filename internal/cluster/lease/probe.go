package lease

import (
	"context"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// ProbeProcess identifies the process behind a server's peer port. A server answers it
// also while it starts, and so before it has fenced its predecessor.
var ProbeProcess = rpc.Procedure[*pb.Empty, *pb.ProcessIdentity]{Method: rpc.MethodProbeProcess}

// RegisterProbe serves ProbeProcess.
func RegisterProbe(server *rpc.Server, processID uint64) {
	ProbeProcess.Handle(server, func(context.Context, *pb.Empty) (*pb.ProcessIdentity, error) {
		return &pb.ProcessIdentity{ProcessId: processID}, nil
	})
}
