package merge

import (
	"cmp"
	"errors"
	"math"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// Limits end a page. A zero field selects its default.
type Limits struct {
	// RowCount is unlimited by default.
	RowCount int
	// Bytes is a threshold: the last row, or block of rows, may cross it.
	Bytes int
	// DeltaCount bounds the work spent on rows that are deleted or not selected.
	DeltaCount int
}

const (
	defaultPageBytes  = 256 << 10
	defaultDeltaCount = 32 << 10
	// maxPageBytes leaves room in a frame for a last row of row.MaxRowBytes.
	maxPageBytes = 4 << 20
	// maxShortScanRowCount is the highest limit of a scan that is cached as a get.
	maxShortScanRowCount = 32
	// minRunStreak is the number of repeated wins after which a run is likely to
	// be long enough to repay the search for its end.
	minRunStreak = 2
)

// Scan appends the rows of keys to page until a limit is reached. Unless isEnd is
// set, the page covers [keys.Start, resumeKey), or [resumeKey, keys.End) in
// reverse, which is never empty. resumeKey is valid until the reader's next call.
func (r *Reader) Scan(query *Query, keys row.Range, reverse bool, limits Limits, page *row.PageBuilder) (resumeKey []byte, isEnd bool, err error) {
	if r.Stats = (Stats{}); keys.IsEmpty() {
		return nil, true, nil
	}
	limits.RowCount = cmp.Or(limits.RowCount, math.MaxInt32)
	limits.Bytes = min(cmp.Or(limits.Bytes, defaultPageBytes), maxPageBytes)
	limits.DeltaCount = cmp.Or(limits.DeltaCount, defaultDeltaCount)
	r.setQuery(query)
	r.request.Keys, r.request.Reverse = keys, reverse
	if limits.RowCount > maxShortScanRowCount {
		r.request.Access = AccessScan
	}

	merger := &r.merger
	defer merger.closeSources()
	err = errTailReached
	if query.TailCount > 0 && r.request.Access == AccessPoint {
		err = r.mergePage(query.Sources[:len(query.Sources)-query.TailCount], query.Tail, limits, page)
	}
	if errors.Is(err, errTailReached) {
		err = r.mergePage(query.Sources, nil, limits, page)
	}
	if r.Stats = merger.stats; err != nil {
		return nil, false, err
	}
	if query.Outcomes != nil {
		for index := range merger.cursors {
			if current := &merger.cursors[index]; current.iterator != nil {
				query.Outcomes[current.sourceIndex] = OutcomeMerged
			}
		}
	}
	if merger.isAtEnd() {
		return nil, true, nil
	}
	if reverse {
		r.resumeKey = append(r.resumeKey[:0], merger.key...)
	} else {
		r.resumeKey = row.AppendSuccessor(r.resumeKey[:0], merger.key)
	}
	return r.resumeKey, false, nil
}

// mergePage leaves page unchanged if it fails.
func (r *Reader) mergePage(sources []Source, tail Outliner, limits Limits, page *row.PageBuilder) error {
	initialPage := *page
	r.merger.closeSources()
	err := r.merger.openSources(sources, tail, &r.request)
	if err == nil {
		err = r.fillPage(limits, page)
	}
	if err != nil {
		*page = initialPage
	}
	return err
}

func (r *Reader) fillPage(limits Limits, page *row.PageBuilder) error {
	merger := &r.merger
	endRowCount, endSize := page.GetRowCount()+limits.RowCount, page.GetSize()+limits.Bytes
	mayCopyRuns := r.combiner.selection.TimeRange.End == 0
	// unselectedCount is the work that yielded no row, besides the skipped entries.
	unselectedCount := 0
	for page.GetRowCount() < endRowCount && page.GetSize() < endSize && merger.stats.SkippedCount+unselectedCount < limits.DeltaCount {
		if mayCopyRuns && (merger.winStreak >= minRunStreak || merger.isTombstoneNext()) {
			previousSize := page.GetSize()
			isCopied, err := r.copyRun(endRowCount-page.GetRowCount(), page)
			if err == nil { // A run ends with its block.
				err = r.request.Memory.Charge(pageCopyCount * (page.GetSize() - previousSize))
			}
			if err != nil {
				return err
			}
			if isCopied {
				continue
			}
		}
		if hasRow, err := merger.advanceRow(); !hasRow || err != nil {
			return err
		}
		result, err := r.resolveRow(merger.deltas)
		if err != nil {
			return err
		}
		skippedCount := r.countSkipped(merger.deltas, merger.entryCount, result)
		merger.stats.SkippedCount += skippedCount
		if unselectedCount += len(merger.deltas) - skippedCount; result != nil {
			unselectedCount--
			if err := r.appendRow(page, result); err != nil {
				return err
			}
		}
	}
	return nil
}

// copyRun lets the winner copy its rows into page as they are stored, up to the
// runner-up's key or nextBoundary. If the winner has no streak, the runner-up is a
// row tombstone and the run goes on through it. It reports false if the next row needs a merge.
func (r *Reader) copyRun(maxRowCount int, page *row.PageBuilder) (bool, error) {
	merger := &r.merger
	if merger.isAtEnd() || merger.winner >= merger.firstHidden {
		return false, nil
	}
	winner := &merger.cursors[merger.winner]
	copier, isCopier := winner.iterator.(RunCopier)
	if !isCopier || r.combiner.selection.ReducesCells() {
		return false, nil
	}
	delta := winner.delta
	if len(delta.Data) == 0 || len(delta.Tombstones) > 0 || delta.Flags&(row.MultiVersion|row.Indirect) != 0 ||
		len(delta.Layout) > maxPlannedLayoutBytes {
		return false, nil
	}
	plan, run := r.combiner.getPlan(delta.Layout), &r.run
	cursorCount := 1
	if merger.winStreak < minRunStreak {
		cursorCount = 2
	}
	run.Keys, run.MinTimestamp = r.getRunKeys(cursorCount), r.combiner.getMinTimestamp(plan)
	if run.IsKept = nil; !plan.keepsAllColumns() {
		if run.IsKept = plan.isKept; len(plan.isKept) == 0 || delta.Flags&row.MultiTimestamp != 0 {
			return false, nil
		}
	}
	if delta.MinTimestamp < run.MinTimestamp || !run.Keys.Contains(delta.Key) {
		return false, nil
	}
	run.MaxRowCount, run.Page, run.LastKey = maxRowCount, page, nil
	if run.KeysOnly = r.combiner.selection.KeysOnly; run.KeysOnly {
		page.SetLayout(nil)
	} else {
		page.SetLayout(plan.keptLayout)
	}
	var err error
	if cursorCount == 1 {
		err = winner.setDelta(copier.CopyRun(run))
	} else {
		newer := &merger.cursors[merger.order[1].cursor]
		delta, newerDelta, copyErr := copier.CopyUndeleted(run, newer.iterator)
		if run.LastKey == nil {
			return false, copyErr
		}
		err = errors.Join(winner.setDelta(delta, copyErr), newer.setDelta(newerDelta, nil))
	}
	if err != nil {
		return false, err
	}
	merger.key = run.LastKey
	merger.stats.SkippedCount += run.SkippedCount
	merger.restoreOrder(cursorCount)
	return true, nil
}

// isTombstoneNext reports whether the runner-up is a row tombstone in a source that
// is newer than the winner, and that had the last tombstone too.
func (m *merger) isTombstoneNext() bool {
	if m.tombstoneStreak < minRunStreak || len(m.order) < 2 || m.order[1].cursor != m.tombstoneCursor || m.tombstoneCursor > m.winner {
		return false
	}
	delta := m.cursors[m.tombstoneCursor].delta
	return delta != nil && isRowTombstone(delta)
}

// getRunKeys returns the keys before nextBoundary and before every cursor but the
// first cursorCount.
func (r *Reader) getRunKeys(cursorCount int) row.Range {
	merger := &r.merger
	boundary := merger.nextBoundary
	if key := merger.getKey(cursorCount); key != nil && !merger.hasReached(key, boundary) {
		if boundary = key; merger.reverse {
			r.runBound = row.AppendSuccessor(r.runBound[:0], key)
			boundary = r.runBound
		}
	}
	if merger.reverse {
		return row.Range{Start: boundary}
	}
	return row.Range{End: boundary}
}
