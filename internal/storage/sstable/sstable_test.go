package sstable_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/blockcache"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
	"github.com/kobalt-grid/regiondb/internal/storage/sstable"
	"github.com/kobalt-grid/regiondb/internal/testing/sstabletest"
)

func formatKey(index int) []byte { return fmt.Appendf(nil, "key%07d", index) }

func newDelta(index, valueBytes int) *row.Delta {
	var builder row.Builder
	var delta row.Delta
	builder.AddCell(&row.Cell{Family: []byte("f"), Timestamp: int64(index + 1), Value: make([]byte, valueBytes)})
	builder.Build(formatKey(index), &delta)
	return &delta
}

// writeFile writes rowCount rows with the even indexes.
func writeFile(t *testing.T, rowCount, blockBytes int, prepare func(*sstable.Writer)) *sstabletest.File {
	file := &sstabletest.File{}
	writer := sstable.NewWriter(file, blockBytes)
	for index := range rowCount {
		require.NoError(t, writer.Add(newDelta(2*index, 8)))
	}
	if prepare != nil {
		prepare(writer)
	}
	_, err := writer.Finish()
	require.NoError(t, err)
	return file
}

func newQuery(sources ...merge.Source) *merge.Query {
	return &merge.Query{Sources: sources, MayBlock: true, Retention: merge.Retention{Schema: &pb.Schema{Families: []*pb.Family{{Name: "f"}}}}}
}

func scanKeys(query *merge.Query, keys row.Range, reverse bool) ([]string, error) {
	var page row.PageBuilder
	_, _, err := new(merge.Reader).Scan(query, keys, reverse, merge.Limits{Bytes: 4 << 20}, &page)
	var found []string
	var reader row.PageReader
	for reader.Reset(page.GetPage()); reader.Next(); {
		found = append(found, string(reader.Row.Key))
	}
	return found, err
}

func TestBoundsClipRowsAndRangeTombstones(t *testing.T) {
	const rowCount = 400
	blocks, random := blockcache.New(8<<20), rand.New(rand.NewPCG(1, 1))
	drawRange := func() row.Range {
		return row.Range{Start: formatKey(random.IntN(rowCount)), End: formatKey(random.IntN(2*rowCount + 9))}
	}
	for _, blockBytes := range []int{1, 200, 0} {
		older := writeFile(t, rowCount, blockBytes, nil)
		newer := writeFile(t, 0, blockBytes, func(writer *sstable.Writer) { writer.SetRangeTombstones([]row.Range{{}}) })
		rowTombstones := writeFile(t, 0, blockBytes, func(writer *sstable.Writer) {
			for index := 0; index < 2*rowCount; index += 6 {
				require.NoError(t, writer.Add(&row.Delta{Row: row.Row{Key: formatKey(index)}, Flags: row.Complete}))
			}
		})
		for range 200 {
			bounds, deleted, keys, reverse := drawRange(), drawRange(), drawRange(), random.IntN(2) == 0
			thinned := drawRange()
			query := newQuery(rowTombstones.Open(thinned, blocks), newer.Open(deleted, blocks), older.Open(bounds, blocks))
			var expectedKeys []string
			var reader merge.Reader
			for index := range 2 * rowCount {
				key := formatKey(index)
				isPresent := index%2 == 0 && bounds.Contains(key) && !deleted.Contains(key) && (index%6 != 0 || !thinned.Contains(key))
				if isPresent && keys.Contains(key) {
					expectedKeys = append(expectedKeys, string(key))
				}
				result, err := reader.GetRow(query, key)
				require.True(t, err == nil && isPresent == (result != nil), "key=%s, error=%v", key, err)
			}
			if reverse {
				slices.Reverse(expectedKeys)
			}
			actualKeys, err := scanKeys(query, keys, reverse)
			require.NoError(t, err)
			require.Equal(t, expectedKeys, actualKeys)
		}
	}
}

func TestReadersOfOneFileShareItsMetadata(t *testing.T) {
	file, blocks := writeFile(t, 1000, 4096, nil), blockcache.New(1<<20)
	var readers []*sstable.Reader
	var reservedBytes []uint64
	for index := range 3 {
		reference := &pb.FileReference{File: &pb.StoredFile{Number: 1, SizeBytes: uint64(file.Len())}, StartKey: formatKey(2 * index), EndKey: formatKey(2*index + 2)}
		readers = append(readers, sstable.Open(file, reference, blocks))
		keys, err := scanKeys(newQuery(readers[index]), row.Range{}, false)
		require.NoError(t, err)
		require.Equal(t, []string{string(formatKey(2 * index))}, keys)
		reservedBytes = append(reservedBytes, blocks.GetCounters().ReservedBytes)
	}
	require.Positive(t, reservedBytes[0])
	for _, reader := range readers {
		require.Equal(t, reservedBytes[0], blocks.GetCounters().ReservedBytes)
		reader.Close()
	}
	require.Zero(t, blocks.GetCounters().ReservedBytes)
}

func TestUncachedScanReadsAhead(t *testing.T) {
	file := writeFile(t, 50_000, 0, nil)
	for _, reverse := range []bool{false, true} {
		file.ReadCount = 0
		keys, err := scanKeys(newQuery(file.Open(row.Range{}, blockcache.New(1<<20))), row.Range{}, reverse)
		require.NoError(t, err)
		require.Len(t, keys, 50_000)
		require.Less(t, file.ReadCount, 25)
	}
}

