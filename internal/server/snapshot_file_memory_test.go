package server

import (
	"runtime"
	"testing"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/openbug"
)

func TestRecordsOfSnapshotFilesFitTheMarginOfTheSmallestBudget(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	const fileCount, marginBytes = 120_000, 128 << 20 / 4
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	summaries := make([]*partSummary, fileCount)
	for number := range uint64(fileCount) {
		files := []*pb.FileReference{{File: &pb.StoredFile{Number: number, ReplicaServerIds: []uint64{1, 2, 3}}}}
		summaries[number] = sharedReferences{}.summarizePart(metastore.SnapshotPart{SnapshotPart: &pb.SnapshotPart{Manifest: &pb.Manifest{RegionId: number, Files: files}}})
	}
	runtime.GC()
	runtime.ReadMemStats(&after)
	runtime.KeepAlive(summaries)
	heldBytes := after.HeapAlloc - before.HeapAlloc
	openbug.RequireCorrect(t, heldBytes <= marginBytes, "the records of %d files take %d bytes outside the budget, expected at most %d", fileCount, heldBytes, marginBytes)
}
