package server

import (
	"context"
	"runtime"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/network/overlay"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/noderpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// relayCheckInterval is the time between checks for peers that are reached through relays.
const relayCheckInterval = time.Second

// maxLoadDuration bounds the load that one probe starts.
const maxLoadDuration = time.Second

// answerProbe reports the work that lets the leader tell a busy server from a slow one.
func (s *Server) answerProbe(ctx context.Context, request *pb.ProbeServerRequest) (*pb.ProbeServerResponse, error) {
	response := &pb.ProbeServerResponse{ProcessorCount: uint32(runtime.GOMAXPROCS(0))}
	if request.ProbedServerId != 0 {
		if err := s.probePeer(ctx, s.directory.GetServer(request.ProbedServerId), &pb.ProbeServerRequest{}); err != nil {
			return nil, err
		}
		if impairment := s.getLinkImpairment(); impairment != "" {
			return nil, rpc.Errorf(rpc.CodeUnavailable, "%s", impairment)
		}
	}
	if request.LoadCoreCount > 0 && s.config.GenerateLoad != nil {
		go s.config.GenerateLoad(request.LoadCoreCount, min(time.Duration(request.LoadMilliseconds)*time.Millisecond, maxLoadDuration))
	}
	if request.IncludesSync {
		start := time.Now()
		if err := s.segments.ProbeDisk(ctx); err != nil {
			return nil, err
		}
		syncDuration := time.Since(start)
		start = time.Now()
		if err := s.files.ProbeRead(ctx); err != nil {
			return nil, err
		}
		response.SyncMicroseconds = uint64(max(syncDuration, time.Since(start)).Microseconds())
	}
	if !request.IncludesCounts {
		return response, nil
	}
	response.UptimeNanoseconds = int64(clock.GetUptime())
	if s.config.GetCPUTime != nil {
		response.CpuMicroseconds = uint64(s.config.GetCPUTime().Microseconds())
	}
	if s.config.GetRunDelay != nil {
		response.RunDelayMicroseconds = uint64(s.config.GetRunDelay().Microseconds())
	}
	files := s.files.GetCounters()
	response.RequestCount, response.DiskBytes = s.engine.GetRequestCount(), files.DiskReadBytes+files.DiskWrittenBytes
	response.WrittenBytes, response.AcceptedConnectionCount = files.DiskWrittenBytes, s.clientServer.GetAcceptedCount()
	return response, nil
}

// probePeer accepts a nil peer.
func (s *Server) probePeer(ctx context.Context, peer *pb.Server, request *pb.ProbeServerRequest) error {
	if peer == nil {
		return rpc.Errorf(rpc.CodeUnavailable, "probe a peer: it is not in the catalog")
	}
	ctx, cancel := context.WithTimeout(ctx, warmTimeout)
	defer cancel()
	if _, err := noderpc.ProbeServer.Call(ctx, s.controlPool.GetClient(peer.PeerAddress), request); err != nil {
		return rpc.Errorf(rpc.CodeUnavailable, "probe %s: %v", peer.Name, err)
	}
	return nil
}

// followRelays makes replica choice avoid the peers without a direct link.
func (s *Server) followRelays(ctx context.Context) {
	for clock.WaitForTick(ctx, relayCheckInterval) {
		s.directory.SetRelayedAddresses(s.peerNetwork.ListAddresses(overlay.StateRelayed))
	}
}
