package merge

import (
	"math"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	// planCount is the number of layouts whose plans a Combiner remembers.
	planCount = 4
	// maxPlannedLayoutBytes excludes wide layouts, which rarely repeat.
	maxPlannedLayoutBytes = 4 << 10
)

// layoutPlan is what the retention and the selection mean for one layout. It
// lets rows of that layout pass without a decision per cell.
type layoutPlan struct {
	layout []byte
	// isKept has one element per column up to the last kept one, and keptLayout
	// names the kept ones.
	isKept     []bool
	keptLayout []byte
	// ttl is the shortest TTL of a kept column.
	ttl int64
	// isSingleVersion is set if no kept column may have two versions.
	isSingleVersion bool
}

func (p *layoutPlan) keepsAllColumns() bool { return len(p.keptLayout) == len(p.layout) }

// getPlan returns the plan of a layout that is not empty.
func (c *Combiner) getPlan(layout []byte) *layoutPlan {
	for index := range c.plans {
		if plan := &c.plans[index]; string(plan.layout) == string(layout) {
			return plan
		}
	}
	c.lastPlan = (c.lastPlan + 1) % planCount
	plan := &c.plans[c.lastPlan]
	plan.layout, plan.isKept = append(plan.layout[:0], layout...), plan.isKept[:0]
	plan.ttl, plan.isSingleVersion = math.MaxInt64, true
	c.builder.Reset()
	var columns row.ColumnReader
	var rule familyRule
	for columns.Reset(layout); columns.Next(); {
		if columns.IsNewFamily {
			rule = c.retention.getRule(columns.Column.Family)
		}
		isKept := rule.maxVersions > 0 && (c.hasAllColumns || c.selection.HasColumn(columns.Column))
		plan.isKept = append(plan.isKept, isKept)
		if isKept {
			c.builder.AddCell(&row.Cell{Family: columns.Column.Family, Qualifier: columns.Column.Qualifier})
			plan.ttl = min(plan.ttl, rule.ttl)
			plan.isSingleVersion = plan.isSingleVersion && rule.maxVersions == 1
		}
	}
	for len(plan.isKept) > 0 && !plan.isKept[len(plan.isKept)-1] {
		plan.isKept = plan.isKept[:len(plan.isKept)-1]
	}
	plan.keptLayout = append(plan.keptLayout[:0], c.builder.GetLayout()...)
	return plan
}

// getMinTimestamp returns the lowest timestamp that every kept column of plan
// retains and the selection accepts.
func (c *Combiner) getMinTimestamp(plan *layoutPlan) int64 {
	return max(c.getExpiryTime()-plan.ttl, c.selection.TimeRange.Start)
}

// getExpiryTime returns the time at which a cell must still exist to be returned without further checks.
func (c *Combiner) getExpiryTime() int64 { return max(c.retention.Now, c.overdueTime) }

// applyPlan sets c.result to the combination of deltas if that is the newest
// delta, whole or without some columns. It reports whether it did.
func (c *Combiner) applyPlan(deltas []row.Delta) bool {
	newest := &deltas[0]
	if len(newest.Tombstones) > 0 || newest.Flags&row.MultiVersion != 0 {
		return false
	}
	if len(newest.Data) == 0 {
		c.result = *newest
		return len(deltas) == 1
	}
	if len(newest.Layout) > maxPlannedLayoutBytes {
		return false
	}
	plan := c.getPlan(newest.Layout)
	for index := 1; index < len(deltas); index++ {
		if !c.isOverwritten(&deltas[index], newest.MinTimestamp, plan) {
			return false
		}
	}
	isUniform := newest.Flags&row.MultiTimestamp == 0
	endTimestamp := c.selection.TimeRange.End
	if newest.MinTimestamp < c.getMinTimestamp(plan) ||
		endTimestamp != 0 && (!isUniform || newest.MinTimestamp >= endTimestamp) {
		return false
	}
	c.result = *newest
	if plan.keepsAllColumns() {
		return true
	}
	if isUniform {
		c.projectedData = newest.AppendProjectedData(c.projectedData[:0], plan.isKept)
		c.result.Layout, c.result.Data = plan.keptLayout, c.projectedData
	}
	return isUniform
}

// isOverwritten reports whether older has no tombstone, and a newer delta with the layout of
// plan and no cell below minTimestamp replaces each of its cells in the result.
func (c *Combiner) isOverwritten(older *row.Delta, minTimestamp int64, plan *layoutPlan) bool {
	return len(older.Tombstones) == 0 && (len(older.Data) == 0 || c.returnsOneVersion(plan) && older.Flags&row.MultiTimestamp == 0 &&
		older.MinTimestamp <= minTimestamp && (string(older.Layout) == string(plan.layout) || string(older.Layout) == string(plan.keptLayout)))
}

// returnsOneVersion reports whether a result has only the newest selected version of each kept column of plan.
func (c *Combiner) returnsOneVersion(plan *layoutPlan) bool {
	return plan.isSingleVersion || c.selection.MaxVersions == 1
}
