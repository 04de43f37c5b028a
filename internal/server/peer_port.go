package server

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/noderpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// maintenanceConcurrency bounds the flushes or compactions of one request.
const maintenanceConcurrency = 8

// registerControlHandlers registers the coordinators' calls on the peer port.
func (s *Server) registerControlHandlers(port *rpc.Server) {
	noderpc.GetServerReport.Handle(port, s.getReport)
	noderpc.ProbeServer.Handle(port, s.answerProbe)
	noderpc.PrepareRegions.Handle(port, s.prepareRegions)
	noderpc.UpdateStandbys.Handle(port, s.updateStandbys)
	noderpc.MoveRegion.Handle(port, s.moveRegion)
	noderpc.SplitRegion.Handle(port, s.splitRegion)
	noderpc.CoalesceRegions.Handle(port, s.coalesceRegions)
	noderpc.MaintainRegions.Handle(port, s.maintainRegions)
	noderpc.CutRegions.Handle(port, s.cutRegions)
	noderpc.RestoreRange.Handle(port, s.restoreRange)
	noderpc.CountExpiredCells.Handle(port, s.countExpiredCells)
	noderpc.FindRow.Handle(port, s.findRow)
}

func (n *incarnation) getRegions(targets []*pb.RegionTarget) ([]*ownedRegion, error) {
	regions := make([]*ownedRegion, len(targets))
	for index, target := range targets {
		owned := n.regionsByID.Get(target.GetRegionId())
		if owned == nil || owned.route.Epoch != target.Epoch || owned.isRetired.Load() {
			return nil, rpc.Errorf(rpc.CodeWrongServer, "region %d is not open here at epoch %d",
				target.GetRegionId(), target.GetEpoch())
		}
		regions[index] = owned
	}
	return regions, nil
}

func (s *Server) maintainRegions(ctx context.Context, request *pb.MaintainRegionsRequest) (*pb.Empty, error) {
	if request.RetireJournal {
		return &pb.Empty{}, s.segments.ExpireFiles(ctx)
	} else if request.DeleteObsolete {
		return &pb.Empty{}, s.deleteObsolete(ctx)
	} else if request.ForgottenConsumer != nil {
		s.consumers.removeReport(request.ForgottenConsumer)
	}
	regions, err := s.current.Load().getRegions(request.Regions)
	if err != nil {
		return nil, err
	}
	if request.CompactMarked {
		defer s.beginBurst()() // The compactions would occupy both calm processors.
	}
	var group errgroup.Group
	group.SetLimit(maintenanceConcurrency)
	for _, owned := range regions {
		group.Go(func() error {
			switch {
			case ctx.Err() != nil:
				return ctx.Err()
			case request.RepairClock:
				return owned.RepairClock(ctx)
			case request.ClockAdvance != nil:
				return owned.AdvanceClocks(ctx, request.ClockAdvance)
			case request.MarkForCompaction:
				return owned.MarkForCompaction(ctx, request.MarkForErasure)
			case request.CompactMarked:
				return owned.CompactMarkedFiles()
			default:
				return owned.Flush(ctx)
			}
		})
	}
	return &pb.Empty{}, translateError(group.Wait())
}
