package catalog

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// PollDuration bounds a poll. It exceeds the recovery of a silent server, so
	// that one poll normally spans it.
	PollDuration = 4 * time.Second
	// StandingPollDuration bounds a standing poll, which a client sends before any failure.
	StandingPollDuration = time.Minute
	// failoverBatchTimeout bounds how long a poll withholds the first reassigned
	// regions of a failure while others still lack an owner.
	failoverBatchTimeout = 200 * time.Millisecond
	// DepartureSpread is the time over which waiting polls report a clean stop. The stopping
	// server redirects requests for longer than that.
	DepartureSpread = 750 * time.Millisecond
	// Standing polls report a new incarnation at a rate of one client per arrivalInterval, whose TLS
	// handshakes take about 1.4 cores there, and within MaxArrivalSpread. See journal/returning-servers.md.
	arrivalInterval = 500 * time.Microsecond
	// MaxArrivalSpread bounds the time until every polling client knows of a new incarnation.
	MaxArrivalSpread = 10 * time.Second
)

func (s *Service) pollRoutes(ctx context.Context, request *pb.PollRoutesRequest) (*pb.RouteUpdate, error) {
	return s.answerPoll(ctx, request, false)
}

// answerPoll takes hasWaited for a poll that a watch has held.
func (s *Service) answerPoll(ctx context.Context, request *pb.PollRoutesRequest, hasWaited bool) (*pb.RouteUpdate, error) {
	s.pollCount.Add(1)
	if err := cmp.Or(s.checkCertificate(ctx), clientrpc.CheckClusterID(request.ClusterId, s.config.ClusterID)); err != nil {
		return nil, err
	}
	var oldestVersion int64
	for _, version := range request.SinceVersions {
		if oldestVersion == 0 || version < oldestVersion {
			oldestVersion = version
		}
	}
	snapshot := s.waitForFailover(ctx, request, oldestVersion, hasWaited)
	routes := map[uint64][]byte{}
	for tableID, version := range request.SinceVersions {
		// A revoked right on one table must not stop the others from rerouting.
		if table := snapshot.tables[tableID]; table != nil && s.checkReadRight(ctx, table) == nil {
			delta := routeSubset{tableID: tableID, endChunk: len(snapshot.routes[tableID].chunks), sinceVersion: version}
			routes[tableID] = snapshot.packRoutes(delta)
		}
	}
	update := s.newUpdate(snapshot, routes)
	update.Servers, update.HasServerDelta = snapshot.listServersSince(request.ServersVersion)
	return update, nil
}

// waitForFailover returns the current snapshot once a server has departed
// after sinceVersion and every region has a live owner again, or a timeout ends.
// The fence alone, and unrelated moves, end no poll: a client would have to
// poll again. A standing poll also reports an arrival, so that the client
// connects to that server before it has regions.
func (s *Service) waitForFailover(ctx context.Context, request *pb.PollRoutesRequest, sinceVersion int64, hasWaited bool) *Snapshot {
	s.waitingPollCount.Add(1)
	defer s.waitingPollCount.Add(-1)
	timeout := PollDuration
	if request.IsStanding {
		timeout = StandingPollDuration
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var batchTimeout, arrivalTimeout <-chan time.Time
	for ; ; hasWaited = true {
		changed, snapshot := s.events.changed.WatchNext(), s.events.current.Load()
		if snapshot.HasFailureSince(sinceVersion) && snapshot.isFullyAssigned() {
			// No request waits for the report of a clean stop, and all replies at once would delay
			// the clients' requests.
			if !hasWaited || snapshot.failoverVersion > sinceVersion {
				return snapshot.Snapshot
			}
			if batchTimeout == nil {
				batchTimeout = time.After(rand.N(DepartureSpread))
			}
		}
		if snapshot.failoverVersion > sinceVersion && batchTimeout == nil {
			batchTimeout = time.After(failoverBatchTimeout)
		}
		if request.IsStanding && request.ServersVersion != 0 && snapshot.arrivalVersion > request.ServersVersion && arrivalTimeout == nil {
			clientCount := s.waitingPollCount.Load() * int64(len(snapshot.servers)) // Polls go to random servers.
			arrivalTimeout = time.After(rand.N(min(time.Duration(clientCount)*arrivalInterval, MaxArrivalSpread) + 1))
		}
		select {
		case <-changed:
			continue
		case <-arrivalTimeout:
		case <-batchTimeout:
		case <-ctx.Done():
		}
		return s.config.Replica.GetSnapshot()
	}
}

// watchServer takes over the poll of a client once the server that holds it has departed.
func (s *Service) watchServer(ctx context.Context, request *pb.WatchServerRequest) (*pb.RouteUpdate, error) {
	if err := cmp.Or(s.checkCertificate(ctx), clientrpc.CheckClusterID(request.Poll.GetClusterId(), s.config.ClusterID)); err != nil {
		return nil, err
	}
	waitContext, cancel := context.WithTimeout(ctx, 2*StandingPollDuration)
	defer cancel()
	_, err := s.config.Replica.WaitForVersion(waitContext, request.LiveVersion)
	if err == nil {
		err = s.events.getDeparture(request.ServerId).WaitUntil(waitContext, func() bool {
			return !s.config.Replica.GetSnapshot().GetServer(request.ServerId).GetLive()
		})
	}
	if err != nil {
		return nil, rpc.Errorf(rpc.CodeUnavailable, "watch server %d: %w", request.ServerId, err)
	}
	return s.answerPoll(ctx, cmp.Or(request.Poll, &pb.PollRoutesRequest{}), true)
}
