package filter

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/kobalt-grid/regiondb/client"
)

// maxExtraCellCount bounds the copies that interleaves and sinks add to one row.
// A chain of interleaves would otherwise grow it exponentially.
const maxExtraCellCount = 1 << 18

// Cell is a cell that passed a filter.
type Cell struct {
	client.Cell
	Label string
}

// Evaluator is the reusable memory for filtering rows one after another.
type Evaluator struct {
	ctx                context.Context
	key                []byte
	cells              []Cell
	sinkCells          []Cell
	maxCellCount       int
	rowCost, sliceCost int
	// err ends the evaluation of the row.
	err error
}

// FilterRow returns the cells of a row that was read with plan.Selection. They
// are valid as long as stored is, and until the next call.
func (e *Evaluator) FilterRow(ctx context.Context, plan *Plan, stored client.Row) ([]Cell, error) {
	cellCount := len(stored.Cells)
	e.ctx, e.key, e.maxCellCount, e.rowCost, e.err = ctx, stored.Key, cellCount+maxExtraCellCount, 0, nil
	e.cells, e.sinkCells = slices.Grow(e.cells[:0], cellCount)[:cellCount], e.sinkCells[:0]
	for index := range e.cells {
		e.cells[index].Cell, e.cells[index].Label = stored.Cells[index], ""
	}
	cells := e.runChain(plan.remainder, e.cells)
	if len(e.sinkCells) > 0 {
		cells = sortCells(append(cells, e.sinkCells...))
	}
	if e.err != nil {
		return nil, e.err
	}
	return cells, nil
}

func (e *Evaluator) runChain(steps chain, cells []Cell) []Cell {
	for index := 0; index < len(steps) && len(cells) > 0 && e.addCost(len(cells)); index++ {
		cells = steps[index].apply(e, cells)
	}
	return cells
}

func (e *Evaluator) runInterleave(branches []chain, cells []Cell) []Cell {
	var output, input []Cell
	for _, branch := range branches {
		input = append(input[:0], cells...)
		output = e.appendBounded(output, e.runChain(branch, input))
	}
	return sortCells(output)
}

func (e *Evaluator) appendBounded(output, cells []Cell) []Cell {
	if len(output)+len(cells) > e.maxCellCount {
		e.err = newError("filter adds over %d copies of cells to row %.64q", maxExtraCellCount, e.key)
		return nil
	}
	return append(output, cells...)
}

func sortCells(cells []Cell) []Cell {
	slices.SortStableFunc(cells, func(a, b Cell) int {
		return cmp.Or(bytes.Compare(a.Family, b.Family), bytes.Compare(a.Qualifier, b.Qualifier), cmp.Compare(b.Timestamp, a.Timestamp))
	})
	return cells
}

func keepCells(isMatch func(*Cell) bool) applyFunc {
	return func(_ *Evaluator, cells []Cell) []Cell {
		kept := cells[:0]
		for index := range cells {
			if isMatch(&cells[index]) {
				kept = append(kept, cells[index])
			}
		}
		return kept
	}
}

func keepMatches(p pattern, getInput func(*Cell) []byte) applyFunc {
	return func(e *Evaluator, cells []Cell) []Cell {
		return keepCells(func(cell *Cell) bool { return e.matchPattern(p, getInput(cell)) })(e, cells)
	}
}

func keepRows(isMatch func(*Evaluator) bool) applyFunc {
	return func(e *Evaluator, cells []Cell) []Cell {
		if isMatch(e) {
			return cells
		}
		return nil
	}
}

func transformCells(transform func(*Cell)) applyFunc {
	return func(_ *Evaluator, cells []Cell) []Cell {
		for index := range cells {
			transform(&cells[index])
		}
		return cells
	}
}

func limitVersions(limit int) applyFunc {
	return func(_ *Evaluator, cells []Cell) []Cell {
		kept, versionCount := cells[:1], 1
		for _, cell := range cells[1:] {
			if previous := &kept[len(kept)-1]; !bytes.Equal(cell.Qualifier, previous.Qualifier) || !bytes.Equal(cell.Family, previous.Family) {
				versionCount = 0
			}
			versionCount++
			if versionCount <= limit {
				kept = append(kept, cell)
			}
		}
		return kept
	}
}

func hasBits(value, mask []byte) bool {
	isMatch := len(value) == len(mask)
	for index := 0; isMatch && index < len(mask); index++ {
		isMatch = value[index]&mask[index] == mask[index]
	}
	return isMatch
}
