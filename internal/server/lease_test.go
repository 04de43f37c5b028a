package server_test

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/server"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

// maxRequestDuration bounds a request that no failover delays.
const maxRequestDuration = 50 * time.Millisecond

func (f *fixture) listServerNames() []string { return slices.Sorted(maps.Keys(f.Servers)) }

func (f *fixture) listIncarnations() (incarnations []uint64) {
	for _, name := range f.listServerNames() {
		record := f.findServerRecord(name)
		require.True(f.t, record.Live, name)
		incarnations = append(incarnations, record.Incarnation)
	}
	return incarnations
}

func (f *fixture) getIncarnation(id uint64) *pb.Incarnation {
	record, err := metastore.NewStore(f.Metastore).GetIncarnation(f.t.Context(), id)
	require.NoError(f.t, err)
	return record
}

func (f *fixture) fenceServer(name string) (incarnation uint64) {
	incarnation = f.findServerRecord(name).Incarnation
	require.NoError(f.t, metastore.NewStore(f.Metastore).FenceIncarnation(f.t.Context(), incarnation))
	return incarnation
}

// requireNoExpiryDuringTheLease fences owner, which must not learn of it, and waits for its successor.
func (f *fixture) requireNoExpiryDuringTheLease(owner string) {
	f.cutFromNodes(owner)
	require.Greater(f.t, f.Servers[owner].GetRemainingLease(), 100*time.Millisecond)
	for incarnation := f.fenceServer(owner); f.Servers[owner].GetRemainingLease() > 0; time.Sleep(time.Millisecond) {
		require.Equal(f.t, pb.Incarnation_STATE_FENCED, f.getIncarnation(incarnation).State)
		require.Equal(f.t, owner, f.findOwner("r"))
	}
	f.waitUntil("the region has another owner", func() bool { return f.findOwner("r") != owner })
}

// requirePromptRequests writes and reads a row at each interval, for duration.
func (f *fixture) requirePromptRequests(duration, interval time.Duration) {
	f.t.Helper()
	for start := time.Now(); time.Since(start) < duration; time.Sleep(interval) {
		callTime := time.Now()
		value := fmt.Sprint(callTime, strings.Repeat("v", 1000))
		f.mutateRow(newPut("r", value))
		stored, err := f.table.Get(f.t.Context(), []byte("r"), nil)
		require.NoError(f.t, err)
		require.Equal(f.t, value, string(stored.GetValue(family, qualifier)))
		require.Less(f.t, time.Since(callTime), maxRequestDuration, "after %v", time.Since(start))
		require.InDelta(f.t, callTime.UnixMicro(), stored.Cells[0].Timestamp, float64(maxRequestDuration.Microseconds()))
	}
}

func TestFencedOwnerWithItsReplicasGrantsKeepsItsRegionsUntilTheyExpire(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(_ *testing.T, f *fixture) {
		f.mutateRow(newPut("r", "v"))
		time.Sleep(time.Second) // The coordinators' first grants expire.
		f.requireNoExpiryDuringTheLease(f.findOwner("r"))
	})
}

func TestFencedOwnerWithACoordinatorLeaseKeepsItsRegionsUntilItExpires(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(_ *testing.T, f *fixture) {
		f.mutateRow(newPut("r", "v"))
		owner := f.findOwner("r")
		f.Fabric.Partition([]string{owner}, f.listServerNames())
		time.Sleep(900 * time.Millisecond)
		f.requireNoExpiryDuringTheLease(owner)
	})
}

func TestFencedOwnerWithItsReplicasBeyondAPartitionServesAndDoesNotExpire(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		f.mutateRow(newPut("r", "v"))
		owner := f.findOwner("r")
		f.Fabric.Partition(f.listServerNames(), coordinatorNames)
		incarnation := f.fenceServer(owner)
		f.requirePromptRequests(20*time.Second, time.Second)
		require.Equal(t, pb.Incarnation_STATE_FENCED, f.getIncarnation(incarnation).State)

		// Nothing that the owner could contradict completes.
		for _, request := range []*pb.AdminRequest{
			{Operation: &pb.AdminRequest_SetGrant{SetGrant: &pb.SetGrant{Client: "x", Right: pb.Right_RIGHT_READ}}},
			{Operation: &pb.AdminRequest_DropTable{DropTable: &pb.Empty{}}},
		} {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			request.Table = tableName
			_, err := f.Coordinators[coordinatorNames[0]].CallAdmin(ctx, request)
			require.Error(t, err)
			require.Error(t, ctx.Err())
			cancel()
		}
		_, err := f.Coordinators[coordinatorNames[0]].CallAdmin(t.Context(), &pb.AdminRequest{
			Operation: &pb.AdminRequest_DeclareGone{DeclareGone: &pb.DeclareGone{Names: f.listServerNames()}},
		})
		require.ErrorContains(t, err, "Make sure that these servers are stopped")
	})
}

func TestWritesOfAFencedOwnerBeyondAPartitionSurviveItsEnd(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		f.mutateRow(newPut("r", "v"))
		owner := f.findOwner("r")
		f.Fabric.Partition(f.listServerNames(), coordinatorNames)
		incarnation := f.fenceServer(owner)
		time.Sleep(10 * time.Second)
		expectedRows := append([]string{"r=v"}, f.putRows(20, "after the fence")...)
		f.Fabric.Heal()
		f.waitUntil("the owner has a new incarnation", func() bool { return f.findServerRecord(owner).Incarnation > incarnation })
		require.Equal(t, expectedRows, f.scanTable())
	})
}

