package sstable_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/blockcache"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
	"github.com/kobalt-grid/regiondb/internal/storage/sstable"
	"github.com/kobalt-grid/regiondb/internal/testing/rowsets"
	"github.com/kobalt-grid/regiondb/internal/testing/sstabletest"
)

func newRequest() *merge.Request {
	return &merge.Request{Selection: &row.Selection{}, MayBlock: true, Access: merge.AccessScan}
}

// listDeltas returns copies in ascending order. prepare may be nil.
func listDeltas(t *testing.T, source merge.Source, request *merge.Request, start []byte, prepare func(merge.BlockIterator)) (deltas []row.Delta) {
	iterator := source.NewIterator(request)
	defer iterator.Close()
	if prepare != nil {
		prepare(iterator.(merge.BlockIterator))
	}
	delta, err := iterator.Seek(start)
	for ; delta != nil; delta, err = iterator.Next() {
		deltas = append(deltas, rowsets.CloneDelta(delta))
	}
	require.NoError(t, err)
	if request.Reverse {
		slices.Reverse(deltas)
	}
	return deltas
}

func requireEqualDeltas(t *testing.T, expected, actual []row.Delta) {
	t.Helper()
	require.Equal(t, len(expected), len(actual))
	for index := range expected {
		if !rowsets.AreEqual(&expected[index], &actual[index]) {
			t.Fatalf("delta %d is %+v, expected %+v", index, actual[index], expected[index])
		}
	}
}

func searchDeltas(deltas []row.Delta, key []byte) (int, bool) {
	return slices.BinarySearchFunc(deltas, key, func(delta row.Delta, key []byte) int { return bytes.Compare(delta.Key, key) })
}

// drawKey returns a stored key, or one near it.
func drawKey(random *rand.Rand, deltas []row.Delta) []byte {
	key := slices.Clone(deltas[random.IntN(len(deltas))].Key)
	switch random.IntN(6) {
	case 0:
		return key[:1+random.IntN(len(key))]
	case 1:
		return append(key, '0')
	case 2:
		key[len(key)-1-random.IntN(min(len(key), 4))]++
	}
	return key
}

// checkFile compares the reads of random parts of file with deltas.
func checkFile(t *testing.T, random *rand.Rand, file *sstabletest.File, deltas []row.Delta) {
	for round := range 4 {
		var bounds row.Range
		expected := deltas
		if round%2 == 1 {
			keys := [][]byte{drawKey(random, deltas), drawKey(random, deltas)}
			slices.SortFunc(keys, bytes.Compare)
			bounds = row.Range{Start: keys[0], End: keys[1]}
			expected = slices.DeleteFunc(slices.Clone(deltas), func(delta row.Delta) bool { return !bounds.Contains(delta.Key) })
		}
		source, request := file.Open(bounds, blockcache.New(int64(random.IntN(2))<<23)), newRequest()
		if round < 2 {
			require.NoError(t, file.Open(bounds, blockcache.New(0)).CheckIndex(0, 1, func(int) error { return nil }))
		}
		if round == 0 {
			source.MarkForeign()
			requireEqualDeltas(t, deltas, listDeltas(t, source, request, nil, nil))
			continue
		}
		for range 200 {
			request.SetKey(drawKey(random, deltas))
			index, isFound := searchDeltas(expected, request.Key)
			actual, err := source.Get(request, nil)
			require.NoError(t, err)
			mayContain, err := source.MayContain(request)
			require.True(t, err == nil && isFound == (len(actual) == 1) && (mayContain || !isFound), "key=%q", request.Key)
			requireEqualDeltas(t, expected[index:index+len(actual)], actual)
			checkBound(t, source, expected, index, request.Key, random.IntN(2) == 0)
		}
		start := drawKey(random, deltas)
		index, _ := searchDeltas(expected, start)
		request.Limits.RowCount, request.Access = random.IntN(3), merge.Access(random.IntN(3))
		requireEqualDeltas(t, expected[index:], listDeltas(t, source, request, start, nil))
		request.Reverse = true
		requireEqualDeltas(t, expected[:index], listDeltas(t, source, request, start, nil))

		middleKey, err := source.FindMiddleKey()
		middleIndex, isFound := searchDeltas(expected, middleKey)
		require.True(t, err == nil && (isFound && middleIndex > 0 || len(expected) < 2), "middleKey=%q, error=%v", middleKey, err)
		samples, err := source.SampleKeys(row.Range{}, 5)
		require.True(t, err == nil && slices.IsSortedFunc(samples, func(a, b row.KeySample) int { return bytes.Compare(a.EndKey, b.EndKey) }))
	}
}

