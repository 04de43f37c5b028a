package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// Every later release must read this sample.
func TestAttributeRecordHasItsStoredForm(t *testing.T) {
	stored := newAttributeRecord(10, &pb.AttributeChange{Sequence: 17, UnixMicroseconds: 5, SetAttributes: map[string][]byte{"k": []byte("v")}})
	require.Equal(t, "attribute-change/000000000000000a/0000000000000011", stored.Key)
	require.Equal(t, "\x01\x08\x11\x10\x05\x1a\x06\x0a\x01k\x12\x01v", string(stored.Value))
}

func TestAttributeRecordsOfOneTableDisplaceNoOthers(t *testing.T) {
	const recordCount, valueBytes = 200, maxAttributeRecordBytes / 128
	const largeID, smallID, droppedID, appliedSequence = 1, 2, 3, 190
	var entries []*metastore.Entry
	value := make([]byte, valueBytes)
	for _, tableID := range []uint64{largeID, smallID, droppedID} {
		for sequence := range uint64(recordCount) {
			entries = append(entries, &metastore.Entry{Key: newAttributeRecord(tableID, &pb.AttributeChange{Sequence: sequence + 1}).Key, Value: value})
		}
	}
	isExpired := selectExpiredAttributeRecords(entries, map[uint64]uint64{largeID: 0, smallID: appliedSequence})
	// With their keys, 127 records fit.
	keptCounts := []int{127 - (recordCount - appliedSequence), recordCount - appliedSequence, 0}
	for index, entry := range entries {
		require.Equal(t, index%recordCount < recordCount-keptCounts[index/recordCount], isExpired[entry.Key], entry.Key)
	}
}