// Its predecessor still runs beyond the partition, and grants.
func TestReplacementOfAReplicaOnAnotherMachineEndsNoLease(t *testing.T) {
	replacedNames := map[string]string{}
	runCluster(t, memcluster.Options{ConfigureServer: func(config *server.Config) {
		config.Record.Name = cmp.Or(replacedNames[config.Record.Name], config.Record.Name)
	}}, func(t *testing.T, f *fixture) {
		f.mutateRow(newPut("r", "v"))
		owner, names := f.findOwner("r"), f.listServerNames()
		f.Fabric.Partition(names, coordinatorNames)
		incarnation := f.fenceServer(owner)
		for _, name := range slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == owner })[:2] {
			replacedNames["new-"+name] = name
			f.Fabric.Partition(names, []string{"new-" + name})
			f.StartServer("new-" + name)
		}
		f.requirePromptRequests(10*time.Second, time.Second)
		require.Equal(t, pb.Incarnation_STATE_FENCED, f.getIncarnation(incarnation).State)
	})
}

func TestReadsAndWritesGoOnWithoutACoordinatorMajority(t *testing.T) {
	for _, testCase := range []struct {
		name     string
		isSilent bool
		duration time.Duration
	}{{"killed", false, 20 * time.Second}, {"silent", true, 20 * time.Second}, {"silent for 10 minutes", true, 10 * time.Minute}} {
		t.Run(testCase.name, func(t *testing.T) {
			var hasNoQuorum atomic.Bool
			runCluster(t, memcluster.Options{
				ConfigureServer: func(config *server.Config) { config.LogSegmentBytes, config.FlushBytes = 16<<10, 64<<10 },
				AwaitMetastore: func(ctx context.Context, _ string) error {
					for hasNoQuorum.Load() && ctx.Err() == nil {
						clock.Sleep(ctx, 100*time.Millisecond)
					}
					return ctx.Err()
				},
			}, func(t *testing.T, f *fixture) {
				f.requirePromptRequests(2*time.Second, 100*time.Millisecond)
				expectedIncarnations := f.listIncarnations()
				hasNoQuorum.Store(true)
				f.SetLeader()
				for _, name := range coordinatorNames[:2] {
					if testCase.isSilent {
						f.Fabric.Isolate(name)
					} else {
						f.KillCoordinator(name)
					}
				}
				f.requirePromptRequests(testCase.duration, testCase.duration/200)

				f.Fabric.Heal()
				for _, name := range coordinatorNames {
					if f.Coordinators[name] == nil {
						f.StartCoordinator(name)
					}
				}
				hasNoQuorum.Store(false)
				f.SetLeader(coordinatorNames[0])
				f.requirePromptRequests(20*time.Second, 100*time.Millisecond)
				require.Equal(t, expectedIncarnations, f.listIncarnations())
			})
		})
	}
}

// The log fills many segments during the outage, and must keep a standby for each peer.
func TestOwnerSurvivesTheLossOfAnyPeerDuringACoordinatorOutage(t *testing.T) {
	for peerIndex := range serverCount - 1 {
		t.Run(fmt.Sprint("peer ", peerIndex), func(t *testing.T) {
			options := memcluster.Options{ConfigureServer: func(config *server.Config) { config.LogSegmentBytes = 16 << 10 }}
			runCluster(t, options, func(_ *testing.T, f *fixture) {
				f.requirePromptRequests(time.Second, 100*time.Millisecond)
				owner := f.findOwner("r")
				for _, name := range coordinatorNames {
					f.KillCoordinator(name)
				}
				time.Sleep(2 * time.Second) // The owner notices the outage.
				f.requirePromptRequests(10*time.Second, 100*time.Millisecond)
				f.KillServer(slices.DeleteFunc(f.listServerNames(), func(name string) bool { return name == owner })[peerIndex])
				f.requirePromptRequests(10*time.Second, 100*time.Millisecond)
			})
		})
	}
}

func TestReadsSucceedWhenEveryGrantArrivesExpired(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		const delay = 600 * time.Millisecond
		f.mutateRow(newPut("r", "v"))
		owner := f.findOwner("r")
		for _, name := range coordinatorNames {
			f.KillCoordinator(name)
		}
		for _, peer := range f.listServerNames() {
			f.Fabric.SetLinkDelay(peer, owner, delay, delay)
		}
		time.Sleep(2 * time.Second)
		start := time.Now()
		require.Zero(t, f.Servers[owner].GetRemainingLease())
		require.Equal(t, rpc.CodeOK, rpc.GetCode(f.callMethod(f.connectToServer(owner), rpc.MethodGet, encodeGet(f.newTarget("r")))))
		require.Less(t, time.Since(start), delay+maxRequestDuration)
	})
}

func TestSilentOwnerIsReplacedWithinATenthOfASecond(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		f.requirePromptRequests(40*time.Second, time.Second)
		owner, start := f.findOwner("r"), time.Now()
		f.Fabric.Isolate(owner)
		f.mutateRow(newPut("r", "new"))
		require.Less(t, time.Since(start), 100*time.Millisecond)
		require.NotEqual(t, owner, f.findOwner("r"))
	})
}

func TestRegionOfAStalledServerThatIsBackAtOnceGoesToItsStandby(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		expectedRows := f.putRows(20, "unflushed")
		time.Sleep(time.Second)
		owner := f.findOwner("r")
		f.SetLeader()
		incarnation := f.fenceServer(owner)
		f.waitUntil("the owner has a new incarnation", func() bool { return f.findServerRecord(owner).Incarnation > incarnation })
		f.SetLeader(coordinatorNames[0])
		require.Equal(t, expectedRows, f.scanTable())
		require.NotEqual(t, owner, f.findOwner("r"))
	})
}
