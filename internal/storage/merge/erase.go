package merge

import (
	"bytes"
	"context"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

type eraser struct {
	ctx    context.Context
	newer  []Source
	output Output
	lookup Request
	// deltas has the tombstones of newer for the current row.
	deltas   []row.Delta
	combiner Combiner
	// remainder is what stays of the current row.
	remainder row.Delta
	// older selects the cells of the older sources, even the expired ones.
	older  Query
	reader Reader
}

// NewEraser returns the Output for a Compact with older and retention. It passes on to output neither the cells
// that the tombstones of newer delete, nor the tombstones that hide no cell of older. newer is ordered
// newest first, and may lack any of the sources that are newer than the inputs.
func NewEraser(ctx context.Context, newer, older []Source, retention Retention, output Output) Output {
	e := &eraser{
		ctx: ctx, newer: newer, output: output, older: Query{Sources: older, Retention: Retention{Schema: retention.Schema}, MayBlock: true},
		lookup: Request{Selection: &row.Selection{}, MayBlock: true, Access: AccessScan},
	}
	e.combiner.setRules(retention, e.lookup.Selection)
	return e
}

// IsDeleted reports whether a source of newer has a tombstone for the row with key, or replaces it.
// lookup is the caller's, for reuse.
func IsDeleted(newer []Source, lookup *Request, key []byte) (bool, error) {
	tombstones, err := getTombstones(newer, lookup, key, nil)
	return len(tombstones) > 0, err
}

// getTombstones appends the deltas of key that delete older cells, without their own cells.
func getTombstones(sources []Source, lookup *Request, key []byte, deltas []row.Delta) ([]row.Delta, error) {
	lookup.SetKey(key)
	deltas, _, err := getDeltas(sources, lookup, deltas, nil)
	for index, delta := range deltas {
		deltas[index] = row.Delta{Row: row.Row{Key: key}, Flags: delta.Flags & row.Complete, Tombstones: delta.Tombstones}
	}
	return slices.DeleteFunc(deltas, func(delta row.Delta) bool { return delta.Flags == 0 && len(delta.Tombstones) == 0 }), err
}

func (e *eraser) Add(delta *row.Delta) (err error) {
	if e.deltas, err = getTombstones(e.newer, &e.lookup, delta.Key, e.deltas[:0]); err != nil {
		return err
	}
	if endsWithComplete(e.deltas) {
		e.SkipRow()
		return nil
	}
	remainder := &e.remainder
	*remainder = *delta
	if len(e.deltas) > 0 {
		combined, err := e.combiner.streamDeltas(append(e.deltas, *delta), false)
		if err != nil {
			return err
		}
		*remainder = *combined
		remainder.Tombstones = delta.Tombstones // Those of newer stay there.
	}
	isRowTombstone := remainder.Flags&row.Complete != 0 && !remainder.HasCells()
	if (isRowTombstone || len(remainder.Tombstones) > 0) && !e.hidesOlderCell(remainder) {
		remainder.Tombstones, isRowTombstone = nil, false
	}
	if !remainder.HasCells() && len(remainder.Tombstones) == 0 && !isRowTombstone {
		e.SkipRow()
		return nil
	}
	return e.output.Add(remainder)
}

// hidesOlderCell is true after an error too, so that the tombstones stay.
func (e *eraser) hidesOlderCell(delta *row.Delta) bool {
	selection := &row.Selection{KeysOnly: true}
	for decoder := row.NewDecoder(delta.Tombstones); !decoder.IsEmpty() && delta.Flags&row.Complete == 0; {
		if tombstone := decoder.ReadTombstone(); tombstone.IsFamily {
			selection.Families = append(selection.Families, tombstone.Column.Family)
		} else {
			selection.Columns = append(selection.Columns, tombstone.Column)
		}
	}
	e.older.Selection = selection
	found, err := e.reader.GetRow(&e.older, delta.Key)
	return found != nil || err != nil
}

// hidesOlderRow is true after an error too.
func (e *eraser) hidesOlderRow(keys row.Range) bool {
	e.older.Selection = &row.Selection{KeysOnly: true}
	for {
		var page row.PageBuilder
		resumeKey, isEnd, err := e.reader.Scan(&e.older, keys, false, Limits{RowCount: 1}, &page)
		if err != nil || e.ctx.Err() != nil || page.GetRowCount() > 0 {
			return true
		} else if isEnd {
			return false
		}
		keys.Start = bytes.Clone(resumeKey)
	}
}

func (e *eraser) SetRangeTombstones(tombstones []row.Range) {
	e.output.SetRangeTombstones(slices.DeleteFunc(slices.Clone(tombstones), func(keys row.Range) bool { return !e.hidesOlderRow(keys) }))
}

// SkipRow implements SkipObserver.
func (e *eraser) SkipRow() {
	if observer, isObserver := e.output.(SkipObserver); isObserver {
		observer.SkipRow()
	}
}
