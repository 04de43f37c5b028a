package filter

import (
	"bytes"
	"cmp"
	"fmt"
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
	key          []byte
	cells        []Cell
	sunkCells    []Cell
	maxCellCount int
	isTooLarge   bool
}

// FilterRow returns the cells of a row that was read with plan.Selection. They
// are valid as long as stored is, and until the next call.
func (e *Evaluator) FilterRow(plan *Plan, stored client.Row) ([]Cell, error) {
	cellCount := len(stored.Cells)
	e.key, e.maxCellCount, e.isTooLarge = stored.Key, cellCount+maxExtraCellCount, false
	e.cells, e.sunkCells = slices.Grow(e.cells[:0], cellCount)[:cellCount], e.sunkCells[:0]
	for index := range e.cells {
		e.cells[index].Cell, e.cells[index].Label = stored.Cells[index], ""
	}
	cells := e.runChain(plan.remainder, e.cells)
	if len(e.sunkCells) > 0 {
		cells = sortCells(append(cells, e.sunkCells...))
	}
	if e.isTooLarge {
		return nil, fmt.Errorf("filter adds over %d copies of cells to row %.64q: %w", maxExtraCellCount, stored.Key, client.ErrInvalid)
	}
	return cells, nil
}

func (e *Evaluator) runChain(steps chain, cells []Cell) []Cell {
	for index := 0; index < len(steps) && len(cells) > 0 && !e.isTooLarge; index++ {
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
	if e.isTooLarge = e.isTooLarge || len(output)+len(cells) > e.maxCellCount; e.isTooLarge {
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

func keepRows(isMatch func(key []byte) bool) applyFunc {
	return func(e *Evaluator, cells []Cell) []Cell {
		if isMatch(e.key) {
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
			if versionCount++; versionCount <= limit {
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
