package server

import (
	"context"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

// updateStandbys receives the calls of another server's standbyFeeder.
func (s *Server) updateStandbys(ctx context.Context, request *pb.UpdateStandbysRequest) (*pb.UpdateStandbysResponse, error) {
	if s.current.Load().isStopping.Load() {
		return nil, errStopping
	}
	response := &pb.UpdateStandbysResponse{}
	for _, update := range request.Updates {
		if err := s.standbys.ApplyUpdate(ctx, update); err != nil {
			s.logger.Debug("reject a feed", "region", update.RegionId, "error", err)
			response.RejectedRegionIds = append(response.RejectedRegionIds, update.RegionId)
		}
	}
	return response, nil
}

// replaySlots bounds the full replays of one batch of regions. Promotions hold little memory
// and take no slot, so that all share one read of the log's state.
type replaySlots chan struct{}

func newReplaySlots() replaySlots { return make(replaySlots, 32) }

// loadRegion returns a region with the records of every log of manifest except the one
// of route's owner. It promotes the region's standby, or else replays the whole logs.
func (s *Server) loadRegion(ctx context.Context, route *pb.Route, manifest *pb.Manifest, slots replaySlots) (*region.Region, error) {
	startTime := time.Now()
	loaded, err := s.standbys.Promote(ctx, route, manifest, func(ctx context.Context, incarnation, position uint64) (region.LogReader, error) {
		return s.logReader.SkipPrefix(ctx, incarnation, position)
	})
	outcome := "promoted"
	if err == nil {
		s.promotionCount.Add(1)
	} else {
		outcome = err.Error()
		slots <- struct{}{}
		loaded, err = s.engine.Open(ctx, route, manifest, s.logReader)
		<-slots
	}
	if err == nil && len(loaded.GetManifest().Logs) > 0 {
		s.logger.Info("recovered region", "region", route.RegionId, "duration", time.Since(startTime), "standby", outcome)
	}
	return loaded, err
}
