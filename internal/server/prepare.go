package server

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

// preparedLifetime is how long a speculative replay waits for its assignment. That of a takeover waits up to
// maxTakeoverLifetime while the region has no new owner: slow coordinators would also delay a second load.
const preparedLifetime, maxTakeoverLifetime = 5 * time.Second, 30 * time.Second

// preparedRegion is a region that began to load before it was assigned. While it is in
// incarnation.prepared, that mutex guards announcedRoute, manifestRevision and takeover.
type preparedRegion struct {
	// announcedRoute is what a move or a takeover is storing together with manifest.
	announcedRoute *pb.Route
	manifest       *pb.Manifest
	// manifestRevision is zero unless announcedRoute is that of an activation.
	manifestRevision int64
	// takeover is nil for a move. Its FinalLog, if any, is the state that the load assumes.
	takeover *pb.Takeover
	// opened is valid once loaded is closed, and nil if the load failed.
	opened *region.Region
	loaded chan struct{}
}

// isStoredWith reports whether the announced transaction is the one that stored route.
func (p *preparedRegion) isStoredWith(route *pb.Route) bool {
	announced := p.announcedRoute
	return announced.MoveId != 0 && announced.MoveId == route.MoveId && announced.Epoch == route.Epoch && announced.Incarnation == route.Incarnation
}

// isLoadedAs reports whether p has the content of next, which a later attempt of the same recovery has announced.
func (p *preparedRegion) isLoadedAs(next *preparedRegion) bool {
	if p.takeover == nil || next.takeover == nil || next.takeover.FinalLog != nil {
		return false
	}
	isLogStored := p.announcedRoute.MoveId == next.takeover.ActivationMoveId || p.takeover.FinalLog == nil
	return isLogStored && p.announcedRoute.Epoch == next.announcedRoute.Epoch && proto.Equal(p.manifest, next.manifest)
}

// prepareRegions receives the calls of a move's owner, and those of a recovery.
func (s *Server) prepareRegions(ctx context.Context, request *pb.PrepareRegionsRequest) (*pb.Empty, error) {
	s.recordTransition()
	n := s.current.Load()
	if n.isStopping.Load() && request.WarmOnly {
		return nil, errStopping
	}
	switch takeover, isMove := request.Takeover, request.Manifest != nil && len(request.Routes) == 1; {
	case isMove && request.WarmOnly:
		return &pb.Empty{}, s.standbys.WarmRegion(ctx, request.Routes[0], request.Manifest)
	case isMove:
		n.prepareRegions(request.Routes, []*pb.Manifest{request.Manifest}, nil)
	case len(takeover.GetRoutes()) == len(takeover.GetManifests()) && len(takeover.GetRoutes()) == len(takeover.GetManifestRevisions()):
		s.leases.BeginTakeover()
		n.prepareRegions(takeover.GetRoutes(), takeover.GetManifests(), takeover)
	}
	return &pb.Empty{}, nil
}

// prepareRegions starts to load regions whose routes and manifests are being committed. It
// ignores a request for an earlier incarnation, and one that the catalog has overtaken: the
// region may have opened and left since. takeover is nil for a move.
func (n *incarnation) prepareRegions(routes []*pb.Route, manifests []*pb.Manifest, takeover *pb.Takeover) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	loader := n.server.newRegionLoader(len(routes))
	if takeover.GetFinalLog() != nil {
		loader.logs = loader.logs.AssumeState(takeover.FailedIncarnation, takeover.FinalLog)
	}
	for index, route := range routes {
		if route.Incarnation == n.id && n.isAheadOfCatalog(route) {
			prepared := &preparedRegion{announcedRoute: route, manifest: manifests[index], takeover: takeover}
			if takeover.GetFinalLog() != nil {
				prepared.manifestRevision = takeover.ManifestRevisions[index]
			}
			n.startPreparation(prepared, loader)
		}
	}
}

// isAheadOfCatalog reports whether the catalog lists the region of route with an earlier epoch.
func (n *incarnation) isAheadOfCatalog(route *pb.Route) bool {
	listed := n.server.catalog.GetSnapshot().FindRoute(route.TableId, route.StartKey)
	return listed.GetRegionId() == route.RegionId && listed.GetEpoch() < route.Epoch
}

