package metastore

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// newPartEvent returns the part of a region with 88 files, of which all but the last are the same in every snapshot.
func newPartEvent(snapshotID, regionIndex uint64) Event {
	const timestamp = 1_800_000_000_000_000
	key := []byte("0001234567#")
	part := &pb.SnapshotPart{SnapshotId: snapshotID, StartKey: key, EndKey: key, Manifest: &pb.Manifest{RegionId: snapshotID<<20 + regionIndex}}
	for number := range uint64(88) {
		file := &pb.StoredFile{Incarnation: 1000 + regionIndex, Number: 100_000 + number + number/87*snapshotID, SizeBytes: 70 << 20, Checksum: 1 << 31, ReplicaServerIds: []uint64{201, 202, 203}}
		part.Manifest.Files = append(part.Manifest.Files, &pb.FileReference{
			File: file, StartKey: key, EndKey: key, ReferencedBytes: file.SizeBytes, HasNoResultData: true,
			ExpiryTimestamp: timestamp, WriteTimestamp: timestamp, WindowTimestamp: timestamp, LastExpiryTimestamp: timestamp,
		})
	}
	return newPutEvent(part)
}

func newPutEvent(part *pb.SnapshotPart) Event {
	entry := NewPut(FormatKey(snapshotPartPrefix, part.Manifest.RegionId), part)
	entry.Revision = 1
	return Event{Entry: entry}
}

func measureHeapBytes() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestSnapshotsShareTheirFileReferences(t *testing.T) {
	const snapshotCount, regionCount = 8, 100
	mirror, initialBytes := NewMirror(nil, nil, nil), measureHeapBytes()
	var firstBytes int
	for snapshotID := range uint64(snapshotCount) {
		for regionIndex := range uint64(regionCount) {
			require.NoError(t, mirror.applyEvents([]Event{newPartEvent(snapshotID, regionIndex)}, 1, false))
		}
		if snapshotID == 0 {
			firstBytes = mirror.state.PartMemoryBytes
		}
	}
	memoryBytes, heapBytes := mirror.state.PartMemoryBytes, measureHeapBytes()-initialBytes
	t.Logf("first snapshot: %d bytes; all: %d; heap: %d; one stored part: %d", firstBytes, memoryBytes, heapBytes, len(newPartEvent(0, 0).Entry.Value))
	require.Less(t, memoryBytes, 2*firstBytes)
	separateBytes := EstimateSeparateBytes(regionCount, regionCount*len(newPartEvent(0, 0).Entry.Value))
	require.True(t, separateBytes >= firstBytes && separateBytes < firstBytes*5/4, "separateBytes=%d, firstBytes=%d", separateBytes, firstBytes)
	require.InEpsilon(t, heapBytes, memoryBytes, 0.25)

	for id, part := range mirror.state.Parts {
		event := newPartEvent(id>>20, id%(1<<20))
		expected, err := decodePart(event.Entry)
		require.NoError(t, err)
		require.True(t, proto.Equal(expected.SnapshotPart, part.SnapshotPart))
		expected.Manifest.Files[0].File.ReplicaServerIds[0] = id // as a repair does
		require.NoError(t, mirror.applyEvents([]Event{newPutEvent(expected.SnapshotPart)}, 1, false))
		require.True(t, proto.Equal(expected.SnapshotPart, mirror.state.Parts[id].SnapshotPart))
		require.NoError(t, mirror.applyEvents([]Event{{Entry: event.Entry, Deleted: true}}, 1, false))
	}
	require.Zero(t, mirror.state.PartMemoryBytes)
	require.Empty(t, mirror.references.references)
}

// After many splits a file has thousands of distinct references, so comparing them takes quadratic time.
func TestPoolComparesNoOtherReferenceToTheSameFile(t *testing.T) {
	var pool referencePool
	var regionID byte
	addSplitPart := func() {
		regionID++
		reference := &pb.FileReference{File: &pb.StoredFile{Number: 1, ReplicaServerIds: []uint64{1, 2, 3}}, StartKey: []byte{regionID}}
		pool.addPart(SnapshotPart{SnapshotPart: &pb.SnapshotPart{Manifest: &pb.Manifest{Files: []*pb.FileReference{reference}}}})
	}
	addSplitPart()
	// A comparison with an earlier reference would now find it equal to the new one.
	for _, pooled := range pool.references {
		pooled.reference.StartKey = []byte{2}
	}
	addSplitPart()
	require.Len(t, pool.references, 2)
}
