package merge

import (
	"context"
	"errors"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// Output receives the result of Compact.
type Output interface {
	// Add receives deltas in key order. A delta is valid only during the call.
	Add(delta *row.Delta) error
	// SetRangeTombstones receives sorted, disjoint ranges.
	SetRangeTombstones(tombstones []row.Range)
}

// SkipObserver is an Output that is also told of each row that Compact drops.
type SkipObserver interface{ SkipRow() }

const (
	// A row is rewritten as Complete if this many older sources may have it...
	minOlderSourceCount = 2
	// ...and if it is at most this large, which bounds the write amplification.
	maxCompletedRowBytes = 4 << 10
	// cancelCheckInterval is the number of rows between checks of the context.
	cancelCheckInterval = 1 << 10
)

// Compact folds inputs, which are adjacent in age, into one source that can
// replace them. older must list every source older than inputs. Both lists are
// ordered newest first.
//
// A row that no older source has is marked Complete, and its tombstones are
// dropped. A small row that several older sources have is combined with them and
// marked Complete, so that a get stops there however many files have the row.
func Compact(ctx context.Context, inputs, older []Source, retention Retention, output Output) error {
	return compactSources(ctx, inputs, older, retention, output, minOlderSourceCount)
}

// CompactVersions is Compact, but combines a small row with even one older source that has it.
func CompactVersions(ctx context.Context, inputs, older []Source, retention Retention, output Output) error {
	return compactSources(ctx, inputs, older, retention, output, 1)
}

func compactSources(ctx context.Context, inputs, older []Source, retention Retention, output Output, completedSourceCount int) error {
	request := Request{Selection: &row.Selection{}, MayBlock: true, Access: AccessBulk}
	compaction := compaction{older: older, output: output, lookup: request, completedSourceCount: completedSourceCount}
	compaction.lookup.Access, compaction.lookup.RefusesWideRow = AccessScan, true
	compaction.combiner.setRules(retention, request.Selection)

	var merger merger
	defer merger.closeSources()
	if err := merger.openSources(inputs, nil, &request); err != nil {
		return err
	}
	if len(older) > 0 {
		var tombstones [][]row.Range
		for _, input := range merger.tombstoneSets {
			tombstones = append(tombstones, input.tombstones)
		}
		output.SetRangeTombstones(UniteRanges(tombstones...))
	}
	for rowCount := 0; ; rowCount++ {
		if rowCount%cancelCheckInterval == 0 && ctx.Err() != nil {
			return ctx.Err()
		}
		if hasRow, err := merger.startRow(); !hasRow || err != nil {
			return err
		}
		isCopied, err := compaction.copyBlock(&merger)
		if isCopied && err == nil {
			err = ctx.Err()
		} else if err == nil {
			err = merger.collectDeltas()
		}
		if err != nil {
			return err
		}
		if isCopied {
			continue
		}
		if len(merger.deltas) == 0 {
			compaction.skipRow()
			continue
		}
		// The output keeps the range tombstone, but a row that it hides in the
		// older sources must not be combined with them.
		isCovered := merger.firstHidden <= len(merger.cursors)
		if err := compaction.writeRow(merger.deltas, isCovered); err != nil {
			return err
		}
	}
}

type compaction struct {
	older    []Source
	output   Output
	lookup   Request
	combiner Combiner
	deltas   []row.Delta
	lastKey  []byte
	// A row is rewritten as Complete if completedSourceCount older sources may have it.
	completedSourceCount int
	// hasLookupFailed ends the use of the older sources. They only make the output
	// cheaper to read, so an unreadable one must not fail a flush.
	hasLookupFailed bool
}

func (c *compaction) writeRow(deltas []row.Delta, isCovered bool) error {
	olderSourceCount := 0
	if len(c.older) > 0 && !isCovered {
		olderSourceCount = c.countOlderSources(deltas[0].Key)
	}
	if olderSourceCount == c.completedSourceCount && !endsWithComplete(deltas) {
		if result := c.completeRow(deltas); result != nil {
			return c.output.Add(result)
		}
	}
	result, err := c.combiner.streamDeltas(deltas, olderSourceCount == 0)
	if err != nil {
		return err
	}
	if !result.HasCells() && len(result.Tombstones) == 0 && (olderSourceCount == 0 || result.Flags&row.Complete == 0) {
		c.skipRow()
		return nil
	}
	return c.output.Add(result)
}

func (c *compaction) skipRow() {
	if observer, isObserver := c.output.(SkipObserver); isObserver {
		observer.SkipRow()
	}
}

// countOlderSources counts the older sources that may have key, up to completedSourceCount.
// It returns 1 if that is unknown.
func (c *compaction) countOlderSources(key []byte) int {
	if c.hasLookupFailed {
		return 1
	}
	c.lookup.SetKey(key)
	olderSourceCount := 0
	for _, source := range c.older {
		mayContain, err := source.MayContain(&c.lookup)
		c.hasLookupFailed = err != nil
		if c.hasLookupFailed {
			return 1
		}
		if mayContain {
			olderSourceCount++
			if olderSourceCount == c.completedSourceCount {
				break
			}
		}
	}
	return olderSourceCount
}

// completeRow combines deltas with those of the older sources. It returns nil if
// the row is large or unreadable.
func (c *compaction) completeRow(deltas []row.Delta) *row.Delta {
	if slices.ContainsFunc(deltas, func(delta row.Delta) bool { return delta.Fragments != nil }) || len(deltas[0].Data) > maxCompletedRowBytes {
		return nil
	}
	var err error
	c.deltas, _, err = getDeltas(c.older, &c.lookup, append(c.deltas[:0], deltas...), nil)
	if err != nil {
		c.hasLookupFailed = !errors.Is(err, ErrWideRow)
		return nil
	}
	if result, _ := c.combiner.combineDeltas(c.deltas, true, maxCompletedRowBytes); result != nil && result.GetSize() <= maxCompletedRowBytes {
		return result
	}
	return nil
}
