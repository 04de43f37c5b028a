package region

import (
	"cmp"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/regionclock"
	"github.com/kobalt-grid/regiondb/internal/storage/resolve"
)

// A Bigtable write of the current time is refused if a version with a server timestamp would hide it. A stored cell
// does not show who has dated it. It counts as dated by the server unless it is above the region's bound of
// server timestamps, or in the engine's clientCellCache. See journal/timestamp-origin.md.

// getServerTimestampBound returns a timestamp above which the server has dated no cell of the files of manifest.
func getServerTimestampBound(manifest *pb.Manifest) int64 {
	// A flush by release 0.6.0 changes the mark. Its merge may keep the left region's, but appends the right one's files.
	lastFile := getLastFile(manifest)
	hasSameFile := manifest.ServerTimestampBoundFileIncarnation == lastFile.GetIncarnation() && manifest.ServerTimestampBoundFileNumber == lastFile.GetNumber()
	if manifest.ServerTimestampBoundMark != manifest.TimestampMark || !hasSameFile {
		return manifest.TimestampMark
	}
	return manifest.ServerTimestampBound
}

// storeServerTimestampBound must follow each change of the manifest's TimestampMark or Files, or that mark is the bound.
func storeServerTimestampBound(manifest *pb.Manifest, bound int64) {
	manifest.ServerTimestampBound, manifest.ServerTimestampBoundMark = bound, manifest.TimestampMark
	lastFile := getLastFile(manifest)
	manifest.ServerTimestampBoundFileIncarnation, manifest.ServerTimestampBoundFileNumber = lastFile.GetIncarnation(), lastFile.GetNumber()
}

// getLastFile returns nil for a manifest without files.
func getLastFile(manifest *pb.Manifest) *pb.StoredFile {
	if len(manifest.Files) == 0 {
		return nil
	}
	return manifest.Files[len(manifest.Files)-1].File
}

// getServerTimestampBound covers the files and the records. The caller holds the mutex.
func (r *Region) getServerTimestampBound() int64 {
	return max(r.maxServerTimestamp, getServerTimestampBound(r.manifest))
}

// trackTimestampOrigin follows each new or replayed record with cells, of which the highest has maxCellTimestamp.
func (r *Region) trackTimestampOrigin(applied *record, maxCellTimestamp int64) {
	if !applied.hasClientTimestamps {
		// A higher cell has a client's timestamp, or follows a cell that has.
		r.maxServerTimestamp = max(r.maxServerTimestamp, min(maxCellTimestamp, row.RoundUp(applied.Timestamp, microsecondsPerMillisecond)))
	}
}

// getMinCurrentTimestamp returns the lowest explicit timestamp of mutation that may be a reading of its caller's clock.
func getMinCurrentTimestamp(mutation *row.Mutation, now *regionclock.WriteTime) int64 {
	return min(now.ClusterTime, cmp.Or(mutation.SenderTime, now.ClusterTime)) - row.MaxCallerDelay.Microseconds()
}

// cacheClientCells takes the list of operations that executed applies, before their resolution. It reports whether the
// server dates none of their cells. The versions that a deletion of a time range writes again keep their origin.
func (r *Region) cacheClientCells(executed *write, operations []row.Operation, now *regionclock.WriteTime) (hasClientTimestamps bool) {
	if now.IsReplay {
		return false
	}
	hasClientTimestamps, minTimestamp := true, getMinCurrentTimestamp(executed.mutation, now)
	for index := range operations {
		switch operation := &operations[index]; {
		case operation.HasExplicitTimestamp():
			if operation.Timestamp >= minTimestamp {
				r.engine.clientCells.addCell(r.tableID, executed.key, &row.Cell{Family: operation.Family, Qualifier: operation.Qualifier, Timestamp: operation.Timestamp})
			}
		case operation.Kind == row.SetCell || operation.Kind == row.Increment || operation.Kind == row.Append:
			hasClientTimestamps = false
		}
	}
	return hasClientTimestamps
}

// getCheckedTimes returns the argument of resolve.MayBeHidden for mutation, or the zero range if no operation is in it. It covers
// the versions that are not visible yet too, because mutation applies after them. The caller holds the mutex.
func (r *Region) getCheckedTimes(mutation *row.Mutation, now *regionclock.WriteTime) row.TimeRange {
	if mutation.Flags&row.HasRoundingCaller == 0 {
		return row.TimeRange{}
	}
	current := row.TimeRange{Start: getMinCurrentTimestamp(mutation, now), End: r.getServerTimestampBound()}
	var checked row.TimeRange
	for _, operations := range [...][]row.Operation{mutation.Operations, mutation.ElseOperations} {
		for index := range operations {
			if operation := &operations[index]; resolve.MayBeHidden(operation, current) && (checked.End == 0 || operation.Timestamp < checked.Start) {
				checked = row.TimeRange{Start: operation.Timestamp, End: current.End}
			}
		}
	}
	return checked
}
