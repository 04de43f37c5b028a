package row_test

import (
	"bytes"
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// drawBytes returns nil for an empty value, as decoders do.
func drawBytes(t *rapid.T, minLength, maxLength int) []byte {
	return append([]byte(nil), rapid.SliceOfN(rapid.SampledFrom([]byte{0, 'a', 0xff}), minLength, maxLength).Draw(t, "bytes")...)
}

func drawCells(t *rapid.T) []row.Cell {
	cells := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) row.Cell {
		return row.Cell{
			Family: drawBytes(t, 1, 1), Qualifier: drawBytes(t, 0, 1),
			Timestamp: rapid.Int64Min(0).Draw(t, "timestamp"), Value: drawBytes(t, 0, 200),
		}
	}), 0, 6).Draw(t, "cells")
	compareCells := func(a, b row.Cell) int {
		return cmp.Or(a.GetColumn().Compare(b.GetColumn()), cmp.Compare(b.Timestamp, a.Timestamp))
	}
	slices.SortFunc(cells, compareCells)
	return slices.CompactFunc(cells, func(a, b row.Cell) bool { return compareCells(a, b) == 0 })
}

func buildDelta(key []byte, cells []row.Cell) *row.Delta {
	var builder row.Builder
	for index := range cells {
		builder.AddCell(&cells[index])
	}
	var delta row.Delta
	builder.Build(key, &delta)
	return &delta
}

func requireEqualCells(t require.TestingT, expected, actual []row.Cell) {
	require.True(t, slices.EqualFunc(expected, actual, func(a, b row.Cell) bool {
		return a.GetColumn().Compare(b.GetColumn()) == 0 && a.Timestamp == b.Timestamp && bytes.Equal(a.Value, b.Value)
	}), "expected %v, actual %v", expected, actual)
}

func TestPageRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cellLists := rapid.SliceOfN(rapid.Custom(drawCells), 1, 7).Draw(t, "cellLists")
		expectedRows := rapid.SliceOfN(rapid.SampledFrom(cellLists), 0, 20).Draw(t, "rows")
		key, header := drawBytes(t, 1, 300), drawBytes(t, 0, 200)
		var page row.PageBuilder
		page.Reset(header)
		for _, cells := range expectedRows {
			page.AppendRow(&buildDelta(key, cells).Row)
		}
		require.Equal(t, len(expectedRows), page.GetRowCount())
		require.Len(t, page.GetBuffer(), len(header)+page.GetSize())

		var reader row.PageReader
		var unpacker row.Unpacker
		reader.Reset(page.GetPage())
		for _, expectedCells := range expectedRows {
			require.True(t, reader.Next())
			require.Equal(t, key, reader.Row.Key)
			cells, err := reader.Row.AppendCells(nil)
			require.NoError(t, err)
			requireEqualCells(t, expectedCells, cells)
			cells, err = unpacker.UnpackCells(&reader.Row, nil)
			require.NoError(t, err)
			requireEqualCells(t, expectedCells, cells)
		}
		require.False(t, reader.Next())
		require.NoError(t, reader.Err())
	})
}

func TestNextColumnReturnsNewestCellsInRange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cells, qualifiers := drawCells(t), row.Range{Start: drawBytes(t, 0, 1), End: drawBytes(t, 0, 1)}
		var reader row.CellReader
		var actual []row.Cell
		for reader.Reset(&buildDelta(nil, cells).Row); reader.NextColumn(qualifiers); {
			actual = append(actual, reader.Cell)
		}
		cells = slices.CompactFunc(cells, func(a, b row.Cell) bool { return a.GetColumn().Compare(b.GetColumn()) == 0 })
		requireEqualCells(t, slices.DeleteFunc(cells, func(cell row.Cell) bool { return !qualifiers.Contains(cell.Qualifier) }), actual)
	})
}

func TestDigestDistinguishesCells(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		first, second := buildDelta([]byte("a"), drawCells(t)), buildDelta([]byte("a"), drawCells(t))
		require.Equal(t, bytes.Equal(first.Append(nil), second.Append(nil)), bytes.Equal(first.GetDigest(), second.GetDigest()))
	})
}

var (
	family, qualifier = []byte("f"), []byte("q")
	exampleMutation   = row.Mutation{
		Condition: row.Condition{Kind: row.ConditionValueEquals, Family: family, Qualifier: qualifier, Value: []byte("old")},
		Operations: []row.Operation{
			{Kind: row.SetCell, Family: family, Qualifier: qualifier, Timestamp: row.ServerTimestamp, Value: []byte("new")},
			{Kind: row.SetCell, Family: family, Timestamp: 1<<63 - 1},
			{Kind: row.DeleteColumn, Family: family, Qualifier: qualifier, TimeRange: row.TimeRange{Start: 3, End: 9}},
			{Kind: row.Increment, Family: family, Amount: -5},
			{Kind: row.AddToCell, Family: family, Timestamp: 7, Amount: -5},
			{Kind: row.Append, Family: family, Value: []byte("tail")},
		},
		ElseOperations: []row.Operation{{Kind: row.DeleteFamily, Family: family}, {Kind: row.DeleteRow}},
	}
	exampleSelection = row.Selection{
		Families: [][]byte{family}, Columns: []row.Column{{Family: family, Qualifier: qualifier}},
		Qualifiers: row.NewPrefixRange(qualifier), TimeRange: row.TimeRange{Start: 1, End: 2}, MaxVersions: 3, KeysOnly: true,
	}
	exampleResult = row.Result{Matched: true, Cells: []row.Cell{{Family: family, Qualifier: qualifier, Timestamp: 7, Value: []byte("v")}}}
)

