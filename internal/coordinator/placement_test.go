package coordinator_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/health"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

// listStoredManifests returns the manifests of the regions and of the snapshot parts.
func (f *fixture) listStoredManifests() (manifests []*pb.Manifest) {
	entries, _, err := metastore.ListEntries(f.t.Context(), f.Metastore, "")
	require.NoError(f.t, err)
	for _, entry := range entries {
		manifest, part := &pb.Manifest{}, &pb.SnapshotPart{}
		if strings.HasPrefix(entry.Key, "manifest/") {
			require.NoError(f.t, metastore.DecodeValue(entry, manifest))
			manifests = append(manifests, manifest)
		} else if strings.HasPrefix(entry.Key, "snapshot-part/") {
			require.NoError(f.t, metastore.DecodeValue(entry, part))
			manifests = append(manifests, part.Manifest)
		}
	}
	return manifests
}

// requireCopiesOnDisks checks that each stored file is on three disks in rackCount racks.
func (f *fixture) requireCopiesOnDisks(rackCount int) {
	f.t.Helper()
	holders := map[string][]string{}
	for server, disk := range f.Disks {
		names, err := disk.ListDirectory(memcluster.DataDirectory + "/files")
		require.NoError(f.t, err)
		for _, name := range names {
			holders[name] = append(holders[name], server)
		}
	}
	fileCount := 0
	for _, manifest := range f.listStoredManifests() {
		for _, reference := range manifest.Files {
			name, racks := fmt.Sprintf("%d-%d.v1", reference.File.Incarnation, reference.File.Number), map[string]bool{}
			for _, server := range holders[name] {
				racks[f.GetRack(server)] = true
			}
			require.GreaterOrEqual(f.t, len(holders[name]), 3, "file %s is on %v", name, holders[name])
			require.GreaterOrEqual(f.t, len(racks), rackCount, "file %s is on %v", name, holders[name])
			fileCount++
		}
	}
	require.Positive(f.t, fileCount)
}

// waitForHealthyStatus polls often enough to see a status that is healthy too early.
func (f *fixture) waitForHealthyStatus() {
	f.t.Helper()
	for deadline := time.Now().Add(waitTimeout); health.AssessStatus(f.getStatus()).State != health.Healthy; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			require.FailNow(f.t, health.AssessStatus(f.getStatus()).FormatSummary())
		}
	}
}

func (f *fixture) killServers(names []string) {
	for _, name := range names {
		f.KillServer(name)
	}
}

func (f *fixture) startServers(names []string) {
	for _, name := range names {
		f.SpawnServer(name)
	}
	for _, name := range names {
		require.NoError(f.t, f.AwaitServer(name))
	}
}

func TestCopiesReturnToDistinctRacksAfterARackOutage(t *testing.T) {
	for racks, serverCount := range map[string]int{"ab": 6, "abc": 6, "aabc": 8, "abcd": 8} {
		t.Run(racks, func(t *testing.T) {
			options := memcluster.Options{ServerCount: serverCount, Racks: strings.Split(racks, "")}
			rackCount := min(3, len(slices.Compact(slices.Clone(options.Racks))))
			runCluster(t, options, 16, func(t *testing.T, f *fixture) {
				expectedValues := f.createPinningSnapshot()
				f.waitForHealthyStatus()
				f.requireCopiesOnDisks(rackCount)

				rack := f.ListRackServers("b")
				f.killServers(rack)
				f.writeFilesAndLog()
				time.Sleep(time.Minute)
				status := f.getStatus()
				require.Zero(t, status.UnderReplicatedCount)
				require.Equal(t, racks != "abcd", status.RackViolationCount > 0)
				f.writeRows("during the outage")

				f.startServers(rack)
				f.waitForHealthyStatus()
				f.requireCopiesOnDisks(rackCount)
				for _, name := range f.ListRackServers("a") {
					f.KillServer(name)
					delete(f.Disks, name)
				}
				time.Sleep(5 * time.Second)
				f.requireRows()
				require.Equal(t, expectedValues, f.scanSnapshot(snapshotName))
			})
		})
	}
}

func TestLogsLeaveTheRackThatStartedFirst(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3, Racks: strings.Split("aaabbbccc", "")}, 6, func(_ *testing.T, f *fixture) {
		f.pauseBalancer()
		f.writeFilesAndLog()
		f.waitForHealthyStatus()
		f.startServers([]string{"server-4", "server-5", "server-7", "server-8"})
		f.waitForHealthyStatus()
		f.requireCopiesOnDisks(3)
		f.killServers(f.ListRackServers("a"))
		f.table = f.OpenClient().Table(tableName) // The first client knows only that rack.
		f.requireRows()
	})
}

func TestHealthyStatusImpliesThreeCopiesOfADroppedTable(t *testing.T) {
	// The followers tell a server which snapshot parts to repair, and lag behind the leader.
	delayFollowers := func(ctx context.Context, name string) error {
		if name != "coordinator-1" {
			clock.Sleep(ctx, 100*time.Millisecond)
		}
		return ctx.Err()
	}
	runCluster(t, memcluster.Options{ServerCount: 5, AwaitMetastore: delayFollowers}, 8, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		require.NoError(t, f.table.Drop(t.Context()))
		names := slices.Sorted(maps.Keys(f.Disks))
		for round := range 10 {
			wiped := []string{names[round%5], names[(round+2)%5]}[:1+round%2]
			for _, name := range wiped {
				f.KillServer(name)
				delete(f.Disks, name)
			}
			time.Sleep(time.Duration(round%3) * time.Second)
			f.startServers(wiped)
			startTime := time.Now()
			f.waitForHealthyStatus()
			f.requireCopiesOnDisks(1)
			require.Less(t, time.Since(startTime), 5*time.Second, "round %d", round)
		}
		require.NoError(t, f.table.Undrop(t.Context()))
		f.requireRows()
	})
}

func TestStatusWarnsOfARackWithAMajorityOfCoordinators(t *testing.T) {
	for racks, expectedWarnings := range map[string][]string{
		"abc": nil, "a": nil,
		"ab":   {"rack a has 2 of 3 coordinators, so its loss would leave no majority"},
		"aaab": {"rack a has 3 of 3 coordinators, so its loss would leave no majority"},
	} {
		t.Run(racks, func(t *testing.T) {
			runCluster(t, memcluster.Options{ServerCount: 4, Racks: strings.Split(racks, "")}, 1, func(t *testing.T, f *fixture) {
				f.waitForHealthyStatus()
				require.Equal(t, expectedWarnings, f.getStatus().RackWarnings)
			})
		})
	}
}

func TestAbandonedStatusRequestLeavesNoWrongCounts(t *testing.T) {
	// With this many files, the status reuses their assessment for 20 ms.
	runCluster(t, memcluster.Options{ServerCount: 4}, 400, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		f.waitForHealthyStatus()
		for name := range f.Servers {
			f.Fabric.SetLinkDelay(name, "coordinator-1", 5*time.Millisecond, 5*time.Millisecond)
		}
		for timeout := time.Millisecond; timeout < 10*time.Millisecond; timeout += time.Millisecond {
			time.Sleep(100 * time.Millisecond)
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			_, err := f.getCoordinator().GetStatus(ctx)
			cancel()
			require.Error(t, err)
			require.Zero(t, f.getStatus().UnderReplicatedCount, "timeout=%v", timeout)
		}
	})
}
