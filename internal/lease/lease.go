package lease

import (
	"cmp"
	"context"
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/pb"
	"github.com/kobalt-grid/regiondb/internal/rpc"
)

// heartbeatMethod exchanges a pb.Heartbeat for a pb.Grant without a goroutine.
const heartbeatMethod rpc.Method = 96

var (
	// pollSuspectsProcedure waits until the suspects differ from the request.
	pollSuspectsProcedure  = rpc.Procedure[*pb.IncarnationList, *pb.SuspicionReport]{Method: 97}
	confirmExpiryProcedure = rpc.Procedure[*pb.IncarnationList, *pb.GrantorSlot]{Method: 98}
	probeProcedure         = rpc.Procedure[*pb.Empty, *pb.ProcessIdentity]{Method: 99}
)

const (
	// driftMarginPercent bounds the difference between two machines' clock rates.
	driftMarginPercent = 5
	// pollDuration is the longest that a grantor holds a poll for suspects.
	pollDuration = 250 * time.Millisecond
	retryDelay   = 25 * time.Millisecond
	// With the default timing, heartbeats slow down from 240 servers on, and
	// reach 600 ms, with a lease of 1.8 s, at 960 (journal/thousand-servers.md).
	heartbeatRateLimit = 1600
	maxSlowdown        = 4
)

// Timing holds the protocol's durations in a small cluster. A zero field selects its default.
// Lease and MembershipTimeout must be equal on all coordinators.
type Timing struct {
	// Lease is the duration of a grant; 900 ms.
	Lease time.Duration
	// HeartbeatInterval is the period of renewals; 150 ms.
	HeartbeatInterval time.Duration
	// SilenceTimeout is how long a grantor waits for a heartbeat before it
	// suspects the holder; 1.5 s.
	SilenceTimeout time.Duration
	// MembershipTimeout is how long a grantor grants without reading the
	// metastore; 10 s.
	MembershipTimeout time.Duration
}

func (t Timing) applyDefaults() Timing {
	return Timing{
		Lease:             cmp.Or(t.Lease, 900*time.Millisecond),
		HeartbeatInterval: cmp.Or(t.HeartbeatInterval, 150*time.Millisecond),
		SilenceTimeout:    cmp.Or(t.SilenceTimeout, 1500*time.Millisecond),
		MembershipTimeout: cmp.Or(t.MembershipTimeout, 10*time.Second),
	}
}

// scaleTo lengthens the durations for holderCount servers, so that a grantor
// receives at most heartbeatRateLimit heartbeats a second, up to maxSlowdown.
func (t Timing) scaleTo(holderCount int) Timing {
	interval := time.Duration(holderCount) * time.Second / heartbeatRateLimit
	extension := min(max(interval, t.HeartbeatInterval), maxSlowdown*t.HeartbeatInterval) - t.HeartbeatInterval
	t.HeartbeatInterval += extension
	t.Lease += 2 * extension
	t.SilenceTimeout += 2 * extension
	return t
}

// getLongestLease bounds the grants of a grantor at any cluster size.
func (t Timing) getLongestLease() time.Duration {
	return t.scaleTo(math.MaxInt32).Lease
}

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
