package bulk

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/frontend/bulk/spool"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// maxPinAttemptCount bounds the restarts of a row whose pin keeps ending.
const maxPinAttemptCount = 10

// maxPageCellCount is the number of cells that the first read of a family or a column requests.
const maxPageCellCount = 1 << 16

// wideRowReader reads one pinned state of a row, in parts that each fit a reply.
type wideRowReader struct {
	pinned       *client.PinnedRow
	selection    client.Selection
	maxCellCount uint32
	parts        spool.Spool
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
	reader := wideRowReader{pinned: pinned, selection: s.selection, maxCellCount: s.maxCellCount}
	reader.parts.MaxSpillCount = 1
	defer reader.parts.ReleaseFile()
	families := extension.ListPinnedFamilies(pinned)
	for index := 0; index < len(families) && err == nil; index++ {
		err = reader.readFamily(ctx, families[index])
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

// readFamily pages through the newest versions of family, which tell its columns.
func (r *wideRowReader) readFamily(ctx context.Context, family client.Family) error {
	if len(r.selection.Columns) == 0 && !r.selection.HasColumn(client.Column{Family: []byte(family.Name), Qualifier: r.selection.Qualifiers.Start}) {
		return nil
	}
	selection := client.Selection{
		Families: [][]byte{[]byte(family.Name)}, Qualifiers: r.selection.Qualifiers, TimeRange: r.selection.TimeRange, MaxVersions: 1, MaxCells: maxPageCellCount,
	}
	for {
		newest, err := r.pinned.Get(ctx, &selection)
		if errors.Is(err, client.ErrInvalid) && selection.MaxCells > 1 {
			selection.MaxCells = max(selection.MaxCells/8, 1)
			continue
		}
		if errors.Is(err, client.ErrNotFound) && !errors.Is(err, client.ErrTableNotFound) {
			return nil // The region got the family after the pin.
		}
		if err != nil || len(newest.Cells) == 0 {
			return err
		}
		selection.Qualifiers.Start = row.AppendSuccessor(nil, newest.Cells[len(newest.Cells)-1].Qualifier)
		isLast := len(newest.Cells) < int(selection.MaxCells) || selection.Qualifiers.IsEmpty()
		selection.MaxCells = min(2*selection.MaxCells, maxPageCellCount)
		newest.Cells = slices.DeleteFunc(newest.Cells, func(cell client.Cell) bool { return !r.selection.HasColumn(cell.GetColumn()) })
		switch {
		case len(newest.Cells) == 0:
		case family.MaxVersions == 1 || r.selection.MaxVersions == 1:
			err = r.parts.AddRow(newest, 0)
		default:
			err = r.readColumns(ctx, newest.Cells)
		}
		if err != nil || isLast {
			return err
		}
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
	selection.MaxCells = cmp.Or(r.maxCellCount, selection.MaxCells)
	part, err := r.pinned.Get(ctx, &selection)
	if errors.Is(err, client.ErrInvalid) || reachesCellLimit(part, r.maxCellCount) {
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
	for pageSize := uint32(maxPageCellCount); remainingCount > 0; {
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
