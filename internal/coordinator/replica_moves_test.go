package coordinator_test

import (
	"context"
	"crypto/rand"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
)

// runWithStalledReplicaMoves runs test while the balancer moves replicas to server-1, which writes no file. Its
// disk is the only large one. stalled is the region of such a move.
func runWithStalledReplicaMoves(t *testing.T, test func(f *fixture, stalled *pb.RegionStatus)) {
	runCluster(t, memcluster.Options{ServerCount: 6}, 60, func(t *testing.T, f *fixture) {
		f.pauseBalancer()
		var mutations []*client.Mutation
		for index := range f.keyCount {
			value := make([]byte, 24<<10)
			rand.Read(value)
			mutations = append(mutations, client.NewMutation(formatKey(index)).Set(family, "large", value))
		}
		_, err := f.table.MutateBatch(t.Context(), mutations)
		require.NoError(t, err)
		require.NoError(t, f.table.Flush(t.Context()))
		f.listRegions() // It fetches new reports. The status would reuse one from before the flush.
		for _, server := range f.getStatus().Servers {
			usedBytes := int64(server.DiskCapacityBytes - server.DiskFreeBytes)
			if name := server.Server.Name; name != "server-1" {
				f.Disks[name].SetCapacity(usedBytes + 20<<20)
			}
		}
		defer f.stallUploads("server-1")()
		require.NoError(t, f.client.SetSettings(t.Context(), client.Settings{}))
		f.waitUntil("a replica moves", func() bool { return len(f.listReplicaMoves()) > 0 })
		time.Sleep(time.Second)
		test(f, f.listReplicaMoves()[0])
	})
}

// stallUploads delays each write to a new file on the server by almost the sender's timeout.
func (f *fixture) stallUploads(name string) (removeStall func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	f.Disks[name].SetFault(func(operation memfs.Operation, path string) error {
		if operation == memfs.OperationWrite && strings.HasSuffix(path, ".upload") {
			clock.Sleep(ctx, 25*time.Second)
		}
		return nil
	})
	return cancel
}

func (f *fixture) listReplicaMoves() []*pb.RegionStatus {
	return slices.DeleteFunc(f.listRegions(), func(region *pb.RegionStatus) bool { return region.Transition != "moving a replica" })
}

func TestReplicaMovesDoNotAccumulateOnASlowReceiver(t *testing.T) {
	runWithStalledReplicaMoves(t, func(f *fixture, _ *pb.RegionStatus) {
		for range 10 {
			require.LessOrEqual(f.t, len(f.listReplicaMoves()), 2)
			time.Sleep(time.Second)
		}
	})
}

func TestReplicaMoveGivesWayToAMove(t *testing.T) {
	runWithStalledReplicaMoves(t, func(f *fixture, stalled *pb.RegionStatus) {
		holders := slices.DeleteFunc(f.listFileHolders(stalled), func(name string) bool { return name == stalled.Server })
		startTime := time.Now()
		require.NoError(f.t, f.table.MoveRegion(f.t.Context(), append(stalled.Route.StartKey, 0), holders[0]))
		require.Less(f.t, time.Since(startTime), time.Second)
	})
}

func TestReplicaMoveGivesWayToACleanStop(t *testing.T) {
	runWithStalledReplicaMoves(t, func(f *fixture, stalled *pb.RegionStatus) {
		require.NoError(f.t, f.StopServer(stalled.Server))
		f.requireAllOpen()
		require.Zero(f.t, f.getLeaderCounters().RecoveredRegionCount.Load())
	})
}

func TestReplicaMoveGivesWayToAnEviction(t *testing.T) {
	runWithStalledReplicaMoves(t, func(f *fixture, stalled *pb.RegionStatus) {
		defer f.injectLatency(latencyFaults["throttle"], stalled.Server)()
		startTime := time.Now()
		f.waitUntil("other owners have opened its regions", func() bool {
			return !slices.ContainsFunc(f.listRegions(), func(region *pb.RegionStatus) bool { return region.Server == stalled.Server || region.Report == nil })
		})
		f.requireAllOpen()
		require.Less(f.t, time.Since(startTime), 5*time.Second)
		require.EqualValues(f.t, 1, f.getLeaderCounters().FenceCount.Load())
	})
}
