package merge

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

type itemKind uint8

// Tombstones sort before the cells that they may hide.
const (
	familyTombstoneItem itemKind = iota
	columnTombstoneItem
	cellItem
)

// item is a cell or a tombstone. A tombstone hides the cells of a greater age.
type item struct {
	row.Cell
	age  int32
	kind itemKind
}

func compareItems(left, right *item) int {
	if order := bytes.Compare(left.Family, right.Family); order != 0 {
		return order
	}
	if order := bytes.Compare(left.Qualifier, right.Qualifier); order != 0 {
		return order
	}
	return cmp.Or(int(left.kind)-int(right.kind), cmp.Compare(right.Timestamp, left.Timestamp), int(left.age-right.age))
}

// itemCursor reads either the selected cells or the tombstones of one delta.
type itemCursor struct {
	item
	tombstones row.Decoder
	cells      row.CellReader
	fragments  row.FragmentReader
	// versionCount counts the cells of the current column in the current fragment.
	versionCount   uint32
	isValueDropped bool
}

// maxRetainedValueBytes is the size above which only one cursor of a queue keeps its value.
const maxRetainedValueBytes = 256 << 10

// FragmentReloader is a row.FragmentReader that can read its current fragment again.
type FragmentReloader interface {
	// DropFragment ends the reader's reference to the current fragment.
	DropFragment()
	ReloadFragment() (*row.Row, error)
}

// dropValue frees the current fragment if it can be reloaded and has no further cell.
func (c *itemCursor) dropValue() {
	reloader, canReload := c.fragments.(FragmentReloader)
	if rest := c.cells; canReload && !rest.Next() {
		c.Family, c.Qualifier, c.Value = bytes.Clone(c.Family), bytes.Clone(c.Qualifier), nil
		c.cells, c.isValueDropped = row.CellReader{}, true
		reloader.DropFragment()
	}
}

func (c *itemCursor) reloadValue() error {
	fragment, err := c.fragments.(FragmentReloader).ReloadFragment()
	if err != nil {
		return err
	}
	var cells row.CellReader
	for cells.Reset(fragment); cells.Next(); {
		c.Value = cells.Cell.Value
	}
	return nil
}

func (c *itemCursor) advanceItem(selection *row.Selection) (hasItem bool, err error) {
	if c.kind != cellItem {
		return c.advanceTombstone(), nil
	}
	for !c.advanceCell(selection) {
		if c.fragments == nil {
			return false, nil
		}
		fragment, err := c.fragments.ReadFragment()
		if fragment == nil || err != nil {
			return false, err
		}
		c.cells.Reset(fragment)
	}
	c.Cell, c.isValueDropped = c.cells.Cell, false
	return true, nil
}

func (c *itemCursor) advanceTombstone() bool {
	if c.tombstones.IsEmpty() {
		return false
	}
	tombstone := c.tombstones.ReadTombstone()
	c.Family, c.Qualifier, c.kind = tombstone.Column.Family, tombstone.Column.Qualifier, columnTombstoneItem
	if tombstone.IsFamily {
		c.kind = familyTombstoneItem
	}
	return true
}

func (c *itemCursor) advanceCell(selection *row.Selection) bool {
	// Without an upper time bound, a selection's versions are each delta's newest.
	hasEnoughVersions := c.versionCount == selection.MaxVersions && selection.TimeRange.End == 0
	if c.cells.HasOlderVersion && !hasEnoughVersions {
		c.versionCount++
		return c.cells.Next()
	}
	c.versionCount = 1
	for c.cells.NextColumn(selection.Qualifiers) {
		if selection.HasAllColumns() || selection.HasColumn(c.cells.Cell.GetColumn()) {
			return true
		}
	}
	return false
}

// cellQueue yields the items of one row's deltas in order. It holds one item and
// one fragment per delta, however wide the row is, and one large value, however many files have one.
type cellQueue struct {
	selection *row.Selection
	cursors   []itemCursor
	// order lists the cursors that have an item, the first item last.
	order []*itemCursor
}

// openDeltas positions the queue at the first item of deltas, given newest first.
func (q *cellQueue) openDeltas(deltas []row.Delta, selection *row.Selection) error {
	q.selection, q.order = selection, q.order[:0]
	q.cursors = slices.Grow(q.cursors[:0], 2*len(deltas))
	for index := range deltas {
		delta := &deltas[index]
		if len(delta.Tombstones) > 0 {
			q.cursors = append(q.cursors, itemCursor{item: item{age: int32(index)}, tombstones: row.NewDecoder(delta.Tombstones)})
		}
		q.cursors = append(q.cursors, itemCursor{item: item{age: int32(index), kind: cellItem}, fragments: delta.Fragments})
		q.cursors[len(q.cursors)-1].cells.Reset(&delta.Row)
	}
	for index := range q.cursors {
		q.order = append(q.order, &q.cursors[index])
		if err := q.popItem(); err != nil {
			return err
		}
	}
	return nil
}

// closeDeltas drops the queue's references to the deltas.
func (q *cellQueue) closeDeltas() {
	clear(q.cursors)
	q.order = q.order[:0]
}

func (q *cellQueue) isEmpty() bool { return len(q.order) == 0 }

// peekCursor returns the cursor of the first item, which is valid until popItem.
func (q *cellQueue) peekCursor() *itemCursor { return q.order[len(q.order)-1] }

func (c *itemCursor) hasLargeValue() bool { return len(c.Value) > maxRetainedValueBytes }

func (q *cellQueue) popItem() error {
	index := len(q.order) - 1
	moved := q.order[index]
	if hasItem, err := moved.advanceItem(q.selection); !hasItem {
		if moved.hasLargeValue() {
			*moved = itemCursor{}
		}
		q.order = q.order[:index]
		return err
	}
	if moved.hasLargeValue() && slices.ContainsFunc(q.order[:index], (*itemCursor).hasLargeValue) {
		moved.dropValue()
	}
	for ; index > 0 && compareItems(&q.order[index-1].item, &moved.item) < 0; index-- {
		q.order[index] = q.order[index-1]
	}
	q.order[index] = moved
	return nil
}
