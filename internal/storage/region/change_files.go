package region

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/protocol/change"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/changelog"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

// writeChanges writes a change file. It returns nil if schema has no change retention, or
// if addEntries adds nothing.
func (j *job) writeChanges(schema *pb.Schema, addEntries func(writer *changelog.Writer, pace func(int) error) error) (reference *pb.FileReference, err error) {
	if schema.ChangeRetentionMicroseconds == 0 {
		return nil, nil
	}
	destination := &output{job: j}
	writer := changelog.NewWriter(destination)
	err = addEntries(writer, func(byteCount int) error {
		destination.paceBytes(byteCount)
		return j.ctx.Err()
	})
	if err == nil {
		reference, err = writer.Finish()
	}
	if err == nil && reference != nil {
		reference.File, err = destination.writer.Finish(j.ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("write a change file: %w", err)
	}
	return reference, nil
}

func (j *job) copyChanges(schema *pb.Schema, sources changelog.Sources) (*pb.FileReference, error) {
	sources.Store, sources.MayBlock = j.engine.config.Files, true
	return j.writeChanges(schema, func(writer *changelog.Writer, pace func(int) error) error {
		return sources.CopyEntries(j.keys, writer, pace)
	})
}

// writeRowChanges writes the changes of a write that deletes ranges and then adds sorted files.
// regionClock is a change.EncodeRegionClock.
func (j *job) writeRowChanges(deletedRanges []row.Range, files []*pb.FileReference, retention merge.Retention, regionClock []byte) (*pb.FileReference, error) {
	return j.writeChanges(retention.Schema, func(writer *changelog.Writer, pace func(int) error) error {
		set := j.engine.newSourceSet(&pb.Manifest{Schema: retention.Schema, Files: files}, nil, nil, nil)
		defer set.releaseReference()
		var clipped []row.Range
		for _, keys := range merge.UniteRanges(deletedRanges) {
			clipped = append(clipped, keys.Intersect(j.keys))
		}
		return writer.AddRows(j.ctx, slices.DeleteFunc(clipped, row.Range.IsEmpty), j.deletionCheck, set.fileSources, retention, regionClock, pace)
	})
}

// writeFamilyChange writes the change from previous to next, if their families differ.
func (j *job) writeFamilyChange(previous, next *pb.Schema, expiryTime int64) (*pb.FileReference, error) {
	if next.ChangeRetentionMicroseconds == 0 || slices.EqualFunc(previous.Families, next.Families, func(left, right *pb.Family) bool { return proto.Equal(left, right) }) {
		return nil, nil
	}
	return j.writeChanges(previous, func(writer *changelog.Writer, _ func(int) error) error {
		body, err := change.EncodeFamilies(j.keys, previous, next, expiryTime)
		if err != nil {
			return err
		}
		return writer.AddUntimedEntry(change.KindFamilies, body)
	})
}

// startChangeLogJob merges the change files of one region, or discards those that no commit has
// discarded within a base interval of their expiry.
func (s *scheduler) startChangeLogJob() {
	for {
		r, set := s.popRegion(changeLogJob, 1)
		if r == nil {
			return
		} else if set.manifest.ChangeLog == nil {
			continue
		}
		clusterTime, isExpiryFrozen := s.engine.config.Clock.ReadTime()
		manifest := set.manifest
		overdueTime := changelog.GetDiscardTime(manifest, clusterTime-manifest.Schema.GetRestoreBaseInterval().Microseconds())
		inputs := changelog.SelectMergeInputs(manifest, clusterTime)
		if inputs != nil || !isExpiryFrozen && changelog.HasFileBefore(manifest.ChangeLog, overdueTime) {
			s.startJob(r, changeLogJob, func() error { return mergeChangeFiles(r, manifest, inputs) })
		}
	}
}

// mergeChangeFiles replaces inputs, which are change files of manifest, by one. It commits a
// manifest even without inputs.
func mergeChangeFiles(r *Region, manifest *pb.Manifest, inputs []*pb.FileReference) error {
	merging := r.engine.newJob(r.lifetime, r.keys, manifest, pb.FilePurpose_FILE_PURPOSE_COMPACTION)
	defer merging.releaseFiles()
	changes, err := merging.copyChanges(manifest.Schema, changelog.Sources{Files: inputs})
	if err != nil {
		return err
	}
	return r.commitChange(r.lifetime, manifestUpdate{job: merging, update: func(next *pb.Manifest) {
		if hasChangeLog(next) {
			changelog.ReplaceFiles(next.ChangeLog, inputs, changes)
		}
	}})
}
