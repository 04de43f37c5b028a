// Package filter evaluates Bigtable row filters, and divides each into a native
// selection, which the region's owner applies, and a remainder.
//
// Invariants:
//   - The remainder gives the same cells for the selected part of a row as the
//     whole filter gives for the whole row.
//   - Every step takes and returns cells in row order.
//   - Every error is a context's, or matches client.ErrInvalid.
package filter

import (
	"cmp"
	"math"
	"slices"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/client"
)

// allCells is a count that exceeds the cells of any row.
const allCells = math.MaxInt32

// Plan is a compiled filter.
type Plan struct {
	// Keys contains every row that can pass.
	Keys client.Range
	// Selection is what to read of each row.
	Selection client.Selection
	// NamedFamilies must exist. They are those of column ranges, and of family
	// expressions that have one match.
	NamedFamilies []string

	steps, remainder chain
}

// Compile validates and plans source, which may be nil.
func Compile(source *bigtablepb.RowFilter) (Plan, error) {
	if source == nil {
		return Plan{}, nil
	}
	if size := proto.Size(source); size > maxFilterBytes {
		return Plan{}, newError("filter has %d bytes, the limit is %d", size, maxFilterBytes)
	}
	root := scope{totals: &totals{}}
	steps, err := root.compileChain(source)
	if err != nil {
		return Plan{}, err
	}
	plan := Plan{NamedFamilies: root.namedFamilies, steps: steps}
	columns, areColumnsExact := steps.findColumns()
	selection, isSelectionExact := columns.convertToSelection()
	plan.Selection = selection
	plan.pushSteps(areColumnsExact && isSelectionExact)
	if times := plan.Selection.TimeRange; len(columns) == 0 || (times.End != 0 && times.End <= times.Start) {
		return Plan{Keys: newEmptyRange(), NamedFamilies: plan.NamedFamilies, steps: steps, remainder: chain{newBlockStep()}}, nil
	}
	return plan, nil
}

// SelectsNamedFamilies reports whether Selection has each of NamedFamilies.
func (p *Plan) SelectsNamedFamilies() bool {
	for _, name := range p.NamedFamilies {
		if !slices.ContainsFunc(p.Selection.Families, func(family []byte) bool { return string(family) == name }) &&
			!slices.ContainsFunc(p.Selection.Columns, func(column client.Column) bool { return string(column.Family) == name }) {
			return false
		}
	}
	return true
}

// ClearSelection makes the plan read whole rows and evaluate the whole filter.
func (p *Plan) ClearSelection() { p.Selection, p.remainder = client.Selection{}, p.steps }

// ConvertToCondition returns the native condition that holds exactly if a row
// has a cell that passes the filter, if there is one.
func (p *Plan) ConvertToCondition() (condition client.Condition, exists bool) {
	selection := &p.Selection
	if len(selection.Columns) != 1 || len(selection.Families) != 0 || !selection.TimeRange.IsUnbounded() {
		return condition, false
	}
	family, qualifier := string(selection.Columns[0].Family), string(selection.Columns[0].Qualifier)
	switch remainder := p.remainder; {
	case len(remainder) == 0:
		return client.ColumnExists(family, qualifier), true
	case len(remainder) == 1 && selection.MaxVersions == 1 && len(remainder[0].values) == 1 && IsPoint(remainder[0].values[0]):
		return client.ColumnEquals(family, qualifier, remainder[0].values[0].Start), true
	default:
		return condition, false
	}
}

// countMovable returns the number of leading steps that treat each column by
// itself, so that a selection of columns or rows among them can run first.
func (c chain) countMovable() int {
	if index := slices.IndexFunc(c, func(s step) bool { return s.kind == kindOther || s.kind == kindRowIndex }); index >= 0 {
		return index
	}
	return len(c)
}

// findColumns returns every column that affects the chain's output. isExact
// means that no movable step's columns were left out of the intersection.
func (c chain) findColumns() (columns columnSet, isExact bool) {
	columns, isExact = listAllColumns(), true
	for _, current := range c[:min(c.countMovable()+1, len(c))] {
		if current.kind == kindColumn || current.kind == kindOther {
			var isIncluded bool
			columns, isIncluded = columns.intersectColumns(current.columns)
			isExact = isExact && isIncluded
		}
	}
	return columns, isExact
}

