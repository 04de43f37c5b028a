package coordinator

import (
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/coordinator/planning"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memkv"
	"github.com/kobalt-grid/regiondb/internal/testing/planningtest"
)

// loadTracker returns a tracker that has applied a state with these records.
func loadTracker(servers []*pb.Server, regions []planning.RatedRegion) (*tracker, *metastore.State) {
	table := metastore.Table{Table: &pb.Table{Id: 1, State: pb.Table_STATE_READY}}
	state := &metastore.State{
		Revision: 1, Settings: &pb.Settings{}, Tables: map[uint64]metastore.Table{1: table},
		Servers: map[uint64]*pb.Server{}, Regions: map[uint64]metastore.Region{},
	}
	changes := &metastore.Changes{Tables: []metastore.Change[metastore.Table]{{ID: 1, New: table}}}
	for _, server := range servers {
		state.Servers[server.Id] = server
		changes.Servers = append(changes.Servers, metastore.Change[*pb.Server]{ID: server.Id, New: server})
	}
	for _, region := range regions {
		state.Regions[region.Route.RegionId] = region.Region
		changes.Regions = append(changes.Regions, metastore.Change[metastore.Region]{ID: region.Route.RegionId, New: region.Region})
	}
	t := newTracker(memkv.New(), slog.New(slog.DiscardHandler))
	t.applyChanges(state, changes)
	return t, state
}

// replaceRegions applies regions to state and t as one revision.
func replaceRegions(t *tracker, state *metastore.State, regions ...metastore.Region) {
	state.Revision++
	changes := &metastore.Changes{}
	for _, region := range regions {
		old := state.Regions[region.Route.RegionId]
		if region.Route != old.Route {
			region.Route.Version = state.Revision
		}
		state.Regions[region.Route.RegionId] = region
		changes.Regions = append(changes.Regions, metastore.Change[metastore.Region]{ID: region.Route.RegionId, Old: old, New: region})
	}
	t.applyChanges(state, changes)
}

func TestManifestCommitUpdatesFileReferencesButNotTheCatalog(t *testing.T) {
	regions := planningtest.MakeRegions(planningtest.MakeServers(3), 2)
	tracker, state := loadTracker(planningtest.MakeServers(4), regions)
	listFiles := func(serverID uint64) []*pb.StoredFile {
		return clusterView{State: state, index: tracker.index}.listFiles(serverID)
	}
	require.Len(t, listFiles(3), 2)

	shared := &pb.StoredFile{Number: 9, ReplicaServerIds: []uint64{1, 2, 4}}
	for _, region := range regions {
		replaceRegions(tracker, state, metastore.Region{Route: region.Route, Manifest: &pb.Manifest{Files: []*pb.FileReference{{File: shared}}}})
	}
	require.Empty(t, listFiles(3))
	require.Equal(t, []*pb.StoredFile{shared}, listFiles(4))
	require.Equal(t, int64(1), tracker.catalog.GetSnapshot().GetVersion())
}

func TestDeltaIsEncodedOnceForAllPollers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		regions := planningtest.MakeRegions(planningtest.MakeServers(3), 9)
		tracker, state := loadTracker(planningtest.MakeServers(3), regions)
		feed := &catalogFeed{tracker: tracker, counters: &Counters{}}
		request, err := proto.Marshal(&pb.PollCatalogRequest{SinceVersion: 1})
		require.NoError(t, err)
		replies := make([][]byte, 1000)
		var pollers sync.WaitGroup
		for index := range replies {
			pollers.Go(func() { replies[index], _ = feed.handlePoll(t.Context(), request) })
		}
		synctest.Wait()
		replaceRegions(tracker, state, metastore.Region{Route: proto.CloneOf(regions[4].Route), Manifest: regions[4].Manifest})
		pollers.Wait()

		for _, reply := range replies {
			require.Same(t, &replies[0][0], &reply[0], "the pollers share one encoding")
			delta := &pb.CatalogDelta{}
			require.NoError(t, proto.Unmarshal(reply, delta))
			require.Len(t, delta.Routes, 1)
		}
	})
}

// BenchmarkLargeCluster times the leader's work for 1,000 servers and 130,000
// regions.
func BenchmarkLargeCluster(b *testing.B) {
	servers := planningtest.MakeServers(1000)
	regions := planningtest.MakeRegions(servers, 130_000)
	tracker, state := loadTracker(servers, regions)
	owned := planningtest.SelectOwnedRegions(regions, 1)
	dead := slices.Clone(servers)
	dead[0] = &pb.Server{Id: 1}
	for _, step := range []struct {
		name string
		run  func()
	}{
		{"plan creation", func() { planningtest.MakeRegions(servers, len(regions)) }},
		{"load", func() { loadTracker(servers, regions) }},
		{"manifest commit", func() { replaceRegions(tracker, state, regions[7].Region) }},
		{"plan and apply recovery", func() {
			replaceRegions(tracker, state, planningtest.MakePlanner(dead, owned).PlanRecovery(owned, planning.RecoveryPlan{}).NewRegions...)
		}},
		{"file references", func() { clusterView{State: state, index: tracker.index}.listFiles(2) }},
	} {
		b.Run(step.name, func(b *testing.B) {
			for b.Loop() {
				step.run()
			}
		})
	}
}
