package coordinator

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/noderpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// catalogFeed answers the servers' long polls.
type catalogFeed struct {
	tracker  *tracker
	counters *Counters
}

func (f *catalogFeed) handlePoll(ctx context.Context, payload []byte) ([]byte, error) {
	f.counters.CatalogPollCount.Add(1)
	request := &pb.PollCatalogRequest{}
	if err := proto.Unmarshal(payload, request); err != nil {
		return nil, rpc.Errorf(rpc.CodeInvalid, "decode catalog poll: %w", err)
	}
	ctx, cancel := context.WithTimeout(ctx, noderpc.PollDuration)
	defer cancel()
	if _, err := f.tracker.catalog.WaitForVersion(ctx, request.SinceVersion+1); err != nil {
		return proto.Marshal(&pb.CatalogDelta{SinceVersion: request.SinceVersion, Version: request.SinceVersion})
	}
	f.delayUnlessUrgent(ctx, request)
	return f.tracker.catalog.GetSnapshot().EncodeDeltaSince(request.SinceVersion)
}

// delayUnlessUrgent holds a delta for a time that grows with the cluster, so that the
// replies to all servers do not delay a recovery. It returns early once client requests may be
// waiting for the delta: after a failover, or a change of the caller's regions.
func (f *catalogFeed) delayUnlessUrgent(ctx context.Context, request *pb.PollCatalogRequest) {
	maxDelay := f.tracker.directory.ScaleInterval(noderpc.DeltaSpacing, noderpc.DeltaSpacing)
	// The id spreads the callers over the second half of maxDelay, and keeps a simulation repeatable.
	const slotCount = 61
	ctx, cancel := context.WithTimeout(ctx, maxDelay-maxDelay/2*time.Duration(request.ServerId%slotCount)/slotCount)
	defer cancel()
	isUrgent := func(c clusterView) bool {
		caller := c.liveIncarnations[c.catalog.GetServer(request.ServerId).GetIncarnation()]
		return !request.IsHedge && c.failoverRevision > request.SinceVersion || caller != nil && caller.routeRevision > request.SinceVersion
	}
	for version := request.SinceVersion; ctx.Err() == nil; {
		snapshot, err := f.tracker.catalog.WaitForVersion(ctx, version+1)
		if err != nil || queryCluster(f.tracker, isUrgent) {
			return
		}
		version = snapshot.GetVersion()
	}
}