func uniteColumns(chains []chain) (united columnSet) {
	for _, steps := range chains {
		columns, _ := steps.findColumns()
		united = append(united, columns...)
	}
	return united
}

// pushSteps moves keys, times and versions into the plan, and sets the remainder.
// The owner applies the time range before the version limit. So a time range
// stays behind a limit, and a limit behind anything that drops single versions.
func (p *Plan) pushSteps(areColumnsExact bool) {
	movableCount := p.steps.countMovable()
	var hasLimit, dropsVersions bool
	for _, current := range p.steps[:movableCount] {
		isPushed := false
		switch current.kind {
		case kindRow:
			p.Keys = p.Keys.Intersect(current.keys)
		case kindColumn:
			isPushed = current.isExact && areColumnsExact
		case kindTime:
			isPushed = !hasLimit && current.times.End >= 0
			if isPushed {
				p.pushTimeRange(current.times)
			}
			dropsVersions = dropsVersions || !isPushed
		case kindValue:
			dropsVersions = true
		case kindVersionLimit:
			hasLimit = true
			if !dropsVersions {
				p.pushVersionLimit(current.limit)
			}
			isPushed = len(p.remainder) == 0 // An interleave's duplicates count too.
		}
		if !isPushed {
			p.remainder = append(p.remainder, current)
		}
	}
	rest := p.steps[movableCount:]
	if neededCount := rest.countNeededCells(allCells); neededCount < allCells && !dropsVersions {
		p.pushVersionLimit(neededCount)
	}
	p.remainder = append(p.remainder, rest...)
	p.pushCellLimit(allCells)
	stripIndex := slices.IndexFunc(p.remainder, func(s step) bool { return s.stripsValues })
	p.Selection.OmitValues = stripIndex >= 0 && !p.remainder[:stripIndex].mayNeedValues()
}

// countNeededCells returns how many of a row's first cells decide the first
// outputCount cells of the chain's output.
func (c chain) countNeededCells(outputCount int) int {
	for _, current := range slices.Backward(c) {
		switch {
		case current.kind == kindRow || current.kind == kindTransform:
		case current.kind == kindRowIndex:
			outputCount = min(current.offset+min(outputCount, current.limit), allCells)
		case len(current.branches) > 0:
			inputCount := 1
			if current.predicate != nil {
				inputCount = current.predicate.countNeededCells(1)
			}
			for _, branch := range current.branches {
				inputCount = max(inputCount, branch.countNeededCells(outputCount))
			}
			outputCount = inputCount
		case current.kind == kindColumn && len(current.columns) == 0:
			outputCount = 1
		default:
			outputCount = allCells
		}
	}
	return outputCount
}

func (p *Plan) pushCellLimit(outputCount int) {
	if neededCount := p.remainder.countNeededCells(outputCount); neededCount < allCells {
		p.Selection.MaxCells = uint32(neededCount)
	}
}

// mayNeedValues reports whether the chain tests values, or has a sink that passes them on.
func (c chain) mayNeedValues() bool {
	return slices.ContainsFunc(c, func(s step) bool {
		return s.kind == kindValue || s.kind == kindOther && len(s.branches) == 0 ||
			slices.ContainsFunc(s.branches, chain.mayNeedValues) || s.predicate != nil && s.predicate.mayNeedValues()
	})
}

// NarrowToPredicate makes the plan read only what decides whether any cell passes.
func (p *Plan) NarrowToPredicate() {
	p.Selection.OmitValues = p.Selection.OmitValues || !p.remainder.mayNeedValues()
	p.pushCellLimit(1)
}

// IsSelectionExact reports whether every cell that the owner selects passes unchanged.
func (p *Plan) IsSelectionExact() bool { return len(p.remainder) == 0 }

func (p *Plan) pushTimeRange(times client.TimeRange) {
	selected := &p.Selection.TimeRange
	selected.Start = max(selected.Start, times.Start)
	if selected.End == 0 || (times.End != 0 && times.End < selected.End) {
		selected.End = times.End
	}
}

func (p *Plan) pushVersionLimit(limit int) {
	p.Selection.MaxVersions = min(cmp.Or(p.Selection.MaxVersions, math.MaxUint32), uint32(limit))
}
