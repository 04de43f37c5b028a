package bulk

import (
	"bytes"
	"cmp"
	"context"
	"iter"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// tableCursors reads the stored versions that concern each staged cell, and retains none. A cell with row.ServerTimestamp
// concerns the same versions as the later cells of its column, so each kind has a scan, which starts at its first use.
type tableCursors struct{ serverTimestamps, explicitTimestamps *tableCursor }

func openTableCursors(ctx context.Context, scanner tableScanner, keys client.Range) *tableCursors {
	scanner.maxCellCount = maxPageCellCount
	return &tableCursors{openTableCursor(ctx, scanner, keys), openTableCursor(ctx, scanner, keys)}
}

func (c *tableCursors) stopScans() {
	c.serverTimestamps.stopScan()
	c.explicitTimestamps.stopScan()
}

// visitVersions visits the stored versions of staged's column down to minTimestamp, except for those that an earlier cell of
// the same kind has visited. versionCount includes those. The calls must follow the order of the staged cells.
func (c *tableCursors) visitVersions(key []byte, staged client.Cell, minTimestamp int64, visit func(*client.Cell)) (versionCount int, _ error) {
	cursor := c.explicitTimestamps
	if staged.Timestamp == row.ServerTimestamp {
		cursor = c.serverTimestamps
	}
	cursor.visitVersions(key, staged.GetColumn(), minTimestamp, visit)
	return cursor.versionCount, cursor.err
}

// tableCursor reads the cells of one scan on demand.
type tableCursor struct {
	readPart func() (client.Row, bool)
	stopScan func()
	// part has the unread cells of the last part of a row.
	part    client.Row
	isAtEnd bool
	err     error
	// versionCount is the number of visited versions in column of the row with key.
	key          []byte
	column       client.Column
	versionCount int
}

func openTableCursor(ctx context.Context, scanner tableScanner, keys client.Range) *tableCursor {
	cursor := &tableCursor{}
	cursor.readPart, cursor.stopScan = iter.Pull(func(yield func(client.Row) bool) {
		scanner.visitRow = func(part client.Row) error {
			if !yield(part) {
				return errStopped
			}
			return nil
		}
		cursor.err = scanner.scanRange(ctx, keys)
	})
	return cursor
}

func (c *tableCursor) visitVersions(key []byte, column client.Column, minTimestamp int64, visit func(*client.Cell)) {
	if !bytes.Equal(c.key, key) || c.column.Compare(column) != 0 {
		c.key, c.versionCount = append(c.key[:0], key...), 0
		c.column = client.Column{Family: append(c.column.Family[:0], column.Family...), Qualifier: append(c.column.Qualifier[:0], column.Qualifier...)}
	}
	for !c.isAtEnd {
		if len(c.part.Cells) == 0 {
			next, hasNext := c.readPart()
			c.part, c.isAtEnd = next, !hasNext
			continue
		}
		version := &c.part.Cells[0]
		order := cmp.Or(bytes.Compare(c.part.Key, key), compareColumn(*version, column))
		if order > 0 || order == 0 && version.Timestamp < minTimestamp {
			return
		}
		if order == 0 {
			c.versionCount++
			visit(version)
		}
		c.part.Cells = c.part.Cells[1:]
	}
}

func compareColumn(cell client.Cell, column client.Column) int {
	return cell.GetColumn().Compare(column)
}
