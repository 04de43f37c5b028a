package client

import (
	"fmt"
	"sync/atomic"
)

var errTableRecreated = fmt.Errorf("table was dropped and created again during the read: %w", ErrTableNotFound)

// tableBinding keeps the reads of a handle from a later table with the same name.
type tableBinding struct {
	// tableID is the highest id to which a request was routed before isFixed. A cached route may be of a dropped table.
	tableID atomic.Uint64
	isFixed atomic.Bool
}

// checkTableID accepts every id on a nil tableBinding.
func (b *tableBinding) checkTableID(tableID uint64) error {
	for b != nil {
		boundID := b.tableID.Load()
		switch {
		case tableID <= boundID:
			return nil
		case b.isFixed.Load():
			return errTableRecreated
		}
		b.tableID.CompareAndSwap(boundID, tableID)
	}
	return nil
}

func (extensions) BindTable(t *Table) {
	if !t.binding.isFixed.Load() {
		t.binding.isFixed.Store(true)
	}
}

// withBoundTable returns a handle that is bound to the table with tableID, unless t has a binding already.
func (t *Table) withBoundTable(tableID uint64) *Table {
	if t.binding != nil {
		return t
	}
	bound := *t
	bound.binding = new(tableBinding)
	bound.binding.tableID.Store(tableID)
	bound.binding.isFixed.Store(true)
	return &bound
}

func (extensions) WithBoundTable(t *Table, tableID uint64) *Table { return t.withBoundTable(tableID) }