// startPreparation requires n.mutex.
func (n *incarnation) startPreparation(prepared *preparedRegion, loader regionLoader) {
	// The assignment may have overtaken the request, and consumed the standby.
	regionID := prepared.announcedRoute.RegionId
	if _, isOpening := n.opening[regionID]; isOpening || n.regionsByID.Get(regionID) != nil || n.ctx.Err() != nil {
		return
	}
	if earlier := n.prepared[regionID]; earlier == nil {
		n.prepared[regionID], prepared.loaded = prepared, make(chan struct{})
		ownerless := proto.CloneOf(prepared.announcedRoute)
		ownerless.Incarnation = 0
		maxLifetime := preparedLifetime
		if prepared.takeover != nil {
			maxLifetime = maxTakeoverLifetime
		}
		n.tasks.Go(func() { n.retainPreparedRegion(prepared, ownerless, loader, maxLifetime) })
	} else if earlier.isLoadedAs(prepared) {
		// A successor that was too slow for the activation then opens the region without reading the metastore.
		earlier.announcedRoute, earlier.manifestRevision, earlier.takeover = prepared.announcedRoute, prepared.manifestRevision, prepared.takeover
	}
}

func (n *incarnation) retainPreparedRegion(prepared *preparedRegion, ownerless *pb.Route, loader regionLoader, maxLifetime time.Duration) {
	opened, err := loader.loadRegion(n.ctx, ownerless, prepared.manifest)
	prepared.opened = opened
	close(prepared.loaded)
	if err == nil {
		opened.WarmPartly(n.ctx)
		for age := preparedLifetime; clock.Sleep(n.ctx, preparedLifetime) && age < maxLifetime && n.isAheadOfCatalog(ownerless); {
			age += preparedLifetime
		}
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.prepared[ownerless.RegionId] == prepared {
		delete(n.prepared, ownerless.RegionId)
		if err == nil {
			opened.Close()
		}
	}
}

// findAnnouncedRegion returns what the metastore stored with route, if that transaction was
// announced. Only this incarnation can have changed that, after takePreparedRegion. The caller
// holds n.mutex.
func (n *incarnation) findAnnouncedRegion(route *pb.Route) (stored metastore.Region, isFound bool) {
	prepared := n.prepared[route.RegionId]
	if prepared == nil || !prepared.isStoredWith(route) {
		return stored, false
	}
	manifest := proto.CloneOf(prepared.manifest)
	manifest.Logs = append(manifest.Logs, &pb.LogSource{Incarnation: n.id, Epoch: route.Epoch})
	return metastore.Region{
		Route: route, Manifest: manifest, ManifestRevision: cmp.Or(prepared.manifestRevision, route.Version), HasDerivedRoute: prepared.manifestRevision != 0,
	}, true
}

// isLoadedFor reports whether takePreparedRegion would return, without waiting, a region for route that can start.
func (n *incarnation) isLoadedFor(route *pb.Route) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	prepared := n.prepared[route.GetRegionId()]
	if prepared == nil || !prepared.isStoredWith(route) {
		return false
	}
	select {
	case <-prepared.loaded:
		return prepared.opened != nil && prepared.opened.GetUndecidedLog() == 0
	default:
		return false
	}
}

// takePreparedRegion waits for the region of route to load, if it was prepared. It discards
// that of a move that failed, and that of a failed takeover unless the log has ended as announced.
func (n *incarnation) takePreparedRegion(route *pb.Route) *region.Region {
	n.mutex.Lock()
	prepared := n.prepared[route.RegionId]
	delete(n.prepared, route.RegionId)
	n.mutex.Unlock()
	if prepared == nil {
		return nil
	}
	<-prepared.loaded
	if takeover := prepared.takeover; prepared.opened == nil || prepared.isStoredWith(route) ||
		takeover != nil && (takeover.FinalLog == nil || n.server.logReader.HasSameRecords(n.ctx, takeover.FailedIncarnation, takeover.FinalLog)) {
		return prepared.opened
	}
	prepared.opened.Close()
	return nil
}
