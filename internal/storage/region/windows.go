package region

import (
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/compaction"
)

// overlapSampleCount rows of a new file are looked up in the older ones.
const overlapSampleCount = 32

// describeWindow sets the fields of a new file's reference that compaction.Policy.ListWindows and the expiry of whole files need.
func (s *rowSink) describeWindow(written *file, next *sortedFile, maxCellTimestamp int64) {
	j, reference := s.output.job, written.reference
	if j.engine.isBelowVersion4() {
		return
	}
	if s.isEmpty() { // The timestamp of removed rows would keep later imports in its window.
		return
	}
	clusterTime, _ := j.engine.config.Clock.ReadTime()
	if next.windowTimestamp != 0 {
		maxCellTimestamp = next.windowTimestamp
	}
	if clusterTime != 0 { // A cell in the future would keep every later file in its window.
		maxCellTimestamp = min(maxCellTimestamp, clusterTime)
	} else if next.windowTimestamp == 0 {
		maxCellTimestamp = 0
	}
	reference.WindowTimestamp, reference.LastExpiryTimestamp = max(maxCellTimestamp, 0), s.expiries.getLastExpiry()
	if policy := j.engine.config.Policy; next.olderCount > 0 && reference.ReferencedBytes >= policy.GetMinWindowBytes() && len(policy.ListWindows(next.set.manifest)) > 1 {
		reference.OverlapBytes = j.estimateOverlapBytes(written, next.set.files[:next.olderCount])
	}
}

// estimateOverlapBytes only guides compaction, so an unreadable file counts as having no row.
func (j *job) estimateOverlapBytes(written *file, older []*file) uint64 {
	sizeBytes, _ := written.reader.EstimateSize(row.Range{})
	strideBytes := sizeBytes/overlapSampleCount + 1
	keys, _ := written.reader.SampleRowsBySize(j.ctx, strideBytes)
	keys = slices.DeleteFunc(keys, func(key []byte) bool {
		return !slices.ContainsFunc(older, func(olderFile *file) bool {
			rowBytes, _ := olderFile.reader.EstimateRowSize(key, &row.Selection{})
			return rowBytes > 0
		})
	})
	return uint64(len(keys)) * strideBytes
}

// countUnmergedFiles is what the limits on the number of a region's files apply to.
func (e *Engine) countUnmergedFiles(manifest *pb.Manifest) int {
	return e.config.Policy.CountUnmergedFiles(manifest)
}

// selectCutTimestamp returns sortedFile.cutTimestamp for a compaction.
func (e *Engine) selectCutTimestamp(set *sourceSet, inputs compaction.Interval, expiryTime int64) int64 {
	if inputs.Start > 0 || e.isBelowVersion4() {
		return 0
	}
	properties, err := set.files[0].reader.GetProperties()
	if err != nil {
		return 0 // The compaction reports it.
	}
	return e.config.Policy.SelectCutTimestamp(set.manifest, inputs, expiryTime, properties.MinTimestamp, properties.MaxTimestamp)
}

// rowCutter is a merge.Output that divides whole rows between two files, whose order is therefore free.
// No file may be older than they are.
type rowCutter struct {
	older, newer *rowSink
	cutTimestamp int64
}

func (c rowCutter) Add(delta *row.Delta) error {
	if delta.MinTimestamp < c.cutTimestamp {
		return c.older.Add(delta)
	}
	return c.newer.Add(delta)
}

// CopyBlock implements merge.BlockOutput.
func (c rowCutter) CopyBlock(block *columnar.Block) (bool, error) {
	switch {
	case block.MaxTimestamp < c.cutTimestamp:
		return c.older.CopyBlock(block)
	case block.MinTimestamp >= c.cutTimestamp:
		return c.newer.CopyBlock(block)
	default:
		return false, nil
	}
}

func (c rowCutter) SetRangeTombstones(tombstones []row.Range) { c.older.SetRangeTombstones(tombstones) }

// SkipRow implements merge.SkipObserver.
func (c rowCutter) SkipRow() { c.older.SkipRow() }

// finishOlderFile returns no reference if the file has no row. The newer one has the request ids of next.
func (c rowCutter) finishOlderFile(next *sortedFile) ([]*pb.FileReference, error) {
	if c.older == nil || c.older.isEmpty() {
		return nil, nil
	}
	return c.older.finishFile(&sortedFile{set: next.set, expiryTime: next.expiryTime, writeTimestamp: next.writeTimestamp, windowTimestamp: c.cutTimestamp, versions: next.versions})
}
