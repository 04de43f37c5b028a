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
