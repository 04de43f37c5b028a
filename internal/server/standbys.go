package server

import (
	"context"
	"errors"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

// updateStandbys receives the calls of another server's standbyFeeder.
func (s *Server) updateStandbys(ctx context.Context, request *pb.UpdateStandbysRequest) (*pb.UpdateStandbysResponse, error) {
	response := &pb.UpdateStandbysResponse{}
	for _, update := range request.Updates {
		if err := s.standbys.ApplyUpdate(ctx, update); err != nil {
			s.logger.Debug("reject a feed", "region", update.RegionId, "error", err)
			response.RejectedRegionIds = append(response.RejectedRegionIds, update.RegionId)
		}
	}
	return response, nil
}

// loadRegion returns a region with the records of every log of manifest except the one
// of route's owner. It promotes the region's standby, or else replays the whole logs.
func (s *Server) loadRegion(ctx context.Context, route *pb.Route, manifest *pb.Manifest) (*region.Region, error) {
	promoted, err := s.standbys.Promote(ctx, route, manifest, func(ctx context.Context, incarnation, position uint64) (region.LogReader, error) {
		return s.logReader.SkipPrefix(ctx, incarnation, position)
	})
	if err == nil {
		s.promotionCount.Add(1)
		return promoted, nil
	}
	if !errors.Is(err, region.ErrNoStandby) && ctx.Err() == nil {
		s.logger.Info("open a region without its standby", "error", err)
	}
	return s.engine.Open(ctx, route, manifest, s.logReader)
}
