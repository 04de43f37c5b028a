package oracle

import (
	"github.com/kobalt-grid/regiondb/internal/testing/bench/dataset"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

// foreignRules is what the workload alone implies about the meters of other
// generators, which a scan crosses.
type foreignRules struct {
	// permanentCount is the number of readings that are present throughout.
	permanentCount  int
	reading, status rowRules
}

type rowRules struct {
	isRewritten      bool
	hasPartialWrites bool
}

func newForeignRules(w *workload.Workload) foreignRules {
	rules := foreignRules{permanentCount: w.Data.ReadingsPerMeter}
	if w.Backlog != nil {
		rules.status.isRewritten = true
		rules.reading.isRewritten = w.Backlog.OverwriteFraction > 0
		if w.Backlog.DeleteFraction > 0 {
			rules.permanentCount = 0
		}
	}
	for _, operation := range w.Operations {
		target := &rules.reading
		switch operation.Type {
		case workload.DeleteRow, workload.DeleteRange:
			rules.permanentCount = 0
			continue
		case workload.PutStatus:
			target = &rules.status
		case workload.Append, workload.Overwrite:
		default:
			continue
		}
		target.isRewritten = target.isRewritten || operation.Type != workload.Append
		target.hasPartialWrites = target.hasPartialWrites || operation.Columns < w.Data.Columns
	}
	return rules
}

// checkForeignRow checks content and atomicity, but not freshness.
func (c *Checker) checkForeignRow(row dataset.Row, cellCount int) error {
	rules := c.oracle.foreign.reading
	isPermanent := row.Reading < c.oracle.foreign.permanentCount && !c.mayHaveExpired(row)
	if row.Reading == dataset.Status {
		rules, isPermanent = c.oracle.foreign.status, true
	}
	if cellCount == 0 {
		if isPermanent {
			return ErrMissingRow
		}
		return nil
	}
	lowest, highest, isValid := c.findWriteCounters()
	switch {
	case !isValid || highest > 0 && !rules.isRewritten:
		return ErrWrongValue
	case c.hasExpiredCell(row):
		return ErrExpiredRow
	case cellCount < int(c.selected.Count) && (isPermanent || !rules.hasPartialWrites):
		return ErrPartialRow
	case lowest != highest && !rules.hasPartialWrites:
		return ErrPartialRow
	default:
		return nil
	}
}
