package backup

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/frontend/consumer"
	"github.com/kobalt-grid/regiondb/internal/protocol/objectstore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

// startEpoch does to the metastore what a start of all coordinators does.
func (f fixture) startEpoch() {
	require.NoError(f, metastore.NewStore(f.cluster.Metastore).StartEpoch(f.Context()))
}

// A copy of the disks writes the objects that the cluster does, at a position that only the copy reaches.
func TestObjectsFromCopyOfTheDisksAreNotContinued(t *testing.T) {
	forks := map[string]func(epochID *uint64, revision *int64){
		"both have restarted":    func(epochID *uint64, _ *int64) { *epochID++ },
		"the writer has gone on": func(_ *uint64, revision *int64) { *revision += 1 << 20 },
	}
	for forkName, changePosition := range forks {
		for _, objectKind := range []string{"manifest", "segment"} {
			t.Run(forkName+" "+objectKind, func(t *testing.T) {
				runWithRetention(t, time.Hour, func(f fixture) {
					for step := range 2 {
						f.startEpoch()
						stopFollower := f.startFollower(f.store, time.Hour)
						f.createBackup()
						f.changeRows(step)
						time.Sleep(coverageDelay)
						require.ErrorIs(t, stopFollower(), context.Canceled)
					}
					f.startEpoch()
					if objectKind == "manifest" {
						f.rewriteManifests(func(manifest *pb.BackupManifest) {
							changePosition(&manifest.HistoryPosition.EpochId, &manifest.HistoryPosition.Revision)
						})
					} else {
						f.rewriteSegmentHeaders(func(header *segmentHeader) {
							changePosition(&header.HistoryPosition.EpochID, &header.HistoryPosition.Revision)
						})
					}
					segments, manifests := f.listObjects(segmentDirectory), f.listObjects(completeDirectory)
					_, err := Create(f.Context(), f.client, sourceName, f.store, Options{})
					require.ErrorContains(t, err, "a state that this cluster has never had")
					require.ErrorContains(t, f.startFollower(f.store, time.Hour)(), "a state that this cluster has never had")
					require.Equal(t, segments, f.listObjects(segmentDirectory))
					require.Equal(t, manifests, f.listObjects(completeDirectory))
				})
			})
		}
	}
}

func TestEachSegmentHasNewPositionOfItsFollowersHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isReplaced atomic.Bool
		cluster := memcluster.Start(t, memcluster.Options{ServerCount: 4, CoordinatorCount: 1, Interceptor: memcluster.NewHistoryReplacer(&isReplaced)})
		connection := cluster.OpenClient()
		f := fixture{t, cluster, connection, connection.Table(sourceName), objectstore.Directory(t.TempDir())}
		f.createSource()
		require.NoError(t, f.table.Alter(t.Context(), client.TableChange{ChangeRetention: new(time.Hour)}))
		stopFollower := f.startFollower(f.store, time.Hour)
		time.Sleep(4 * segmentInterval)
		isReplaced.Store(true)
		tree, err := listSegments(f.Context(), f.store)
		require.NoError(t, err)
		var lastRevision int64
		for _, stored := range tree {
			header, _, err := readSegment(f.Context(), f.store, stored)
			require.NoError(t, err)
			require.Greater(t, header.HistoryPosition.Revision, lastRevision)
			lastRevision = header.HistoryPosition.Revision
		}
		time.Sleep(2 * segmentInterval)
		require.ErrorIs(t, stopFollower(), consumer.ErrOtherHistory)
		require.Len(t, f.listObjects(segmentDirectory), len(tree))
	})
}

func TestFollowerWritesNoSegmentOfANewEpochWithoutALeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isReplaced, isBlocked atomic.Bool
		interceptor := memcluster.NewPositionBlocker(&isBlocked, memcluster.NewHistoryReplacer(&isReplaced))
		cluster := memcluster.Start(t, memcluster.Options{ServerCount: 4, CoordinatorCount: 1, Interceptor: interceptor})
		connection := cluster.OpenClient()
		f := fixture{t, cluster, connection, connection.Table(sourceName), objectstore.Directory(t.TempDir())}
		f.createSource()
		require.NoError(t, f.table.Alter(t.Context(), client.TableChange{ChangeRetention: new(time.Hour)}))
		stopFollower := f.startFollower(f.store, time.Hour)
		time.Sleep(4*segmentInterval + time.Second)
		isReplaced.Store(true)
		isBlocked.Store(true)
		segmentCount := len(f.listObjects(segmentDirectory))
		cluster.RestartInNewEpoch(nil)
		time.Sleep(time.Minute)
		isBlocked.Store(false)
		time.Sleep(4 * segmentInterval)
		require.ErrorIs(t, stopFollower(), consumer.ErrOtherHistory)
		require.Len(t, f.listObjects(segmentDirectory), segmentCount)
	})
}

func TestFollowerWritesNoChangeThatRecentImagesLack(t *testing.T) {
	runWithRetention(t, time.Hour, func(f fixture) {
		stopFollower := f.startFollower(f.store, time.Hour)
		time.Sleep(4 * segmentInterval)
		segmentCount := len(f.listObjects(segmentDirectory))
		for len(f.listObjects(segmentDirectory)) == segmentCount {
			time.Sleep(10 * time.Millisecond)
		}
		images := f.cluster.CopyDisks()
		f.writeRows(0, 1, 10)
		time.Sleep(time.Second)
		f.cluster.RestartInNewEpoch(images)
		time.Sleep(4 * segmentInterval)
		require.ErrorIs(t, stopFollower(), consumer.ErrOtherHistory)
		require.Len(t, f.listObjects(segmentDirectory), segmentCount+1)
	})
}
