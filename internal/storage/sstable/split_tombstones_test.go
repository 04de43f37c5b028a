package sstable_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/blockcache"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
	"github.com/kobalt-grid/regiondb/internal/storage/sstable"
)

func TestPartOfASplitHoldsOnlyItsOwnRangeTombstones(t *testing.T) {
	var tombstones []row.Range
	for index := range 1000 {
		tombstones = append(tombstones, row.Range{Start: formatKey(2 * index), End: formatKey(2*index + 1)})
	}
	file := writeFile(t, 1, 4096, func(writer *sstable.Writer) { writer.SetRangeTombstones(tombstones) })
	for _, expectedCount := range []int{0, 3} {
		reference := &pb.FileReference{File: &pb.StoredFile{SizeBytes: uint64(file.Len())}, StartKey: formatKey(1), EndKey: formatKey(2*expectedCount + 2)}
		var properties merge.ScanProperties
		require.NoError(t, sstable.Open(file, reference, blockcache.New(1<<20)).GetScanProperties(newRequest(), &properties))
		require.Equal(t, tombstones[1:1+expectedCount], properties.RangeTombstones)
		require.LessOrEqual(t, cap(properties.RangeTombstones), 2*expectedCount)
	}
}
