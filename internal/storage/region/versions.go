package region

import (
	"cmp"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/storage/compaction"
)

// A version that MinVersions keeps in its own file expires once another source has a newer one. So the
// versions of a column must meet in one file. A region of one window merges all files for that. In any other,
// a compaction gives its rows the versions of the older files, and a purge then removes those rows there.

// getVersionMergeInterval returns for how many microseconds the versions of a column may stay
// in separate sources. It is zero unless a family has both a TTL and MinVersions.
func getVersionMergeInterval(schema *pb.Schema) (interval int64) {
	for _, family := range schema.Families {
		if family.TtlMicroseconds > 0 && family.MinVersions > 0 {
			interval = min(cmp.Or(interval, noExpiry), max(compaction.GetMaxExpiredAge(family.TtlMicroseconds, compaction.GetMaxObsoleteAge(schema)), minExpiryDelay.Microseconds()))
		}
	}
	return interval
}

// planVersionMerge returns a compaction of the versions that were written before dueTime, or none.
func (c *compactor) planVersionMerge(manifest *pb.Manifest, dueTime int64) compaction.Plan {
	r := c.region
	isDue := func(reference *pb.FileReference) bool { return reference.WriteTimestamp <= dueTime }
	windows := r.engine.config.Policy.ListWindows(manifest)
	if len(windows) == 1 {
		r.mutex.Lock()
		set := r.sources.Load()
		hasUnflushedCells := set != nil && set.active.hasCells
		r.mutex.Unlock()
		if (len(manifest.Files) > 1 || hasUnflushedCells) && slices.ContainsFunc(manifest.Files, isDue) {
			return compaction.Plan{Inputs: compaction.SelectAllFiles(manifest), NeedsFlush: hasUnflushedCells, Priority: 1}
		}
		return compaction.Plan{}
	}
	for _, window := range windows {
		for index := max(window.Start, 1); index < window.End; index++ {
			switch reference := manifest.Files[index]; {
			case !isDue(reference) || reference.Versions == pb.FileReference_VERSIONS_COMPLETE:
			case reference.Versions == pb.FileReference_VERSIONS_INCOMPLETE:
				return compaction.Plan{Inputs: compaction.SelectAllFiles(manifest), Priority: 1}
			default:
				return compaction.Plan{Inputs: compaction.Interval{Start: index, End: window.End}, Priority: 1}
			}
		}
	}
	return compaction.Plan{}
}

// requireCompleteVersions prepares next, the output of a compaction of inputs. A row that is completed
// deletes its older copies, as of the time of its write.
func (e *Engine) requireCompleteVersions(inputs compaction.Interval, next *sortedFile) {
	manifest := next.set.manifest
	if getVersionMergeInterval(manifest.Schema) == 0 || len(e.config.Policy.ListWindows(manifest)) == 1 {
		return
	}
	next.versions = pb.FileReference_VERSIONS_COMPLETE
	for _, reference := range inputs.ListFiles(manifest) {
		switch {
		case inputs.Start == 0:
		case reference.Versions == pb.FileReference_VERSIONS_UNSPECIFIED:
			next.deletionTimestamp = min(cmp.Or(next.deletionTimestamp, deletedNow), max(reference.WriteTimestamp, 1))
		case reference.Versions == pb.FileReference_VERSIONS_INCOMPLETE:
			// Another deletion would start another purge, which rewrites the file, and so on without end.
			next.versions = pb.FileReference_VERSIONS_INCOMPLETE
		}
	}
}

func (s *rowSink) describeVersions(next *sortedFile) pb.FileReference_Versions {
	if next.versions == pb.FileReference_VERSIONS_COMPLETE && s.hasIncompleteRow {
		return pb.FileReference_VERSIONS_INCOMPLETE
	}
	return next.versions
}
