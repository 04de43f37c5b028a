package region

import (
	"cmp"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/storage/compaction"
)

// The result of an append or an increment has its cell, and that of a range deletion a key.
// A file keeps them with its request ids, also after the row was deleted.

// getInheritedResultTime returns the InheritedResultTime that a rewrite of the file has.
func getInheritedResultTime(reference *pb.FileReference) int64 {
	if reference.MayHaveResultData() && (reference.ReferencedBytes < reference.File.SizeBytes || reference.WriteTimestamp == 0) {
		return reference.NewestRequestTime
	}
	return reference.InheritedResultTime
}

// hasOverdueResults reports whether the file has kept result data for as long as it may keep a deleted cell.
func hasOverdueResults(reference *pb.FileReference, clusterTime int64) bool {
	return reference.WriteTimestamp != 0 && reference.MayHaveResultData() &&
		clusterTime-cmp.Or(reference.NewestRequestTime, reference.WriteTimestamp) >= compaction.MaxObsoleteAge.Microseconds()
}

func isMarkedForErasure(files []*pb.FileReference) bool {
	return slices.ContainsFunc(files, (*pb.FileReference).GetIsMarkedForErasure)
}
