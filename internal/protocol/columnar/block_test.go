package columnar_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/testing/rowsets"
)

func encodeBlock(writer *columnar.Writer, deltas []row.Delta) []byte {
	for index := range deltas {
		writer.Add(&deltas[index])
	}
	return writer.Finish(nil)
}

func decodeBlock(block *columnar.Block) []row.Delta {
	deltas := make([]row.Delta, block.GetCount())
	for index := range deltas {
		block.DecodeDelta(nil, index, &deltas[index])
	}
	return deltas
}

// failFunction reports a disagreement. For a block that Validate refuses it does nothing.
type failFunction func(format string, arguments ...any)

func checkKeys(fail failFunction, keys *columnar.Keys, expected [][]byte) {
	for index, key := range slices.Backward(expected) {
		if actual := keys.AppendKey(nil, index); !bytes.Equal(actual, key) {
			fail("key %d is %q, expected %q", index, actual, key)
		}
		changed := slices.Concat(key, []byte{'0'})
		changed[index%len(changed)] += byte(index%3) - 1
		for _, target := range [][]byte{key, slices.Concat(key, []byte{0}), key[:index%(len(key)+1)], changed[:len(key)]} {
			expectedIndex, isExpected := slices.BinarySearchFunc(expected, target, bytes.Compare)
			if actual, isFound := keys.Search(target); actual != expectedIndex || isFound != isExpected {
				fail("Search(%q) = %d, %t, expected %d, %t", target, actual, isFound, expectedIndex, isExpected)
			}
		}
	}
}

// checkVectors compares every other way to read the rows [start, end) with deltas.
func checkVectors(fail failFunction, block *columnar.Block, deltas []row.Delta, start, end int) {
	var decoder columnar.RowDecoder
	decoder.Reset(block, columnar.AllColumns, start, end)
	codes, numbers, timestamps := make([]int64, end-start), make([]int64, end-start), make([]int64, end-start)
	builders := make([]row.Builder, end-start)
	for position := range block.Columns {
		column := &block.Columns[position]
		column.DecodeCodes(start, codes)
		column.DecodeNumbers(start, numbers)
		column.DecodeTimestamps(start, timestamps)
		for index, code := range codes {
			cell := row.Cell{Family: column.Family, Qualifier: column.Qualifier, Timestamp: timestamps[index], Value: column.GetString(code)}
			if code == columnar.CodeNumber {
				cell.Value = column.AppendValue(nil, numbers[index])
			}
			if code != columnar.CodeAbsent {
				builders[index].AddCell(&cell)
			}
		}
	}
	block.DecodeSuffixes(start, numbers)
	for index := start; index < end; index++ {
		expected, runIndex := &deltas[index], block.FindRun(index)
		if key := block.GetRun(runIndex).Format.AppendSuffix(block.AppendPrefix(nil, runIndex), uint64(numbers[index-start])); !bytes.Equal(key, expected.Key) {
			fail("run %d gives key %q, expected %q", runIndex, key, expected.Key)
		}
		if !columnar.HasColumnCells(decoder.GetState(index)) {
			continue
		}
		record, layout := decoder.AppendRecord(nil, index), block.AppendLayout(nil, decoder.GetColumnSet(index))
		if !bytes.Equal(record, expected.AppendRecord(nil)) || !bytes.Equal(layout, expected.Layout) {
			fail("row %d has record %q and layout %q, expected %+v", index, record, layout, expected)
		}
		var built row.Delta
		builders[index-start].Build(expected.Key, &built)
		actualCells, _ := built.AppendCells(nil)
		expectedCells, _ := expected.AppendCells(nil)
		if !slices.EqualFunc(actualCells, expectedCells, func(a, b row.Cell) bool {
			return a.GetColumn().Compare(b.GetColumn()) == 0 && a.Timestamp == b.Timestamp && bytes.Equal(a.Value, b.Value)
		}) {
			fail("row %d has cells %v in the vectors, expected %v", index, actualCells, expectedCells)
		}
	}
}

func checkBlock(fail failFunction, block *columnar.Block, deltas []row.Delta, random *rand.Rand) {
	var keys [][]byte
	for _, delta := range deltas {
		keys = append(keys, delta.Key)
	}
	checkKeys(fail, &block.Keys, keys)
	start := random.IntN(len(deltas))
	checkVectors(fail, block, deltas, start, start+1+random.IntN(len(deltas)-start))
	checkVectors(fail, block, deltas, 0, len(deltas))
}