const overlappingFileCount = 30

// readOverwrittenRow returns the error and the remaining charge of a get whose row is in each
// of overlappingFileCount files, and whose memory has room for the values of allowedCount.
func readOverwrittenRow(t *testing.T, valueBytes, allowedCount int, selection row.Selection) (chargedBytes int, _ error) {
	query, blocks, memory := newQuery(), blockcache.New(1<<20), admission.NewAllowance(allowedCount*valueBytes)
	for range overlappingFileCount {
		file := writeFile(t, 0, 0, func(writer *sstable.Writer) { require.NoError(t, writer.Add(newDelta(0, valueBytes))) })
		query.Sources = append(query.Sources, file.Open(row.Range{}, blocks))
	}
	query.Memory, query.Selection = &memory, &selection
	_, err := new(merge.Reader).GetRow(query, formatKey(0))
	return memory.GetChargedBytes(), err
}

func TestReadIsChargedForTheCachedFragmentOfEachFile(t *testing.T) {
	const valueBytes = blockcache.MaxBlockBytes / 2
	for _, selection := range []row.Selection{{}, {KeysOnly: true}} {
		_, err := readOverwrittenRow(t, valueBytes, overlappingFileCount/2, selection)
		require.ErrorIs(t, err, admission.ErrExhausted)
		chargedBytes, err := readOverwrittenRow(t, valueBytes, 2*overlappingFileCount, selection)
		require.NoError(t, err)
		require.Less(t, chargedBytes, overlappingFileCount*valueBytes/2, "the charges of the fragments end with the row")
	}
}

func TestReadIsChargedForTheDataBlockOfEachFile(t *testing.T) {
	_, err := readOverwrittenRow(t, 12<<10, overlappingFileCount/2, row.Selection{})
	require.ErrorIs(t, err, admission.ErrExhausted)
}

func TestEveryCorruptByteIsDetected(t *testing.T) {
	file := writeFile(t, 20, 100, func(writer *sstable.Writer) {
		require.NoError(t, writer.Add(newDelta(100, 20<<10)))
		writer.SetSideBlock([]byte("request ids"))
	})
	blocks := blockcache.New(1 << 20)
	readFile := func() error {
		source := file.Open(row.Range{}, blocks)
		if _, err := source.ReadSideBlock(); err != nil {
			return err
		}
		_, err := scanKeys(newQuery(source), row.Range{}, false)
		return err
	}
	require.NoError(t, readFile())
	for offset := range file.Bytes() {
		file.Bytes()[offset] ^= 0x10
		require.ErrorIs(t, readFile(), sstable.ErrCorrupt, "offset=%d", offset)
		file.Bytes()[offset] ^= 0x10
	}
	for length := file.Len() - 1; length >= 0; length-- {
		file.Truncate(length)
		require.ErrorIs(t, readFile(), sstable.ErrCorrupt, "length=%d", length)
	}
}

func TestPropertiesAndSideBlock(t *testing.T) {
	source := writeFile(t, 3, 0, func(writer *sstable.Writer) {
		require.NoError(t, writer.Add(&row.Delta{Row: row.Row{Key: []byte("z")}, Flags: row.Complete}))
		writer.SetRangeTombstones([]row.Range{{End: []byte("a")}})
		writer.SetSideBlock([]byte("request ids"))
	}).Open(row.Range{}, blockcache.New(0))
	properties, err := source.GetProperties()
	require.NoError(t, err)
	require.Equal(t, sstable.Properties{
		RowCount: 4, TombstoneCount: 1, DataBytes: uint64(3*newDelta(0, 8).GetSize() + 1),
		MinTimestamp: 1, MaxTimestamp: 5, FirstKey: formatKey(0), LastKey: []byte("z"),
	}, properties)
	sideBlock, err := source.ReadSideBlock()
	require.NoError(t, err)
	require.Equal(t, "request ids", string(sideBlock))
}

func TestWriterRejectsUnorderedKeys(t *testing.T) {
	writer := sstable.NewWriter(&sstabletest.File{}, 0)
	require.NoError(t, writer.Add(newDelta(1, 0)))
	require.ErrorContains(t, writer.Add(newDelta(1, 0)), "keys must ascend")
	_, err := writer.Finish()
	require.Error(t, err)
}

func TestSizeEstimateAndMiddleKey(t *testing.T) {
	file, blocks := writeFile(t, 50_000, 0, nil), blockcache.New(8<<20)
	whole, upperHalf := file.Open(row.Range{}, blocks), file.Open(row.Range{Start: formatKey(50_000)}, blocks)
	wholeSize, err := whole.EstimateSize(row.Range{})
	require.NoError(t, err)
	halfSize, err := upperHalf.EstimateSize(row.Range{})
	require.NoError(t, err)
	require.InEpsilon(t, wholeSize/2, halfSize, 0.05)

	middleKey, err := upperHalf.FindMiddleKey()
	require.NoError(t, err)
	require.True(t, row.Range{Start: formatKey(73_000), End: formatKey(77_000)}.Contains(middleKey), "key=%s", middleKey)
	for end, expectedKey := range map[int][]byte{10: nil, 11: nil, 13: formatKey(12)} {
		middleKey, err := file.Open(row.Range{Start: formatKey(10), End: formatKey(end)}, blocks).FindMiddleKey()
		require.NoError(t, err)
		require.Equal(t, expectedKey, middleKey, "end=%d", end)
	}
}
