package merge

import "github.com/kobalt-grid/regiondb/internal/protocol/row"

// applyOverlay sets c.result to the combination of deltas if the newer ones only
// overwrite columns of the oldest, as the updates of a status row do. That needs no
// sort and no new layout. It reports whether it did.
func (c *Combiner) applyOverlay(deltas []row.Delta) bool {
	oldest := &deltas[len(deltas)-1]
	if len(deltas) < 2 || len(oldest.Layout) == 0 || len(oldest.Layout) > maxPlannedLayoutBytes ||
		!c.hasAllColumns || !c.selection.TimeRange.IsUnbounded() {
		return false
	}
	minTimestamp := oldest.MinTimestamp
	for index := range deltas {
		delta := &deltas[index]
		if len(delta.Tombstones) > 0 || delta.Flags&row.MultiVersion != 0 || len(delta.Layout) > len(oldest.Layout) {
			return false
		}
		minTimestamp = min(minTimestamp, delta.MinTimestamp)
	}
	plan := c.getPlan(oldest.Layout)
	if !plan.keepsAllColumns() || !plan.isSingleVersion || minTimestamp < c.getMinTimestamp(plan) {
		return false
	}
	c.builder.Load(&oldest.Row)
	for index := len(deltas) - 2; index >= 0; index-- {
		if !c.builder.Overwrite(&deltas[index].Row) {
			return false
		}
	}
	c.builder.Build(oldest.Key, &c.result)
	return true
}
