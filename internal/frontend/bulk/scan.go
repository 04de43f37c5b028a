package bulk

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// maxSingleRowPageCount bounds the search for the row that made a page fail, in
// case that row was deleted since.
const maxSingleRowPageCount = 50_000

// tableScanner reads rows of any size. A server refuses a row that exceeds one
// reply with ErrInvalid. Such a wide row is visited in several calls with the
// same key, in cell order, which together are one state of the row.
type tableScanner struct {
	table     *client.Table
	selection client.Selection
	keyTimes  client.TimeRange
	// maxCellCount, unless zero, is the number of cells from which a row counts as wide although it fits a reply.
	maxCellCount uint32
	// visitRow must not retain the row.
	visitRow func(client.Row) error
}

func (s *tableScanner) scanRange(ctx context.Context, keys client.Range) error {
	keys.Start = bytes.Clone(keys.Start)
	selection := s.selection
	selection.MaxCells = cmp.Or(s.maxCellCount, selection.MaxCells)
	for isSearching := false; ; isSearching = !isSearching {
		options := client.ScanOptions{Selection: &selection, KeyTimes: s.keyTimes}
		if isSearching { // A page fails as a whole, so only single-row pages locate the row.
			options.PageRows, options.Limit = 1, maxSingleRowPageCount
		}
		var scanErr error
		for next, err := range s.table.WithRowReuse().Scan(ctx, client.Range{Start: bytes.Clone(keys.Start), End: keys.End}, options) {
			scanErr = err
			if err != nil {
				break
			}
			if reachesCellLimit(next, s.maxCellCount) {
				err = s.readWideRow(ctx, next.Key)
			} else {
				err = s.visitRow(next)
			}
			if err != nil {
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

// reachesCellLimit reports whether a read with MaxCells of maxCellCount may have omitted cells of result.
func reachesCellLimit(result client.Row, maxCellCount uint32) bool {
	return maxCellCount > 0 && len(result.Cells) >= int(maxCellCount)
}

func (s *tableScanner) findFirstKey(ctx context.Context, keys client.Range) ([]byte, error) {
	selection := s.selection
	selection.KeysOnly = true
	for first, err := range s.table.Scan(ctx, keys, client.ScanOptions{Selection: &selection, Limit: 1, KeyTimes: s.keyTimes}) {
		return bytes.Clone(first.Key), err
	}
	return nil, nil
}
