package coordinator_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/coordinator"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

const (
	tableName = "meters"
	family    = "d"
	// Each initial region has this many keys.
	keysPerRegion = 10
	// waitTimeout is in simulated time, as are all durations in these tests.
	waitTimeout = 2 * time.Minute
)

// fixture is a cluster of production nodes with one table.
type fixture struct {
	*memcluster.Cluster
	t        *testing.T
	client   *client.Client
	table    *client.Table
	keyCount int
	// expectedValue is the value of every row, or empty before the first write.
	expectedValue string
}

// runCluster runs test in simulated time. Without regions it creates no table.
func runCluster(t *testing.T, options memcluster.Options, regionCount int, test func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{Cluster: memcluster.Start(t, options), t: t, keyCount: regionCount * keysPerRegion}
		f.client = f.OpenClient()
		f.table = f.client.Table(tableName)
		if regionCount > 0 {
			_, err := f.callAdmin(newCreateRequest(regionCount))
			require.NoError(t, err)
		}
		test(t, f)
	})
}

func formatKey(index int) []byte { return fmt.Appendf(nil, "key-%06d", index) }

func newCreateRequest(regionCount int) *pb.AdminRequest {
	create := &pb.CreateTable{Families: []*pb.Family{{Name: family, MaxVersions: 1}}}
	for index := 1; index < regionCount; index++ {
		create.SplitKeys = append(create.SplitKeys, formatKey(index*keysPerRegion))
	}
	return &pb.AdminRequest{Table: tableName, Operation: &pb.AdminRequest_CreateTable{CreateTable: create}}
}

// getCoordinator returns the coordinator that no test kills.
func (f *fixture) getCoordinator() *coordinator.Coordinator { return f.Coordinators["coordinator-3"] }

func (f *fixture) callAdmin(request *pb.AdminRequest) (*pb.AdminResponse, error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), waitTimeout)
	defer cancel()
	return f.getCoordinator().CallAdmin(ctx, request)
}

func (f *fixture) getStatus() *pb.ClusterStatus {
	response, err := f.callAdmin(&pb.AdminRequest{Operation: &pb.AdminRequest_GetStatus{}})
	require.NoError(f.t, err)
	return response.Status
}

func (f *fixture) listRegions() []*pb.RegionStatus {
	response, err := f.callAdmin(&pb.AdminRequest{Table: tableName, Operation: &pb.AdminRequest_ListRegions{}})
	require.NoError(f.t, err)
	return response.Regions
}

func (f *fixture) countRegionsByServer() map[string]int {
	counts := map[string]int{}
	for _, region := range f.listRegions() {
		counts[region.Server]++
	}
	return counts
}

func (f *fixture) getLeaderCounters() *coordinator.Counters {
	return f.Coordinators["coordinator-1"].GetCounters()
}

func (f *fixture) pauseBalancer() {
	require.NoError(f.t, f.client.SetSettings(f.t.Context(), client.Settings{BalancerPaused: true}))
}

// listFileHolders returns the names of the servers with the first file of region.
func (f *fixture) listFileHolders(region *pb.RegionStatus) (names []string) {
	stored, err := metastore.NewStore(f.Metastore).GetRegions(f.t.Context(), []uint64{region.Route.RegionId})
	require.NoError(f.t, err)
	for _, serverID := range stored[0].Manifest.Files[0].File.ReplicaServerIds {
		names = append(names, f.getCoordinator().GetCatalog().GetServer(serverID).Name)
	}
	return names
}

func (f *fixture) countKeys(prefix string) int {
	entries, _, err := metastore.ListEntries(f.t.Context(), f.Metastore, prefix)
	require.NoError(f.t, err)
	return len(entries)
}

func (f *fixture) writeRows(value string) {
	var mutations []*client.Mutation
	for index := range f.keyCount {
		mutations = append(mutations, client.NewMutation(formatKey(index)).Set(family, "q", []byte(value)))
	}
	_, err := f.table.MutateBatch(f.t.Context(), mutations)
	require.NoError(f.t, err)
	f.expectedValue = value
}

// writeFilesAndLog leaves an old value in files and a new one only in the logs.
func (f *fixture) writeFilesAndLog() {
	f.writeRows("flushed")
	require.NoError(f.t, f.table.Flush(f.t.Context()))
	f.writeRows("logged")
}

func (f *fixture) requireRows() {
	index := 0
	for row, err := range f.table.Scan(f.t.Context(), client.Range{}, client.ScanOptions{}) {
		require.NoError(f.t, err)
		require.Equal(f.t, formatKey(index), row.Key)
		require.Equal(f.t, f.expectedValue, string(row.GetValue(family, "q")))
		index++
	}
	require.Equal(f.t, f.keyCount, index)
}

// requireAllOpen checks that the regions are open now and cover every key once.
func (f *fixture) requireAllOpen() []*pb.RegionStatus {
	regions := f.listRegions()
	previousEnd := ""
	for _, region := range regions {
		require.NotNil(f.t, region.Report, "region %d: %s", region.Route.RegionId, region.Transition)
		require.Equal(f.t, previousEnd, string(region.Route.StartKey))
		previousEnd = string(region.Route.EndKey)
	}
	require.Empty(f.t, previousEnd)
	return regions
}

func (f *fixture) waitUntil(description string, isDone func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !isDone(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			require.FailNow(f.t, "timeout waiting until "+description, "%v", f.getStatus())
		}
	}
}

func (f *fixture) waitUntilHealthy() {
	f.t.Helper()
	f.waitUntil("every region is open and replicated", func() bool {
		status := f.getStatus()
		return status.UnavailableRegionCount+status.UnderReplicatedCount == 0 && len(status.Blockers) == 0
	})
}

func (f *fixture) waitUntilFenced(name string) {
	f.waitUntil(name+" is fenced", func() bool {
		return slices.ContainsFunc(f.getCoordinator().GetCatalog().ListServers(), func(s *pb.Server) bool { return s.Name == name && !s.Live })
	})
}