// checkBound requires that the bound for a scan from key, whose lower bound in deltas is index, passes no row.
func checkBound(t *testing.T, source merge.Source, deltas []row.Delta, index int, key []byte, reverse bool) {
	request, order := newRequest(), 1
	if request.Keys.Start = key; reverse {
		request.Keys, request.Reverse, order, index = row.Range{End: key}, true, -1, index-1
	}
	var properties merge.ScanProperties
	require.NoError(t, source.GetScanProperties(request, &properties))
	if index >= 0 && index < len(deltas) && len(properties.Bound) > 0 && bytes.Compare(properties.Bound, deltas[index].Key) == order {
		t.Fatalf("bound %q from key %q passes row %q", properties.Bound, key, deltas[index].Key)
	}
}

func TestBothVersionsReturnRandomRows(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		deltas := rowsets.GenerateRandom(random, 1+random.IntN(4000))
		var previous, file sstabletest.File
		writer := sstable.NewWriter(&file, []int{0, 0, 300}[random.IntN(3)])
		writer.SelectsCodecAtRandom = seed%3 > 0
		require.Equal(t, writeDeltas(t, newVersionWriter(&previous, 3), deltas), writeDeltas(t, writer, deltas), "seed=%d", seed)
		checkFile(t, random, &file, deltas)
	}
}

func TestSizesOfShapes(t *testing.T) {
	const rowCount = 40_000
	// Any other shape may be at most as large as in version 3, plus a hundredth.
	maxRowBytes := map[string]float64{
		"ingested": 8.2, "live": 11.6, "one-column": 1.3, "absent-readings": 11.9, "corrected": 11.8, "status-rows": 11.8,
		"iso-keys": 11.7, "binary-keys": 11.6, "decimal-text": 1.4, "decimal-register": 1.6, "doubles": 1.4, "column-tombstones": 11.9,
	}
	for _, shape := range rowsets.Shapes {
		deltas, blocks := rowsets.Generate(shape, rowCount), blockcache.New(8<<20)
		var previous, file sstabletest.File
		writeDeltas(t, newVersionWriter(&previous, 3), deltas)
		writeDeltas(t, newVersionWriter(&file, 4), deltas)
		require.Less(t, float64(file.Len()), 1.01*float64(previous.Len()), shape)
		if limit, isRegular := maxRowBytes[shape]; isRegular {
			require.Less(t, float64(file.Len())/rowCount, limit, shape)
			openWarmFile(t, &file, blocks)
			require.Less(t, float64(blocks.GetCounters().ReservedBytes)/rowCount, 0.15, shape)
		}
		if shape != "wide-rows" {
			checkFile(t, rand.New(rand.NewPCG(1, 1)), &file, deltas)
		}
	}
}

func TestCodecFollowsAChangeOfTheRows(t *testing.T) {
	var deltas []row.Delta
	var separateBytes int
	for index, shape := range []string{"live", "json", "one-column", "blobs", "live"} {
		var file sstabletest.File
		part := rowsets.Generate(shape, 60_000)
		for position := range part {
			part[position].Key = append([]byte{byte('a' + index)}, part[position].Key...)
		}
		writeDeltas(t, newVersionWriter(&file, 4), part)
		deltas, separateBytes = append(deltas, part...), separateBytes+file.Len()
	}
	var file sstabletest.File
	writeDeltas(t, newVersionWriter(&file, 4), deltas)
	require.InEpsilon(t, separateBytes, file.Len(), 0.02)
	checkFile(t, rand.New(rand.NewPCG(1, 1)), &file, deltas)
}

func TestFlushHasColumnarBlocksOnlyForLongSeries(t *testing.T) {
	const rowCount = 40_000
	for shape, expectedShare := range map[string]float64{"one-day": 0, "live": 1, "status-rows": 1} {
		file := new(sstabletest.File)
		writer := newVersionWriter(file, 4)
		writer.IsFlush, writer.SelectsCodecAtRandom = true, false
		writeDeltas(t, writer, rowsets.Generate(shape, rowCount))
		iterator, columnarCount := openWarmFile(t, file, blockcache.New(8<<20)).NewIterator(newRequest()), 0
		delta, err := iterator.Seek(nil)
		for ; delta != nil; delta, err = iterator.Next() {
			if block, _, _ := iterator.(merge.BlockIterator).GetBlock(); block != nil {
				columnarCount++
			}
		}
		iterator.Close()
		require.NoError(t, err)
		require.InDelta(t, expectedShare, float64(columnarCount)/rowCount, 0.02, shape)
	}
}

