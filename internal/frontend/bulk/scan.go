package bulk

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"math/big"
	"slices"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// maxSingleRowPageCount bounds the search for the row that made a page fail, in
// case that row was deleted since.
const maxSingleRowPageCount = 50_000

// tableScanner reads rows of any size. A server refuses a row that exceeds one
// reply with ErrInvalid. Such a wide row is visited in several calls with the
// same key, in cell order.
type tableScanner struct {
	table     *client.Table
	families  []client.Family
	selection client.Selection
	// visitRow must not retain the row.
	visitRow func(client.Row) error
}

func (s *tableScanner) scanRange(ctx context.Context, keys client.Range) error {
	keys.Start = bytes.Clone(keys.Start)
	for isSearching := false; ; isSearching = !isSearching {
		options := client.ScanOptions{Selection: &s.selection}
		if isSearching { // A page fails as a whole, so only single-row pages locate the row.
			options.PageRows, options.Limit = 1, maxSingleRowPageCount
		}
		var scanErr error
		for next, err := range s.table.Scan(ctx, client.Range{Start: bytes.Clone(keys.Start), End: keys.End}, options) {
			if scanErr = err; err != nil {
				break
			}
			if err := s.visitRow(next); err != nil {
				return err
			}
			keys.Start = row.AppendSuccessor(keys.Start[:0], next.Key)
		}
		switch isRefused := errors.Is(scanErr, client.ErrInvalid); {
		case !isRefused && (scanErr != nil || !isSearching):
			return scanErr
		case isRefused && isSearching:
			key, err := s.findFirstKey(ctx, keys)
			if key == nil {
				return err
			}
			if err := s.readWideRow(ctx, key); err != nil {
				return err
			}
			keys.Start = row.AppendSuccessor(nil, key)
		}
	}
}

func (s *tableScanner) findFirstKey(ctx context.Context, keys client.Range) ([]byte, error) {
	selection := s.selection
	selection.KeysOnly = true
	for first, err := range s.table.Scan(ctx, keys, client.ScanOptions{Selection: &selection, Limit: 1}) {
		return bytes.Clone(first.Key), err
	}
	return nil, nil
}

func (s *tableScanner) readWideRow(ctx context.Context, key []byte) error {
	for _, family := range s.families {
		if err := s.readQualifierRange(ctx, key, family, client.Range{}); err != nil {
			return err
		}
	}
	return nil
}

// readQualifierRange bisects qualifiers until the newest versions in a range fit
// one reply, which tells the range's columns.
func (s *tableScanner) readQualifierRange(ctx context.Context, key []byte, family client.Family, qualifiers client.Range) error {
	newest, err := s.table.Get(ctx, key, &client.Selection{
		Families: [][]byte{[]byte(family.Name)}, Qualifiers: qualifiers, TimeRange: s.selection.TimeRange, MaxVersions: 1,
	})
	if errors.Is(err, client.ErrInvalid) {
		middle := computeMidpoint(qualifiers)
		if !qualifiers.EndsAfter(middle) {
			return err
		}
		if err := s.readQualifierRange(ctx, key, family, client.Range{Start: qualifiers.Start, End: middle}); err != nil {
			return err
		}
		return s.readQualifierRange(ctx, key, family, client.Range{Start: middle, End: qualifiers.End})
	}
	newest.Cells = slices.DeleteFunc(newest.Cells, func(cell client.Cell) bool { return !s.selection.HasColumn(cell.GetColumn()) })
	switch {
	case err != nil || len(newest.Cells) == 0:
		return err
	case family.MaxVersions == 1 || s.selection.MaxVersions == 1:
		return s.visitRow(newest)
	default:
		return s.readColumns(ctx, key, newest.Cells)
	}
}

// readColumns reads the selected versions of consecutive columns of one family.
func (s *tableScanner) readColumns(ctx context.Context, key []byte, columns []client.Cell) error {
	selection := s.selection
	selection.Families, selection.Columns = [][]byte{columns[0].Family}, nil
	selection.Qualifiers = client.Range{Start: columns[0].Qualifier, End: row.AppendSuccessor(nil, columns[len(columns)-1].Qualifier)}
	if len(columns) == 1 {
		return s.readVersions(ctx, key, selection)
	}
	part, err := s.table.Get(ctx, key, &selection)
	if errors.Is(err, client.ErrInvalid) {
		if err := s.readColumns(ctx, key, columns[:len(columns)/2]); err != nil {
			return err
		}
		return s.readColumns(ctx, key, columns[len(columns)/2:])
	}
	part.Cells = slices.DeleteFunc(part.Cells, func(cell client.Cell) bool { return !s.selection.HasColumn(cell.GetColumn()) })
	if err != nil || len(part.Cells) == 0 {
		return err
	}
	return s.visitRow(part)
}

// readVersions pages through the one column that selection has, newest first.
func (s *tableScanner) readVersions(ctx context.Context, key []byte, selection client.Selection) error {
	remainingCount := cmp.Or(selection.MaxVersions, math.MaxUint32)
	for pageSize := uint32(1 << 16); remainingCount > 0; {
		selection.MaxVersions = min(pageSize, remainingCount)
		part, err := s.table.Get(ctx, key, &selection)
		if errors.Is(err, client.ErrInvalid) && pageSize > 1 {
			pageSize = max(pageSize/8, 1)
			continue
		}
		if err != nil || len(part.Cells) == 0 {
			return err
		}
		selection.TimeRange.End = part.Cells[len(part.Cells)-1].Timestamp
		remainingCount -= uint32(len(part.Cells))
		isLast := len(part.Cells) < int(selection.MaxVersions) || selection.TimeRange.End <= selection.TimeRange.Start
		if err := s.visitRow(part); err != nil || isLast {
			return err
		}
	}
	return nil
}

// computeMidpoint returns a string above bounds.Start. It is below bounds.End
// unless the range holds only one string. Strings are base-256 fractions here,
// and an unbounded end is 1.
func computeMidpoint(bounds client.Range) []byte {
	length := max(len(bounds.Start), len(bounds.End)) + 1
	convertToNumber := func(text []byte) *big.Int {
		number := new(big.Int).SetBytes(text)
		return number.Lsh(number, uint(8*(length-len(text))))
	}
	sum := convertToNumber(bounds.End)
	if len(bounds.End) == 0 {
		sum.SetBit(sum, 8*length, 1)
	}
	sum.Add(sum, convertToNumber(bounds.Start))
	middle := bytes.TrimRight(sum.Rsh(sum, 1).FillBytes(make([]byte, length)), "\x00")
	if bytes.Compare(middle, bounds.Start) <= 0 {
		return row.AppendSuccessor(nil, bounds.Start)
	}
	return middle
}
