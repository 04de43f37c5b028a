package lease

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// heartbeatMethod exchanges a pb.Heartbeat for a pb.Grant without a goroutine.
const heartbeatMethod = rpc.MethodHeartbeat

var (
	// pollSuspectsProcedure waits until the report's version differs from that of the request.
	pollSuspectsProcedure  = rpc.Procedure[*pb.SuspicionReport, *pb.SuspicionReport]{Method: rpc.MethodPollSuspects}
	confirmExpiryProcedure = rpc.Procedure[*pb.IncarnationList, *pb.GrantorSlot]{Method: rpc.MethodConfirmExpiry}
	probeProcedure         = rpc.Procedure[*pb.Empty, *pb.ProcessIdentity]{Method: rpc.MethodProbeProcess}
)

const (
	// driftMarginPercent bounds the difference between two machines' clock rates.
	driftMarginPercent = 5
	// tickInterval is the period at which holders, supervisors and grantors check their timeouts.
	tickInterval = 50 * time.Millisecond
	// pollDuration is the longest that a grantor holds a poll for suspects.
	pollDuration = 250 * time.Millisecond
	retryDelay   = 25 * time.Millisecond
)

func getMajority(slot *pb.GrantorSlot) int {
	return int(slot.GetCount())/2 + 1
}

// RegisterProbe lets grantors identify the process behind a server's peer port,
// and so notice its death at once.
func RegisterProbe(server *rpc.Server, processID uint64) {
	probeProcedure.Handle(server, func(context.Context, *pb.Empty) (*pb.ProcessIdentity, error) {
		return &pb.ProcessIdentity{ProcessId: processID}, nil
	})
}

// encodeMessage encodes a message without strings, which cannot fail.
func encodeMessage(message proto.Message) []byte {
	payload, _ := proto.Marshal(message)
	return payload
}