func checkRoundTrip(t *testing.T, writer *columnar.Writer, block *columnar.Block, deltas []row.Delta) {
	t.Helper()
	if err := block.Reset(encodeBlock(writer, deltas)); err != nil {
		t.Fatal(err)
	}
	if err := block.Validate(); err != nil || block.GetCount() != len(deltas) {
		t.Fatalf("block has %d rows and error %v, expected %d rows", block.GetCount(), err, len(deltas))
	}
	for index, actual := range decodeBlock(block) {
		if !rowsets.AreEqual(&actual, &deltas[index]) {
			t.Fatalf("row %d is %+v, expected %+v", index, actual, deltas[index])
		}
	}
}

func TestRandomRowsRoundTrip(t *testing.T) {
	var writer columnar.Writer
	var block columnar.Block
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		deltas := rowsets.GenerateRandom(random, 1+random.IntN(columnar.MaxRowCount>>random.IntN(6)))
		checkRoundTrip(t, &writer, &block, deltas)
		checkBlock(t.Fatalf, &block, deltas, random)
	}
}

func TestKeysRoundTrip(t *testing.T) {
	var writer columnar.KeyWriter
	var keys columnar.Keys
	for seed := range uint64(100) {
		expected := rowsets.GenerateRandomKeys(rand.New(rand.NewPCG(seed, 0)), 5000)
		for _, key := range expected {
			writer.Add(key)
		}
		if err := keys.Reset(writer.Finish(nil)); err != nil {
			t.Fatal(err)
		}
		if err := keys.Validate(); err != nil {
			t.Fatal(err)
		}
		checkKeys(t.Fatalf, &keys, expected)
	}
}

func TestReadsDoNotAllocate(t *testing.T) {
	for seed := range uint64(20) {
		deltas := rowsets.GenerateRandom(rand.New(rand.NewPCG(seed, 0)), 200)
		encoded := encodeBlock(new(columnar.Writer), deltas)
		var block columnar.Block
		var decoder columnar.RowDecoder
		var delta row.Delta
		var buffer []byte
		allocationCount := testing.AllocsPerRun(3, func() {
			_ = block.Reset(encoded)
			decoder.Reset(&block, columnar.AllColumns, 0, len(deltas))
			for position := range deltas {
				index, _ := block.Search(deltas[position].Key)
				buffer = decoder.AppendRecord(block.DecodeDelta(buffer[:0], index, &delta), index)
			}
		})
		if allocationCount > 0 {
			t.Fatalf("seed %d: %v allocations, expected 0", seed, allocationCount)
		}
	}
}

// FuzzBlock requires that no bytes cause a panic, and that all reads of a valid block agree.
func FuzzBlock(f *testing.F) {
	for seed := range uint64(60) {
		if encoded := encodeBlock(new(columnar.Writer), rowsets.GenerateRandom(rand.New(rand.NewPCG(seed, 0)), 70)); len(encoded) < 2000 {
			f.Add(encoded)
		}
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var block columnar.Block
		if block.Reset(encoded) != nil {
			return
		}
		fail := t.Fatalf
		if block.Validate() != nil {
			fail = func(string, ...any) {}
		}
		checkBlock(fail, &block, decodeBlock(&block), rand.New(rand.NewPCG(uint64(len(encoded)), 0)))
	})
}

// FuzzWriter requires that any bytes in the fields of a delta come back, among regular rows too.
func FuzzWriter(f *testing.F) {
	f.Add([]byte("m#1700000100"), []byte("\x03\x01fq"), []byte("\x0c1.5"), int64(7), uint8(1))
	f.Add([]byte("m#2013-02-30T00:00:00Z"), []byte("\x03\x01fq\x02a"), []byte("\x84\x001\x05\x001"), int64(-1), uint8(4))
	f.Fuzz(func(t *testing.T, key, layout, data []byte, timestamp int64, flags uint8) {
		odd := row.Delta{Row: row.Row{Key: key, Layout: layout, Data: data, MinTimestamp: timestamp}, Flags: row.Flags(flags % 8)}
		if row.ValidateKey(key) != nil || odd.GetSize() > columnar.MaxDeltaBytes {
			return
		}
		deltas := rowsets.GenerateRandom(rand.New(rand.NewPCG(uint64(flags/8), 0)), 5)
		if index, isFound := slices.BinarySearchFunc(deltas, key, func(delta row.Delta, key []byte) int { return bytes.Compare(delta.Key, key) }); !isFound {
			checkRoundTrip(t, new(columnar.Writer), new(columnar.Block), slices.Insert(deltas, index, odd))
		}
	})
}
