package region

import (
	"bytes"
	"context"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/memtable"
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

// estimateRowBytes returns what the deleted cells occupy in older. The result only guides
// compaction, and writes may wait for it, so a file is not read again after a failure. The result is
// partial once ctx has ended.
func (s deletionSample) estimateRowBytes(ctx context.Context, older []*file) (sizeBytes uint64) {
	tombstonesByKey := map[string][][]byte{}
	for _, deletion := range s.deletions {
		tombstonesByKey[string(deletion.key)] = append(tombstonesByKey[string(deletion.key)], deletion.tombstones)
	}
	for _, olderFile := range older {
		for key, tombstoneLists := range tombstonesByKey {
			if ctx.Err() != nil {
				return sizeBytes
			}
			rowBytes, err := olderFile.reader.EstimateRowSize([]byte(key), selectDeletedColumns(tombstoneLists))
			if err != nil {
				break
			}
			if len(tombstoneLists) == 1 { // A key that recurs stands for no other row.
				rowBytes <<= s.shift
			}
			sizeBytes += rowBytes
		}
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

// estimateDeletedBytes returns what the deletions of snapshot hide of older. It samples the stored
// bytes, and so finds the few large rows that a sample of many deletions omits. The result is partial once ctx has ended.
func estimateDeletedBytes(ctx context.Context, snapshot *memtable.Snapshot, older []*file) (sizeBytes uint64) {
	strideBytes := uint64(1)
	for _, olderFile := range older {
		fileBytes, _ := olderFile.reader.EstimateSize(row.Range{})
		strideBytes += fileBytes / maxSampledKeyCount
	}
	for _, olderFile := range older {
		keys, _ := olderFile.reader.SampleRowsBySize(ctx, strideBytes)
		sampleCounts := map[string]uint64{} // A large row is sampled many times.
		for _, key := range keys {
			sampleCounts[string(key)]++
		}
		for keyText, sampleCount := range sampleCounts {
			if ctx.Err() != nil {
				return sizeBytes
			}
			key := []byte(keyText)
			if tombstoneLists := listTombstones(snapshot, key); len(tombstoneLists) > 0 {
				deletedBytes, _ := olderFile.reader.EstimateRowSize(key, selectDeletedColumns(tombstoneLists))
				rowBytes, _ := olderFile.reader.EstimateRowSize(key, &row.Selection{})
				sizeBytes += sampleCount * (strideBytes * deletedBytes / max(rowBytes, deletedBytes, 1))
			}
		}
	}
	return sizeBytes
}

// listTombstones returns the argument of selectDeletedColumns for the row with key.
func listTombstones(snapshot *memtable.Snapshot, key []byte) (tombstoneLists [][]byte) {
	request := &merge.Request{Selection: &row.Selection{}, MayBlock: true}
	request.SetKey(key)
	deltas, _ := snapshot.Get(request, nil)
	tombstoneBytes := 0
	for _, delta := range deltas {
		if tombstoneBytes += len(delta.Tombstones); delta.Flags&row.Complete != 0 || tombstoneBytes > maxRowTombstoneBytes {
			return [][]byte{nil}
		} else if len(delta.Tombstones) > 0 {
			tombstoneLists = append(tombstoneLists, delta.Tombstones)
		}
	}
	return tombstoneLists
}
