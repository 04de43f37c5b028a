package coordinator

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func TestOnlyBasesUseUpTheRoomForBases(t *testing.T) {
	const tableID, snapshotID = 1, 2
	table := &pb.Table{Id: tableID, Name: "readings", State: pb.Table_STATE_READY, Schema: &pb.Schema{ChangeRetentionMicroseconds: 1}}
	snapshot := &pb.Snapshot{Id: snapshotID}
	view := clusterView{State: &metastore.State{
		Tables: map[uint64]metastore.Table{tableID: {Table: table}}, Snapshots: map[uint64]metastore.Snapshot{snapshotID: {Snapshot: snapshot}},
	}, index: &index{partBytesBySnapshot: map[uint64]int{snapshotID: maxPartStoredBytes}}}
	require.False(t, view.hasRoomForSnapshot(1))
	require.True(t, view.hasRoomForBase())
	require.Empty(t, view.listTablesWithoutBases())

	view.PartMemoryBytes = maxPartMemoryBytes
	require.True(t, view.hasRoomForBase())

	snapshot.IsRestoreBase, view.PartMemoryBytes = true, 0
	require.True(t, view.hasRoomForSnapshot(1))
	status := &pb.ClusterStatus{}
	addRetentionStatus(status, &retentionReport{tablesWithoutBases: view.listTablesWithoutBases()}, nil)
	require.Len(t, status.Retention.Warnings, 1)
	require.Contains(t, status.Retention.Warnings[0], "table readings")
}

func setRecordedAttribute(t *testing.T, table *pb.Table, clusterTime int64, value []byte) {
	attributes := map[string][]byte{"recorded": value}
	table.AttributeChanges = append(table.AttributeChanges, &pb.AttributeChange{Sequence: table.GetLastAttributeChange().GetSequence() + 1, UnixMicroseconds: clusterTime, SetAttributes: attributes})
	require.NoError(t, applyAlteration(table, &pb.AlterTable{SetAttributes: attributes}))
}

func TestFirstBaseOfClusterVersion3IsKept(t *testing.T) {
	table := &pb.Table{Schema: &pb.Schema{ChangeRetentionMicroseconds: time.Hour.Microseconds()}}
	var bases []*pb.Snapshot
	for index := range maxBaseCount + 1 {
		bases = append(bases, &pb.Snapshot{Id: uint64(10 * (index + 1)), UnixMicroseconds: 1 << index, Table: table})
	}
	require.Equal(t, bases[1:2], selectUnneededBases(bases, table.Schema, 1<<maxBaseCount, false, 5))
	require.Equal(t, bases[2:3], selectUnneededBases(bases, table.Schema, 1<<maxBaseCount, false, 15))
}

func TestAttributeHistoryStaysWithinTheTableLimit(t *testing.T) {
	table := &pb.Table{Schema: &pb.Schema{}}
	for _, freeBytes := range []int{100_000, 20_000, 200} {
		require.NoError(t, applyAlteration(table, &pb.AlterTable{SetAttributes: map[string][]byte{"large": make([]byte, maxTableBytes-freeBytes)}}))
		for index := range 400 {
			require.LessOrEqual(t, proto.Size(table), maxTableBytes)
			setRecordedAttribute(t, table, 1, bytes.Repeat([]byte{byte(index)}, 100))
		}
	}
	require.EqualValues(t, 3*400, table.GetLastAttributeChange().GetSequence())
}
