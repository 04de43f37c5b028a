package coordinator

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/cluster/catalog"
	"github.com/kobalt-grid/regiondb/internal/cluster/membership"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// tracker derives the catalog, the server directory and the indexes from the
// metastore mirror. All of them change under the mirror's lock.
type tracker struct {
	mirror    *metastore.Mirror
	catalog   *catalog.Replica
	directory *membership.Directory
	index     *index
	logger    *slog.Logger
	// recordChanged signals any change, and membershipChanged a change of a
	// server, an incarnation, a table or a snapshot.
	recordChanged, membershipChanged syncutil.Broadcast
}

// clusterView is a consistent view of the stored state. It is valid only during the
// call that received it; the records in it are immutable and may be kept.
type clusterView struct {
	*metastore.State
	*index
	catalog *catalog.Snapshot
}

func newTracker(kv metastore.WatchableKV, logger *slog.Logger) *tracker {
	t := &tracker{catalog: catalog.NewReplica(), directory: membership.NewDirectory(), index: newIndex(), logger: logger}
	t.mirror = metastore.NewMirror(kv, logger, t.applyChanges)
	return t
}

func (t *tracker) applyChanges(state *metastore.State, changes *metastore.Changes) {
	t.index.applyChanges(state, changes, time.Now())
	if len(changes.Servers) > 0 {
		t.directory.SetServers(slices.Collect(maps.Values(state.Servers)))
	}
	if delta := buildDelta(state, changes, t.catalog.GetSnapshot().GetVersion()); delta != nil {
		if err := t.catalog.Apply(delta); err != nil {
			t.logger.Error("the stored routes are invalid", "revision", state.Revision, "error", err)
		}
	}
	t.recordChanged.NotifyAll()
	if len(changes.Servers)+len(changes.Incarnations)+len(changes.Tables)+len(changes.Snapshots) > 0 {
		t.membershipChanged.NotifyAll()
	}
}

// buildDelta returns the part of changes that concerns the catalog, or nil. A
// table leaves the catalog as soon as it is marked for dropping.
func buildDelta(state *metastore.State, changes *metastore.Changes, sinceVersion int64) *pb.CatalogDelta {
	delta := &pb.CatalogDelta{SinceVersion: sinceVersion, Version: state.Revision, HasTables: len(changes.Tables) > 0 || changes.MayOmitRemovals}
	if delta.HasTables {
		for _, table := range state.Tables {
			if table.State != pb.Table_STATE_DROPPING {
				delta.Tables = append(delta.Tables, table.Table)
			}
		}
	}
	for _, change := range changes.Regions {
		if route := change.New.Route; route != nil && route != change.Old.Route {
			delta.Routes = append(delta.Routes, route)
		}
	}
	for _, change := range changes.Servers {
		if change.New != nil {
			delta.Servers = append(delta.Servers, change.New)
		} else {
			delta.RemovedServerIds = append(delta.RemovedServerIds, change.ID)
		}
	}
	// A server may have the removed record from another coordinator.
	if delta.HasAllServers = changes.MayOmitRemovals; delta.HasAllServers {
		delta.Servers = slices.Collect(maps.Values(state.Servers))
	}
	if changes.SettingsChanged {
		delta.Settings = state.Settings
	}
	if sinceVersion > 0 && !delta.HasTables && !changes.SettingsChanged && len(delta.Routes)+len(changes.Servers) == 0 {
		return nil
	}
	return delta
}

// viewCluster calls read under the mirror's lock. read must not block or view again.
func (t *tracker) viewCluster(read func(clusterView)) {
	t.mirror.ViewState(func(state *metastore.State) { read(clusterView{state, t.index, t.catalog.GetSnapshot()}) })
}

// queryCluster returns the result of read on the current view.
func queryCluster[Result any](t *tracker, read func(clusterView) Result) (result Result) {
	t.viewCluster(func(c clusterView) { result = read(c) })
	return result
}

func (t *tracker) getRevision() int64 {
	return queryCluster(t, func(c clusterView) int64 { return c.Revision })
}

// waitUntil returns when isDone holds. isDone runs after every manifest commit,
// so it must be cheap.
func (t *tracker) waitUntil(ctx context.Context, isDone func(clusterView) bool) error {
	return t.recordChanged.WaitUntil(ctx, func() bool { return queryCluster(t, isDone) })
}

// listOwnedRegions returns the regions that name incarnation, sorted by id.
func (t *tracker) listOwnedRegions(incarnation uint64) (regions []metastore.Region) {
	t.viewCluster(func(c clusterView) {
		for _, regionID := range slices.Sorted(maps.Keys(c.regionsByOwner[incarnation])) {
			regions = append(regions, c.Regions[regionID])
		}
	})
	return regions
}

// listFiles returns each distinct file that the regions and the snapshots place on serverID.
func (c clusterView) listFiles(serverID uint64) []*pb.StoredFile {
	return listHeldFiles(c.listManifestsOfHolder(serverID), serverID)
}

// listManifestsOfHolder returns those of the regions and of the snapshot parts with a file on serverID.
func (c clusterView) listManifestsOfHolder(serverID uint64) (manifests []*pb.Manifest) {
	for regionID := range c.regionsByHolder[serverID] {
		manifests = append(manifests, c.Regions[regionID].Manifest)
	}
	for partID := range c.partsByHolder[serverID] {
		manifests = append(manifests, c.Parts[partID].Manifest)
	}
	return manifests
}

// listHeldFiles may visit millions of references, and needs no lock.
func listHeldFiles(manifests []*pb.Manifest, serverID uint64) (files []*pb.StoredFile) {
	isListed := map[fileID]bool{}
	for _, manifest := range manifests {
		for _, reference := range manifest.ListAllFiles() {
			if file := reference.File; slices.Contains(file.ReplicaServerIds, serverID) && !isListed[getFileID(file)] {
				isListed[getFileID(file)] = true
				files = append(files, file)
			}
		}
	}
	return files
}

func (t *tracker) getCatalog() *catalog.Snapshot { return t.catalog.GetSnapshot() }

func (t *tracker) getClusterVersion() clusterversion.Version {
	return max(clusterversion.Oldest, clusterversion.Get(t.catalog.GetSnapshot().GetSettings()))
}

// getLiveServer returns the server of incarnation and a context that ends at its fence, or
// nil for both if it is not live.
func (c clusterView) getLiveServer(incarnation uint64) (server *pb.Server, unfenced context.Context) {
	if current := c.liveIncarnations[incarnation]; current != nil {
		return c.Servers[c.Incarnations[incarnation].ServerId], current.ctx
	}
	return nil, nil
}

func (t *tracker) getLiveServer(incarnation uint64) (server *pb.Server, unfenced context.Context) {
	t.viewCluster(func(c clusterView) { server, unfenced = c.getLiveServer(incarnation) })
	return server, unfenced
}

// getServerName returns the name of serverID, also for a removed server.
func (t *tracker) getServerName(serverID uint64) string {
	if server := t.directory.GetServer(serverID); server != nil {
		return server.Name
	}
	return fmt.Sprintf("removed server %d", serverID)
}

// describeServers names servers and their machines for an operator.
func (t *tracker) describeServers(serverIDs []uint64) string {
	descriptions := make([]string, len(serverIDs))
	for index, serverID := range serverIDs {
		descriptions[index] = t.getServerName(serverID)
		if server := t.directory.GetServer(serverID); server != nil {
			descriptions[index] += fmt.Sprintf(" (machine %s)", server.MachineId)
		}
	}
	slices.Sort(descriptions)
	return strings.Join(descriptions, ", ")
}
