package server

import (
	"context"
	"fmt"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
	"github.com/kobalt-grid/regiondb/internal/replication/wal"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

// regionBytes is the heap of an empty region or standby, with its route and manifest. See journal/replay-admission.md.
const regionBytes = 5 << 10

// updateStandbys receives the calls of another server's standbyFeeder.
func (s *Server) updateStandbys(ctx context.Context, request *pb.UpdateStandbysRequest) (*pb.UpdateStandbysResponse, error) {
	if s.current.Load().isStopping.Load() {
		return nil, errStopping
	}
	s.logReader.ConnectToServers(request.LogServerIds)
	response := &pb.UpdateStandbysResponse{}
	for _, update := range request.Updates {
		if err := ctx.Err(); err != nil { // The owner sends the updates again.
			return nil, err
		}
		if err := s.standbys.ApplyUpdate(ctx, update); err != nil {
			s.logger.Debug("reject a feed", "region", update.RegionId, "error", err)
			response.RejectedRegionIds = append(response.RejectedRegionIds, update.RegionId)
		}
	}
	return response, nil
}

// regionLoader loads one batch of regions.
type regionLoader struct {
	server *Server
	logs   *wal.Reader
	// replaySlots bounds the regions that open their files at once. Promotions hold little memory
	// and take no slot, so that all share one read of the log's state.
	replaySlots chan struct{}
}

func (s *Server) newRegionLoader(regionCount int) regionLoader {
	return regionLoader{s, s.logReader.ShareReads(regionCount), make(chan struct{}, 32)}
}

// loadRegion returns a region with the records of every log of manifest except the one
// of route's owner. It promotes the region's standby, or else replays the whole logs.
func (l regionLoader) loadRegion(ctx context.Context, route *pb.Route, manifest *pb.Manifest) (*region.Region, error) {
	s := l.server
	startTime := time.Now()
	loaded, err := s.standbys.Promote(ctx, route, manifest, func(ctx context.Context, incarnation, position uint64) (region.LogReader, error) {
		return l.logs.SkipPrefix(ctx, incarnation, position)
	})
	if err == nil {
		s.promotionCount.Add(1)
		return loaded, nil // Log lines are written one at a time, so one for each would delay the last region.
	}
	promotionErr := err
	loaded, err = l.replayRegion(ctx, route, manifest)
	if err == nil && len(loaded.GetManifest().Logs) > 0 {
		s.logger.Info("recovered region", "region", route.RegionId, "duration", time.Since(startTime), "standby", promotionErr.Error())
	}
	return loaded, err
}

// replayRegion waits for the server's memory twice: for that of the region's records, and for that of
// its memtable. Only open regions and running replays hold the latter, and they wait for neither.
func (l regionLoader) replayRegion(ctx context.Context, route *pb.Route, manifest *pb.Manifest) (*region.Region, error) {
	s := l.server
	fetched, err := s.replayGroups.FetchRecords(ctx, l.logs, route.RegionId, manifest.FlushedSequence, region.ListInheritedLogs(manifest, route))
	if err != nil {
		return nil, fmt.Errorf("open region %d: %w", route.RegionId, err)
	}
	defer fetched.Release()
	l.replaySlots <- struct{}{}
	defer func() { <-l.replaySlots }()
	finishReplay, err := s.engine.AdmitReplay(ctx, fetched.MaxRecordBytes)
	if err != nil {
		return nil, fmt.Errorf("open region %d: %w", route.RegionId, err)
	}
	defer finishReplay()
	return s.engine.Open(ctx, route, manifest, fetched.Reader)
}

func (s *Server) getReplayBytes() int64 {
	return s.replayGroups.GetBufferedBytes() + s.segments.GetCachedBytes()
}

func (s *Server) lacksFileReplicas() bool {
	servers := s.directory.ListServers()
	return placement.CountMachines(servers, func(server *pb.Server) bool { return !server.IsProvisional() }) < placement.ReplicaCount || checkSpace(servers) != nil
}
