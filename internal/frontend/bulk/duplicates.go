package bulk

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/bulk/spool"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// The values of ImportOptions.OnDuplicate.
const (
	OnDuplicateError = "error"
	OnDuplicateLast  = "last"
)

// maxReusedMapLength bounds the cost of clearing the map after each key.
const maxReusedMapLength = 64

// cellAssignment is the first line that gave a cell a value.
type cellAssignment struct {
	valueHash xxh3.Uint128
	origin    spool.Origin
}

// duplicateChecker counts the keys of records in key order, and finds lines that
// give one cell different values. It passes each distinct cell to retention, unless its
// key has one record whose cells are all kept.
type duplicateChecker struct {
	allowsConflicts bool
	fileNames       []string
	keyCount        int64
	hasRepeatedCell bool
	retention       retentionChecker

	// deferredKeys are those of the rows that need checkWideRow. If isDeferred is set, the last one is key.
	deferredKeys [][]byte
	isDeferred   bool
	// The counts of retention before the row of key.
	earlierExpiredCount, earlierDroppedCount int64

	key []byte
	// firstRecord is the first record of key, and empty once assignments has its cells.
	firstRecord []byte
	firstOrigin spool.Origin
	// assignments is indexed by the hash of a cell's family, qualifier and timestamp.
	assignments map[xxh3.Uint128]cellAssignment
	decoded     client.Row
	cellName    []byte
}

func (c *duplicateChecker) checkRecord(record []byte, from spool.Origin) error {
	if key := row.GetRecordKey(record); !bytes.Equal(key, c.key) {
		c.keyCount++
		c.isDeferred, c.earlierExpiredCount, c.earlierDroppedCount = false, c.retention.expiredCount, c.retention.droppedCount
		c.key, c.firstRecord, c.firstOrigin = append(c.key[:0], key...), append(c.firstRecord[:0], record...), from
		if options := c.retention.options; options.KeyTemplate != "" && options.Timestamp == "" && options.TimestampColumn == "" {
			return nil // A record has each column once, with the server's timestamp.
		}
		if _, err := spool.DecodeRecord(record, &c.decoded); err != nil || c.retention.keepsAllCells(c.decoded.Cells) {
			return err
		}
		return c.assignFirstRecord()
	}
	if c.isDeferred {
		return nil
	}
	if err := c.assignFirstRecord(); err != nil {
		return err
	}
	return c.assignRecord(record, from)
}

// deferRow removes the current row from the counts of retention, and makes checkRecord skip its further records.
func (c *duplicateChecker) deferRow() {
	if !c.isDeferred {
		c.isDeferred, c.deferredKeys = true, append(c.deferredKeys, bytes.Clone(c.key))
		c.retention.expiredCount, c.retention.droppedCount = c.earlierExpiredCount, c.earlierDroppedCount
		c.assignments, c.retention.columns = nil, nil
	}
}

// checkWideRow checks the row at rowIndex of rows. Its cells are sorted, so the maps need only one cell and one column.
func (c *duplicateChecker) checkWideRow(ctx context.Context, rows *wideRowSorter, rowIndex int) error {
	c.key, c.assignments, c.retention.columns = rows.keys[rowIndex], map[xxh3.Uint128]cellAssignment{}, map[xxh3.Uint128]versionCounts{}
	last := make([]client.Cell, 1)
	return rows.visitCells(ctx, rowIndex, func(cell client.Cell, from spool.Origin) error {
		if compareCells(last[0], cell) != 0 {
			clear(c.assignments)
		}
		if compareColumn(last[0], cell.GetColumn()) != 0 {
			clear(c.retention.columns)
		}
		last[0] = cell
		return c.assignCells(last, from)
	})
}

func (c *duplicateChecker) assignFirstRecord() error {
	record := c.firstRecord
	if len(record) == 0 {
		return nil
	}
	if c.assignments == nil || len(c.assignments) > maxReusedMapLength {
		c.assignments, c.retention.columns = map[xxh3.Uint128]cellAssignment{}, map[xxh3.Uint128]versionCounts{}
	}
	clear(c.assignments)
	clear(c.retention.columns)
	c.firstRecord = record[:0]
	return c.assignRecord(record, c.firstOrigin)
}

func (c *duplicateChecker) assignRecord(record []byte, from spool.Origin) error {
	if _, err := spool.DecodeRecord(record, &c.decoded); err != nil {
		return err
	}
	return c.assignCells(c.decoded.Cells, from)
}

func (c *duplicateChecker) assignCells(cells []client.Cell, from spool.Origin) error {
	var conflicts []*client.Cell
	var conflictOrigin spool.Origin
	for index := range cells {
		cell := &cells[index]
		columnName := row.AppendBytes(row.AppendBytes(c.cellName[:0], cell.Family), cell.Qualifier)
		c.cellName = binary.AppendVarint(columnName, cell.Timestamp)
		nameHash, valueHash := xxh3.Hash128(c.cellName), xxh3.Hash128(cell.Value)
		first, found := c.assignments[nameHash]
		c.hasRepeatedCell = c.hasRepeatedCell || found
		if !found {
			c.assignments[nameHash] = cellAssignment{valueHash, from}
			if err := c.retention.addVersion(columnName, cell); err != nil {
				return fmt.Errorf("%s: line %d: column %.64q of row %.64q %w", c.fileNames[from.GetFileIndex()], from.GetLine(), appendColumnName(nil, cell), c.key, err)
			}
		} else if first.valueHash != valueHash && !c.allowsConflicts {
			conflictOrigin, conflicts = cmp.Or(conflictOrigin, first.origin), append(conflicts, cell)
		}
	}
	if len(conflicts) > 0 {
		return c.describeConflicts(conflicts, from, conflictOrigin)
	}
	return nil
}

// describeConflicts names every column, because one of them is usually missing from the key.
func (c *duplicateChecker) describeConflicts(cells []*client.Cell, from, earlier spool.Origin) error {
	detail := fmt.Sprintf("line %d", earlier.GetLine())
	if earlier.GetFileIndex() != from.GetFileIndex() {
		detail += " of " + c.fileNames[earlier.GetFileIndex()]
	}
	var names []string
	for _, cell := range cells {
		names = append(names, string(appendColumnName(nil, cell)))
	}
	if len(names) > 1 {
		detail += "; also different: " + formatNames(names[1:])
	}
	return fmt.Errorf("%s: line %d: column %.64q of row %.64q is %.64q, but has another value in %s; "+
		"add the column that distinguishes these lines to --key, or pass --on-duplicate %s",
		c.fileNames[from.GetFileIndex()], from.GetLine(), names[0], c.key, cells[0].Value, detail, OnDuplicateLast)
}
