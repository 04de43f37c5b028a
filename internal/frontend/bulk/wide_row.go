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
	"github.com/kobalt-grid/regiondb/internal/frontend/bulk/spool"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// maxPinAttemptCount bounds the restarts of a row whose pin keeps ending.
const maxPinAttemptCount = 10

// wideRowReader reads one pinned state of a row, in parts that each fit a reply.
type wideRowReader struct {
	pinned    *client.PinnedRow
	selection client.Selection
	parts     spool.Spool
}

func (s *tableScanner) readWideRow(ctx context.Context, key []byte) (err error) {
	for range maxPinAttemptCount {
		err = s.readPinnedRow(ctx, key)
		if !errors.Is(err, client.ErrConflict) {
			break
		}
	}
	return err
}

// readPinnedRow visits no part until it has them all, because the pin can end.
func (s *tableScanner) readPinnedRow(ctx context.Context, key []byte) error {
	pinned, err := s.table.PinRow(ctx, key)
	if err != nil {
		return err
	}
	reader := wideRowReader{pinned: pinned, selection: s.selection}
	defer reader.parts.ReleaseFile()
	for index := 0; index < len(s.families) && err == nil; index++ {
		err = reader.readQualifierRange(ctx, s.families[index], client.Range{})
	}
	_ = pinned.Unpin(ctx)
	if err != nil {
		return err
	}
	var part client.Row
	return reader.parts.VisitRange(client.Range{}, func(record []byte, _ spool.Origin) error {
		if _, err := spool.DecodeRecord(record, &part); err != nil {
			return err
		}
		return s.visitRow(part)
	})
}

// readQualifierRange bisects qualifiers until the newest versions in a range fit
// one reply, which tells the range's columns.
func (r *wideRowReader) readQualifierRange(ctx context.Context, family client.Family, qualifiers client.Range) error {
	newest, err := r.pinned.Get(ctx, &client.Selection{
		Families: [][]byte{[]byte(family.Name)}, Qualifiers: qualifiers, TimeRange: r.selection.TimeRange, MaxVersions: 1,
	})
	if errors.Is(err, client.ErrInvalid) {
		middle := computeMidpoint(qualifiers)
		if !qualifiers.EndsAfter(middle) {
			return err
		}
		if err := r.readQualifierRange(ctx, family, client.Range{Start: qualifiers.Start, End: middle}); err != nil {
			return err
		}
		return r.readQualifierRange(ctx, family, client.Range{Start: middle, End: qualifiers.End})
	}
	newest.Cells = slices.DeleteFunc(newest.Cells, func(cell client.Cell) bool { return !r.selection.HasColumn(cell.GetColumn()) })
	switch {
	case err != nil || len(newest.Cells) == 0:
		return err
	case family.MaxVersions == 1 || r.selection.MaxVersions == 1:
		return r.parts.AddRow(newest, 0)
	default:
		return r.readColumns(ctx, newest.Cells)
	}
}

// readColumns reads the selected versions of consecutive columns of one family.
func (r *wideRowReader) readColumns(ctx context.Context, columns []client.Cell) error {
	selection := r.selection
	selection.Families, selection.Columns = [][]byte{columns[0].Family}, nil
	selection.Qualifiers = client.Range{Start: columns[0].Qualifier, End: row.AppendSuccessor(nil, columns[len(columns)-1].Qualifier)}
	if len(columns) == 1 {
		return r.readVersions(ctx, selection)
	}
	part, err := r.pinned.Get(ctx, &selection)
	if errors.Is(err, client.ErrInvalid) {
		if err := r.readColumns(ctx, columns[:len(columns)/2]); err != nil {
			return err
		}
		return r.readColumns(ctx, columns[len(columns)/2:])
	}
	part.Cells = slices.DeleteFunc(part.Cells, func(cell client.Cell) bool { return !r.selection.HasColumn(cell.GetColumn()) })
	if err != nil || len(part.Cells) == 0 {
		return err
	}
	return r.parts.AddRow(part, 0)
}

// readVersions pages through the one column that selection has, newest first.
func (r *wideRowReader) readVersions(ctx context.Context, selection client.Selection) error {
	remainingCount := cmp.Or(selection.MaxVersions, math.MaxUint32)
	for pageSize := uint32(1 << 16); remainingCount > 0; {
		selection.MaxVersions = min(pageSize, remainingCount)
		part, err := r.pinned.Get(ctx, &selection)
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
		if err := r.parts.AddRow(part, 0); err != nil || isLast {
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
