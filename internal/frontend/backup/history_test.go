package backup

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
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
