package region

import (
	"bytes"
	"context"
	"math"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

const (
	// maxSampledKeyCount bounds the rows that a measurement reads from each file.
	maxSampledKeyCount = 128
	// A deletion with more than maxSampledTombstoneBytes counts as that of its whole row.
	maxSampledTombstoneBytes = 1 << 10
	// So do the deletions of one row that together have more than maxRowTombstoneBytes.
	maxRowTombstoneBytes = maxSampledKeyCount * maxSampledTombstoneBytes
)

// sampledDeletion deletes its whole row if it has no tombstones.
type sampledDeletion struct{ key, tombstones []byte }

// deletionSample has every 2^shift-th deletion. Stored deletions are never modified.
type deletionSample struct {
	deletions  []sampledDeletion
	totalCount uint64
	shift      uint
}

func (s *deletionSample) addDeletion(delta *row.Delta) {
	if s.totalCount%(1<<s.shift) == 0 {
		if len(s.deletions) == maxSampledKeyCount {
			thinned := make([]sampledDeletion, 0, maxSampledKeyCount)
			for pair := range slices.Chunk(s.deletions, 2) {
				thinned = append(thinned, pair[0])
			}
			s.deletions, s.shift = thinned, s.shift+1
		}
		added := sampledDeletion{key: bytes.Clone(delta.Key)}
		if delta.Flags&row.Complete == 0 && len(delta.Tombstones) <= maxSampledTombstoneBytes {
			added.tombstones = bytes.Clone(delta.Tombstones)
		}
		s.deletions = append(s.deletions, added)
	}
	s.totalCount++
}

// measureRowBytes returns what the row, family and column deletions of source hide of older. s samples those
// that measuredBytes does not include. The result is partial once ctx has ended.
func (s deletionSample) measureRowBytes(ctx context.Context, measuredBytes uint64, source merge.Source, older []*file) uint64 {
	measuredBytes += s.estimateRowBytes(ctx, older)
	if s.shift == 0 {
		return measuredBytes
	}
	return max(measuredBytes, estimateDeletedBytes(ctx, source, older))
}

// measureInheritedBytes returns how much of the inputBytes that the inputs of a compaction hid is still hidden
// by its output. The others lay in the inputs. The result is above the true value by up to the error of the sample.
func measureInheritedBytes(ctx context.Context, inputBytes uint64, output merge.Source, older []*file) uint64 {
	strideBytes := getSampleStride(older)
	if inputBytes <= strideBytes {
		return inputBytes
	}
	sampledBytes := estimateDeletedBytes(ctx, output, older)
	return min(inputBytes, sampledBytes+strideBytes+2*uint64(math.Sqrt(float64(sampledBytes)*float64(strideBytes))))
}

// estimateRowBytes returns what the deleted cells occupy in older. A row counts as at least its share of its file, because
// the index and the filter can be larger than the cells. The result only guides compaction, and writes may
// wait for it, so a file is not read again after a failure. The result is partial once ctx has ended.
func (s deletionSample) estimateRowBytes(ctx context.Context, older []*file) (sizeBytes uint64) {
	tombstonesByKey := map[string][][]byte{}
	for _, deletion := range s.deletions {
		tombstonesByKey[string(deletion.key)] = append(tombstonesByKey[string(deletion.key)], deletion.tombstones)
	}
	for _, olderFile := range older {
		var cellBytes, rowCount uint64
		for key, tombstoneLists := range tombstonesByKey {
			if ctx.Err() != nil {
				return sizeBytes
			}
			rowBytes, err := olderFile.reader.EstimateRowSize([]byte(key), selectDeletedColumns(tombstoneLists))
			if err != nil {
				break
			}
			weight := uint64(1)
			if len(tombstoneLists) == 1 { // A key that recurs stands for no other row.
				weight <<= s.shift
			}
			cellBytes, rowCount = cellBytes+rowBytes*weight, rowCount+min(rowBytes, 1)*weight
		}
		sizeBytes += max(cellBytes, estimateMeanRowBytes([]*file{olderFile}, rowCount))
	}
	return sizeBytes
}

// selectDeletedColumns takes the tombstones of each sampledDeletion of one row.
func selectDeletedColumns(tombstoneLists [][]byte) *row.Selection {
	selection := &row.Selection{}
	for _, tombstones := range tombstoneLists {
		if len(tombstones) == 0 {
			return &row.Selection{}
		}
		for decoder := row.NewDecoder(tombstones); !decoder.IsEmpty(); {
			if tombstone := decoder.ReadTombstone(); tombstone.IsFamily {
				selection.Families = append(selection.Families, tombstone.Column.Family)
			} else {
				selection.Columns = append(selection.Columns, tombstone.Column)
			}
		}
	}
	selection.SortColumns()
	return selection
}

// getSampleStride returns the distance between the stored bytes that estimateDeletedBytes samples.
func getSampleStride(older []*file) uint64 {
	strideBytes := uint64(1)
	for _, olderFile := range older {
		fileBytes, _ := olderFile.reader.EstimateSize(row.Range{})
		strideBytes += fileBytes / maxSampledKeyCount
	}
	return strideBytes
}

// estimateDeletedBytes returns what the row, family and column deletions of source hide of older. It samples the stored
// bytes, and so finds the few large rows that a sample of many deletions omits. The result is partial once ctx has ended.
func estimateDeletedBytes(ctx context.Context, source merge.Source, older []*file) (sizeBytes uint64) {
	strideBytes, deletions, deletedRanges := getSampleStride(older), merge.NewDeletions([]merge.Source{source}), listDeletedRanges(source)
	for _, olderFile := range older {
		keys, _ := olderFile.reader.SampleRowsBySize(ctx, strideBytes)
		sampleCounts := map[string]uint64{} // A large row is sampled many times.
		for _, key := range keys {
			if _, isInRange := merge.SearchRanges(deletedRanges, key); !isInRange {
				sampleCounts[string(key)]++
			}
		}
		for keyText, sampleCount := range sampleCounts {
			if ctx.Err() != nil {
				return sizeBytes
			}
			key := []byte(keyText)
			if tombstoneLists := listTombstones(deletions, key); len(tombstoneLists) > 0 {
				deletedBytes, _ := olderFile.reader.EstimateRowSize(key, selectDeletedColumns(tombstoneLists))
				rowBytes, _ := olderFile.reader.EstimateRowSize(key, &row.Selection{})
				sizeBytes += sampleCount * (strideBytes * deletedBytes / max(rowBytes, deletedBytes, 1))
			}
		}
	}
	return sizeBytes
}

// listDeletedRanges returns no range for an unreadable source.
func listDeletedRanges(source merge.Source) []row.Range {
	var properties merge.ScanProperties
	_ = source.GetScanProperties(&merge.Request{Selection: &row.Selection{}, MayBlock: true}, &properties)
	return properties.RangeTombstones
}

// listTombstones returns the argument of selectDeletedColumns for the row with key.
func listTombstones(deletions *merge.Deletions, key []byte) (tombstoneLists [][]byte) {
	deltas, _ := deletions.GetTombstones(key)
	tombstoneBytes := 0
	for _, delta := range deltas {
		if tombstoneBytes += len(delta.Tombstones); delta.Flags&row.Complete != 0 || tombstoneBytes > maxRowTombstoneBytes {
			return [][]byte{nil}
		}
		tombstoneLists = append(tombstoneLists, delta.Tombstones)
	}
	return tombstoneLists
}
