package row_test

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

type unpackedRow struct {
	key   []byte
	cells []row.Cell
}

// copyPage returns the rows before the first error. getExpectedCount gives each argument of CopyRows.
func copyPage(copier *row.Copier, page []byte, getExpectedCount func() int) (rows []unpackedRow, err error) {
	var reader row.PageReader
	for reader.Reset(page); ; {
		copies, err := copier.CopyRows(&reader, getExpectedCount())
		if err != nil {
			return rows, err
		}
		if copies.GetRowCount() == 0 {
			return rows, reader.Err()
		}
		for index := range copies.GetRowCount() {
			key, cells := copies.GetRow(index)
			rows = append(rows, unpackedRow{key, cells})
		}
	}
}

// requireCopiesMatchReader also overwrites the input, and all that can be reached from a row, before it compares the next.
func requireCopiesMatchReader(t require.TestingT, copier *row.Copier, page []byte, getExpectedCount func() int) {
	input := bytes.Clone(page)
	rows, copyErr := copyPage(copier, input, getExpectedCount)
	clear(input)
	var reader row.PageReader
	var err error
	for reader.Reset(page); err == nil && reader.Next(); {
		var expectedCells []row.Cell
		if expectedCells, err = reader.Row.AppendCells(nil); err == nil {
			require.NotEmpty(t, rows)
			require.Equal(t, reader.Row.Key, rows[0].key)
			requireEqualCells(t, expectedCells, rows[0].cells)
			fields := [][]byte{rows[0].key}
			for _, cell := range rows[0].cells {
				fields = append(fields, cell.Family, cell.Qualifier, cell.Value)
			}
			for _, field := range fields {
				copy(field[:cap(field)], bytes.Repeat([]byte("x"), cap(field)))
			}
			clear(rows[0].cells[:cap(rows[0].cells)])
			rows = rows[1:]
		}
	}
	require.Empty(t, rows)
	require.Equal(t, err == nil && reader.Err() == nil, copyErr == nil)
}

func TestCopiesMatchTheirRowsAndShareNothing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cellLists := rapid.SliceOfN(rapid.Custom(drawCells), 1, 4).Draw(t, "cellLists")
		var page row.PageBuilder
		for _, cells := range rapid.SliceOfN(rapid.SampledFrom(cellLists), 0, 10).Draw(t, "runs") {
			cells, key := slices.Clone(cells), drawBytes(t, 1, 200)
			if rapid.Bool().Draw(t, "isOneWrite") {
				cells = slices.CompactFunc(cells, func(a, b row.Cell) bool { return a.GetColumn().Compare(b.GetColumn()) == 0 })
				for index := range cells {
					cells[index].Timestamp = 7
				}
			}
			if len(cells) > 0 && rapid.IntRange(0, 9).Draw(t, "sizeClass") == 9 {
				cells[0].Value = make([]byte, rapid.IntRange(4000, 20_000).Draw(t, "valueBytes"))
			}
			for index := range rapid.IntRange(1, 60).Draw(t, "runLength") {
				page.AppendRow(&buildDelta(fmt.Append(slices.Clip(key), index), cells).Row)
			}
		}
		var copier row.Copier
		requireCopiesMatchReader(t, &copier, page.GetPage(), func() int { return rapid.IntRange(1, 500).Draw(t, "expectedCount") })
	})
}

func FuzzCopier(f *testing.F) {
	var page row.PageBuilder
	family := []byte("f")
	for _, cells := range [][]row.Cell{
		{{Family: family, Value: []byte("a")}, {Family: family, Qualifier: []byte("q"), Value: make([]byte, 40)}},
		{{Family: family, Timestamp: 300, Value: []byte("new")}, {Family: family}, {Family: family, Qualifier: []byte("q")}},
		{{Family: family}},
	} {
		page.AppendRow(&buildDelta([]byte("a"), cells).Row)
		page.AppendRow(&buildDelta([]byte("b"), cells).Row)
		f.Add(bytes.Clone(page.GetPage()), uint8(3))
	}
	f.Fuzz(func(t *testing.T, input []byte, expectedCount uint8) {
		requireCopiesMatchReader(t, new(row.Copier), input, func() int { return 1 + int(expectedCount) })
	})
}

func TestCopyOfAKeyHasNilCells(t *testing.T) {
	var page row.PageBuilder
	page.AppendRow(&row.Row{Key: []byte("key")})
	rows, err := copyPage(new(row.Copier), page.GetPage(), func() int { return 1 })
	require.NoError(t, err)
	require.Equal(t, []unpackedRow{{key: []byte("key")}}, rows)
}

func TestKeptRowRetainsOneBlock(t *testing.T) {
	measureHeap := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	const keptCount = 200
	var page row.PageBuilder
	page.AppendRow(&buildDelta([]byte("a"), []row.Cell{{Family: []byte("f")}}).Row)
	page.AppendRow(&buildDelta([]byte("b"), []row.Cell{{Family: []byte("f"), Value: make([]byte, 1<<20)}}).Row)
	var copier row.Copier
	var kept []unpackedRow
	initialBytes := measureHeap()
	for range keptCount {
		rows, err := copyPage(&copier, page.GetPage(), func() int { return 1 << 20 })
		require.NoError(t, err)
		kept = append(kept, rows[0])
	}
	require.Less(t, measureHeap()-initialBytes, int64(2*keptCount*row.MaxCopyBlockBytes))
	runtime.KeepAlive(kept)
	runtime.KeepAlive(&page)
}
