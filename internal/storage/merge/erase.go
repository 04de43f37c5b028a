package merge

import (
	"bytes"
	"context"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// eraser is the result of NewEraser.
type eraser struct {
	ctx      context.Context
	newer    *Deletions
	output   Output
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
		ctx: ctx, newer: NewDeletions(newer), output: output, older: Query{Sources: older, Retention: Retention{Schema: retention.Schema}, MayBlock: true},
	}
	e.combiner.setRules(retention, &row.Selection{})
	return e
}

// CopyBlock implements BlockOutput.
func (e *eraser) CopyBlock(block *columnar.Block) (bool, error) {
	output, takesBlocks := e.output.(BlockOutput)
	if !takesBlocks {
		return false, nil
	}
	if isTouched, err := e.newer.MayTouchBlock(block); isTouched || err != nil {
		return false, err
	}
	return output.CopyBlock(block)
}

func (e *eraser) Add(delta *row.Delta) error {
	tombstones, err := e.newer.GetTombstones(delta.Key)
	if err != nil {
		return err
	}
	if endsWithComplete(tombstones) {
		e.SkipRow()
		return nil
	}
	remainder := &e.remainder
	*remainder = *delta
	if len(tombstones) > 0 {
		combined, err := e.combiner.streamDeltas(append(tombstones, *delta), false)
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