type codec interface {
	Append(buffer []byte) []byte
	Decode(input []byte) ([]byte, error)
}

func TestCodecsRoundTripAndRejectTruncation(t *testing.T) {
	for name, pair := range map[string][2]codec{
		"mutation":       {&exampleMutation, &row.Mutation{}},
		"selection":      {&exampleSelection, &row.Selection{}},
		"zero selection": {&row.Selection{}, &row.Selection{}},
		"result":         {&exampleResult, &row.Result{}},
		"range":          {&exampleSelection.Qualifiers, &row.Range{}},
		"delta":          {buildDelta([]byte("key"), exampleResult.Cells), &row.Delta{}},
	} {
		t.Run(name, func(t *testing.T) {
			expected, actual := pair[0], pair[1]
			encoded := expected.Append(nil)
			rest, err := actual.Decode(append(encoded, "rest"...))
			require.NoError(t, err)
			require.Equal(t, "rest", string(rest))
			require.Equal(t, expected, actual)
			for length := range encoded {
				_, err := actual.Decode(encoded[:length])
				require.ErrorIs(t, err, row.ErrMalformed, "length=%d", length)
			}
		})
	}
}

func TestValidationNamesTheCause(t *testing.T) {
	require.NoError(t, exampleMutation.Validate())
	require.NoError(t, exampleSelection.Validate())
	validateOperations := func(operations ...row.Operation) error { return (&row.Mutation{Operations: operations}).Validate() }
	largeCell := row.Operation{Kind: row.SetCell, Family: family, Value: make([]byte, row.MaxValueBytes)}
	for expectedText, err := range map[string]error{
		"row key length is 0":       row.ValidateKey(nil),
		"row key length is 4097":    row.ValidateKey(make([]byte, row.MaxKeyBytes+1)),
		"range bound length":        row.Range{End: make([]byte, row.MaxKeyBytes+2)}.Validate(),
		"operation count is 0":      validateOperations(),
		"unknown operation kind 9":  validateOperations(row.Operation{Kind: 9}),
		"family name length is 0":   validateOperations(row.Operation{Kind: row.SetCell}),
		"timestamp -2":              validateOperations(row.Operation{Kind: row.SetCell, Family: family, Timestamp: -2}),
		"qualifier length is 16385": validateOperations(row.Operation{Kind: row.SetCell, Family: family, Qualifier: make([]byte, row.MaxQualifierBytes+1)}),
		"value length":              validateOperations(row.Operation{Kind: row.Append, Family: family, Value: make([]byte, row.MaxValueBytes+1)}),
		"mutation size":             validateOperations(largeCell, largeCell),
		"no condition":              (&row.Mutation{ElseOperations: exampleMutation.ElseOperations}).Validate(),
		"time range [5, 4)":         (&row.Selection{TimeRange: row.TimeRange{Start: 5, End: 4}}).Validate(),
	} {
		require.ErrorIs(t, err, row.ErrInvalid, expectedText)
		require.ErrorContains(t, err, expectedText)
	}
}

func TestRangeOperations(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		first, second := row.Range{Start: drawBytes(t, 0, 2), End: drawBytes(t, 0, 2)}, row.Range{Start: drawBytes(t, 0, 2), End: drawBytes(t, 0, 2)}
		key := drawBytes(t, 1, 3)
		require.Equal(t, first.Contains(key) && second.Contains(key), first.Intersect(second).Contains(key))
		require.Equal(t, bytes.HasPrefix(key, first.Start), row.NewPrefixRange(first.Start).Contains(key))
		require.Equal(t, first.IsEmpty(), !first.Contains(first.Start))
	})
}

func TestRequestIDCarriesIssueTime(t *testing.T) {
	issueTime := time.UnixMicro(1_700_000_000_123_456)
	id := row.NewRequestID(issueTime)
	require.Equal(t, issueTime.UnixMicro(), id.GetIssueTime())
	require.NotEqual(t, id, row.NewRequestID(issueTime))
}

// FuzzDecoders checks that no input panics and that encoding is idempotent.
func FuzzDecoders(f *testing.F) {
	delta := buildDelta([]byte("key"), exampleResult.Cells)
	var page row.PageBuilder
	page.AppendRow(&delta.Row)
	for _, seed := range [][]byte{exampleMutation.Append(nil), exampleSelection.Append(nil), exampleResult.Append(nil), delta.Append(nil), page.GetPage()} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		for _, value := range []codec{&row.Selection{}, &row.Result{}, &row.Range{}, &row.Delta{}, &row.Mutation{}} {
			if _, err := value.Decode(input); err != nil {
				continue
			}
			if mutation, isMutation := value.(*row.Mutation); isMutation && mutation.Validate() != nil {
				continue
			}
			encoded := value.Append(nil)
			_, err := value.Decode(encoded)
			require.NoError(t, err)
			require.Equal(t, encoded, value.Append(nil))
		}
		var reader row.PageReader
		var unpacker row.Unpacker
		for reader.Reset(input); reader.Next(); {
			_, expectedErr := reader.Row.AppendCells(nil)
			_, err := unpacker.UnpackCells(&reader.Row, nil)
			require.Equal(t, expectedErr == nil, err == nil)
			var cells row.CellReader
			for cells.Reset(&reader.Row); cells.NextColumn(exampleSelection.Qualifiers); {
				require.True(t, exampleSelection.Qualifiers.Contains(cells.Cell.Qualifier))
			}
		}
	})
}