func TestRunsAnswerForAnAbsentKeyWithoutARead(t *testing.T) {
	deltas, file := rowsets.Generate("absent-readings", 20_000), new(sstabletest.File)
	writeDeltas(t, newVersionWriter(file, 4), deltas)
	source, request := openWarmFile(t, file, blockcache.New(8<<20)), newRequest()
	require.Nil(t, source.LocateFilterLine(new(merge.Request)))
	file.ReadCount = 0
	absentCount := 0
	for _, delta := range rowsets.Generate("live", 20_000) {
		if _, isFound := searchDeltas(deltas, delta.Key); !isFound {
			request.SetKey(delta.Key)
			actual, err := source.Get(request, nil)
			require.True(t, err == nil && len(actual) == 0)
			absentCount++
		}
	}
	require.Greater(t, absentCount, 500)
	require.Zero(t, file.ReadCount)
}

func TestRestrictedIteratorOmitsOnlyBlocksOutsideTheTimestamps(t *testing.T) {
	for _, shape := range []string{"live", "json", "row-tombstones", "corrected"} {
		deltas, file, random := rowsets.Generate(shape, 30_000), new(sstabletest.File), rand.New(rand.NewPCG(1, 1))
		properties := writeDeltas(t, newVersionWriter(file, 4), deltas)
		source, request := openWarmFile(t, file, blockcache.New(1<<20)), newRequest()
		listRows := func(lowest, highest int64) []row.Delta {
			request.Reverse = !request.Reverse
			return listDeltas(t, source, request, nil, func(iterator merge.BlockIterator) { iterator.RestrictTimestamps(lowest, highest) })
		}
		file.ReadCount = 0
		require.Empty(t, listRows(properties.MaxTimestamp+1, math.MaxInt64))
		require.Empty(t, listRows(0, properties.MinTimestamp-1))
		require.Zero(t, file.ReadCount)
		for range 20 {
			cells, _ := deltas[random.IntN(len(deltas))].AppendCells(nil)
			if len(cells) == 0 {
				continue
			}
			lowest, highest := cells[0].Timestamp-random.Int64N(2)*3600e6, cells[0].Timestamp
			actual := listRows(lowest, highest)
			require.Less(t, len(actual), len(deltas)/3, shape)
			for _, delta := range deltas {
				cells, _ = delta.AppendCells(cells[:0])
				if slices.ContainsFunc(cells, func(cell row.Cell) bool { return cell.Timestamp >= lowest && cell.Timestamp <= highest }) {
					_, isFound := searchDeltas(actual, delta.Key)
					require.True(t, isFound, "shape=%s, key=%s", shape, delta.Key)
				}
			}
		}
	}
}

func TestCompactionCopiesOnlyTheBlocksThatItWouldNotChange(t *testing.T) {
	const rowCount = 30_000
	deltas, older := rowsets.Generate("live", rowCount), new(sstabletest.File)
	deltas[5000].Flags = 0
	deltas[9000] = row.Delta{Row: row.Row{Key: deltas[9000].Key}, Flags: row.Complete}
	properties := writeDeltas(t, newVersionWriter(older, 4), deltas)
	for seed := range uint64(6) {
		random, newer := rand.New(rand.NewPCG(seed, 0)), new(sstabletest.File)
		writer, start := newVersionWriter(newer, 4), random.IntN(rowCount-1000)
		writer.SetRangeTombstones([]row.Range{{Start: deltas[start].Key, End: deltas[start+1+random.IntN(999)].Key}})
		var patches []row.Delta
		for index := random.IntN(8000); index < rowCount; index += 1 + random.IntN(8000) {
			patches = append(patches, row.Delta{Row: row.Row{Key: deltas[index].Key}, Flags: row.Complete})
		}
		writeDeltas(t, writer, patches)
		family := &pb.Family{Name: rowsets.Family, TtlMicroseconds: int64(seed%2) * (properties.MaxTimestamp - deltas[1000].MinTimestamp)}
		retention := merge.Retention{Schema: &pb.Schema{Families: []*pb.Family{family}}, Now: properties.MaxTimestamp}
		blocks, bounds := blockcache.New(0), row.Range{Start: deltas[random.IntN(500)].Key, End: deltas[rowCount-1-random.IntN(500)].Key}
		sources := []merge.Source{newer.Open(row.Range{}, blocks), older.Open(bounds, blocks)}

		var merged, copied sstabletest.File
		mergingWriter, output := newVersionWriter(&merged, 4), &sstabletest.CopyingOutput{Writer: newVersionWriter(&copied, 4)}
		require.NoError(t, merge.Compact(t.Context(), sources, nil, retention, mergingWriter))
		require.NoError(t, merge.Compact(t.Context(), sources, nil, retention, output))
		require.Equal(t, writeDeltas(t, mergingWriter, nil), writeDeltas(t, output.Writer, nil))
		require.Greater(t, output.CopiedRowCount, rowCount/2)
		require.InEpsilon(t, merged.Len(), copied.Len(), 0.02)
		checkFile(t, random, &copied, listDeltas(t, merged.Open(row.Range{}, blocks), newRequest(), nil, nil))
	}
}

