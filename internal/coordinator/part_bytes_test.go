package coordinator

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func TestLargeManifestsUseUpTheRoomForSnapshots(t *testing.T) {
	view := clusterView{State: &metastore.State{Snapshots: map[uint64]metastore.Snapshot{0: {Snapshot: &pb.Snapshot{}}}}, index: newIndex()}
	files := slices.Repeat([]*pb.FileReference{{File: &pb.StoredFile{}, StartKey: make([]byte, 4<<10), EndKey: make([]byte, 4<<10)}}, 128)
	newPart := func(id uint64) metastore.SnapshotPart {
		return metastore.SnapshotPart{SnapshotPart: &pb.SnapshotPart{Manifest: &pb.Manifest{RegionId: id, Files: files}}}
	}
	const partCount = maxPartStoredBytes >> 20
	for id := range uint64(partCount) {
		view.setPart(newPart(id), true)
	}
	require.False(t, view.hasRoomForSnapshot(1))
	for id := range uint64(partCount / 10) {
		view.setPart(newPart(id), false)
	}
	require.True(t, view.hasRoomForSnapshot(300_000))
	view.PartMemoryBytes = maxPartMemoryBytes - 1000*metastore.PartOverheadBytes
	require.True(t, view.hasRoomForSnapshot(999))
	require.False(t, view.hasRoomForSnapshot(1001))
	for id := uint64(partCount / 10); id < partCount; id++ {
		view.setPart(newPart(id), false)
	}
	require.Empty(t, view.partBytesBySnapshot)
}

// Each purge of seven years of readings replaces 680,000 files, so the bases of one week may share few of them.
func TestBasesLeaveRoomForThreeSnapshotsOfSevenYears(t *testing.T) {
	const regionCount, storedBytes, memoryBytes = 8000, 71e6, 333e6
	view := clusterView{State: &metastore.State{Snapshots: map[uint64]metastore.Snapshot{}}, index: newIndex()}
	addSnapshot := func(isRestoreBase bool) {
		id := uint64(len(view.Snapshots))
		view.Snapshots[id] = metastore.Snapshot{Snapshot: &pb.Snapshot{IsRestoreBase: isRestoreBase}}
		for partID := range uint64(regionCount) {
			view.partsBySnapshot.setMembership(id, partID, true)
		}
		view.partBytesBySnapshot[id] = storedBytes
		view.PartMemoryBytes += memoryBytes
	}
	for range maxBaseCount {
		require.True(t, view.hasRoomForBase())
		addSnapshot(true)
	}
	for range 3 {
		require.True(t, view.hasRoomForSnapshot(regionCount))
		addSnapshot(false)
	}
	require.False(t, view.hasRoomForSnapshot(regionCount))
}