func TestCompactionCopiesNoBlockWhoseLastRowIsReplaced(t *testing.T) {
	deltas, older, newer := rowsets.Generate("live", 3000), new(sstabletest.File), new(sstabletest.File)
	writeDeltas(t, newVersionWriter(older, 4), deltas)
	source := older.Open(row.Range{}, blockcache.New(0))
	lastKeys, err := source.SampleKeys(row.Range{}, 100)
	require.NoError(t, err)
	var tombstones []row.Delta
	for _, sample := range lastKeys {
		index, isFound := searchDeltas(deltas, sample.EndKey)
		require.True(t, isFound)
		tombstones, deltas = append(tombstones, row.Delta{Row: row.Row{Key: sample.EndKey}, Flags: row.Complete}), slices.Delete(deltas, index, index+1)
	}
	writeDeltas(t, newVersionWriter(newer, 4), tombstones)
	var merged sstabletest.File
	output := &sstabletest.CopyingOutput{Writer: newVersionWriter(&merged, 4)}
	require.NoError(t, merge.Compact(t.Context(), []merge.Source{newer.Open(row.Range{}, blockcache.New(0)), source}, nil, shapeRetention, output))
	writeDeltas(t, output.Writer, nil)
	require.Zero(t, output.CopiedRowCount)
	requireEqualDeltas(t, deltas, listDeltas(t, merged.Open(row.Range{}, blockcache.New(0)), newRequest(), nil, nil))
}

// The samples hold the same rows: some of each of rowsets.Shapes but the wide rows, and random ones. That of
// version 4 has small blocks of both codecs. Never write them again: the digest is of the deltas that were added.
func TestStoredSamplesAreRead(t *testing.T) {
	for version := 3; version <= 4; version++ {
		content, err := os.ReadFile(fmt.Sprintf("testdata/version%d.sst", version))
		require.NoError(t, err)
		file, digest := &sstabletest.File{Buffer: *bytes.NewBuffer(content)}, sha256.New()
		source := file.Open(row.Range{}, blockcache.New(0))
		actualVersion, err := source.GetFormatVersion()
		require.True(t, err == nil && int(actualVersion) == version)
		deltas := listDeltas(t, source, newRequest(), nil, nil)
		for _, delta := range deltas {
			digest.Write(delta.Append(nil))
		}
		require.Equal(t, "4cd436c21a3e3e3265df0181ee839e17462b1312184cfc0888d7f886a77ef588", hex.EncodeToString(digest.Sum(nil)))
		checkFile(t, rand.New(rand.NewPCG(1, 1)), file, deltas)
	}
}

// FuzzColumnarFile requires that a file returns the rows of any valid block that is copied into it.
func FuzzColumnarFile(f *testing.F) {
	for seed := range uint64(30) {
		var writer columnar.Writer
		for _, delta := range rowsets.GenerateRandom(rand.New(rand.NewPCG(seed, 0)), 40) {
			writer.Add(&delta)
		}
		if encoded := writer.Finish(nil); len(encoded) < 1000 {
			f.Add(encoded)
		}
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var block columnar.Block
		if block.Reset(encoded) != nil || block.Validate() != nil || len(encoded) > 16<<10 {
			return
		}
		deltas, file := make([]row.Delta, block.GetCount()), new(sstabletest.File)
		for index := range deltas {
			block.DecodeDelta(nil, index, &deltas[index])
		}
		writer := sstable.NewWriter(file, 1)
		isAdded, err := writer.AddBlock(&block)
		require.True(t, isAdded && err == nil)
		writeDeltas(t, writer, nil)
		checkFile(t, rand.New(rand.NewPCG(1, 1)), file, deltas)
	})
}
