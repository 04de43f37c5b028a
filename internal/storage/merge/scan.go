package merge

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/base/processors"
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
	// A page of minShortenedPageBytes ends if there is no memory for twice its largest step, or for a run of up to
	// its own size. So does one that has loaded that much of a wide row, as a count does, if there is none for another.
	minShortenedPageBytes = 4 << 10
	// maxShortScanRowCount is the highest limit of a scan that is cached as a get.
	maxShortScanRowCount = 32
	// A page of under minRunPageRowCount rows decodes each by itself, and no vector.
	minRunPageRowCount = 3
	// A page ends with the row at which it has loaded this much of wide rows, selected or not.
	// Each block may be a disk read.
	maxWideBlockCount, maxWideBlockBytes = 2 << 10, 8 << 20
)

// Scan appends the rows of keys to page until a limit is reached. Unless isEnd is
// set, the page covers [keys.Start, resumeKey), or [resumeKey, keys.End) in
// reverse, which is never empty. resumeKey is valid until the reader's next call.
// A row above the size limit, or with an overdue cell, ends a page that has rows, and fails the next one.
func (r *Reader) Scan(query *Query, keys row.Range, reverse bool, limits Limits, page *row.PageBuilder) (resumeKey []byte, isEnd bool, err error) {
	r.Stats = Stats{}
	if keys.IsEmpty() {
		return nil, true, nil
	}
	limits.RowCount = cmp.Or(limits.RowCount, math.MaxInt32)
	limits.Bytes = min(cmp.Or(limits.Bytes, defaultPageBytes), maxPageBytes)
	limits.DeltaCount = cmp.Or(limits.DeltaCount, defaultDeltaCount)
	r.setQuery(query)
	r.request.Keys, r.request.Reverse, r.request.Limits = keys, reverse, limits
	// A short scan may merge its page twice, and a reducer cannot discard rows.
	if limits.RowCount > maxShortScanRowCount || page.HasReducer() {
		r.request.Access = AccessScan
	}

	merger, endRowCount := &r.merger, page.GetRowCount()+limits.RowCount
	merger.scanRules, merger.chargedBytes = r.selectScanRules(page), 0
	defer merger.closeSources()
	err = errTailReached
	if query.TailCount > 0 && r.request.Access == AccessPoint && merger.timeRange.IsUnbounded() {
		err = r.mergePage(query.Sources[:len(query.Sources)-query.TailCount], query.Tail, limits, page)
	}
	if errors.Is(err, errTailReached) {
		err = r.mergePage(query.Sources, nil, limits, page)
	}
	r.Stats = merger.stats
	endsBeforeRow := errors.Is(err, errPageEndsBeforeRow)
	if err != nil && !endsBeforeRow {
		return nil, false, err
	}
	merger.unchargeSources(query.Memory)
	if query.Outcomes != nil {
		for index := range merger.cursors {
			if current := &merger.cursors[index]; current.iterator != nil {
				query.Outcomes[current.sourceIndex] = OutcomeMerged
			}
		}
	}
	if !endsBeforeRow && merger.isAtEnd() {
		return nil, true, nil
	}
	r.request.ExpectsNextPage = page.GetRowCount() < endRowCount
	if reverse != endsBeforeRow {
		r.resumeKey = append(r.resumeKey[:0], merger.key...)
	} else {
		r.resumeKey = row.AppendSuccessor(r.resumeKey[:0], merger.key)
	}
	return r.resumeKey, false, nil
}

// selectScanRules also sets runReducer and seekingReducer.
func (r *Reader) selectScanRules(page *row.PageBuilder) scanRules {
	selection := &r.combiner.selection
	rules := scanRules{timeRange: selection.TimeRange, breakEvenRowCount: pageBreakEvenRowCount, writesTimestamps: !page.HasReducer() && !selection.KeysOnly}
	r.runReducer, _ = page.GetReducer().(RunReducer)
	if r.runReducer != nil {
		rules.breakEvenRowCount = reducerBreakEvenRowCount
	}
	if r.seekingReducer, _ = page.GetReducer().(SeekingReducer); r.seekingReducer != nil {
		r.request.Suffixes = r.seekingReducer.GetSuffixRange()
	}
	if !selection.ReducesCells() && (!page.HasReducer() || r.runReducer != nil && !r.request.Reverse) {
		rules.blockCombiner = &r.combiner
	}
	return rules
}

var errPageEndsBeforeRow = errors.New("the page is complete without the merger's current row")

// mergePage leaves page unchanged if it fails, except with errPageEndsBeforeRow.
func (r *Reader) mergePage(sources []Source, tail PropertiesProvider, limits Limits, page *row.PageBuilder) error {
	initialPage := *page
	r.merger.closeSources()
	err := r.merger.openSources(sources, tail, &r.request)
	if err == nil {
		err = r.fillPage(limits, page)
	}
	if (errors.Is(err, errRowTooLarge) || errors.Is(err, ErrOverdueCell)) && page.GetRowCount() > initialPage.GetRowCount() {
		return errPageEndsBeforeRow
	}
	if err != nil {
		*page = initialPage
	}
	return err
}

// fillPage appends the merger's rows to page until a limit is reached.
func (r *Reader) fillPage(limits Limits, page *row.PageBuilder) error {
	merger, copier, selection := &r.merger, &r.copier, &r.combiner.selection
	copier.merger, copier.combiner, copier.page = merger, &r.combiner, page
	copier.recordReducer, _ = page.GetReducer().(RecordReducer)
	copier.resetLayout()
	mayCopy := selection.TimeRange.End == 0 && !selection.ReducesCells()
	endRowCount, endSize := page.GetRowCount()+limits.RowCount, page.GetSize()+limits.Bytes
	r.unselectedCount = 0
	startSize, maxStepBytes, maxLoadedBytes := page.GetSize(), 0, 0
	var pacer processors.Pacer
	for page.GetRowCount() < endRowCount && page.GetSize() < endSize && merger.stats.SkippedCount+r.unselectedCount < limits.DeltaCount {
		previousSize, previousLoadedBytes := page.GetSize(), r.request.WideBlockBytes
		// A refused charge discards the page, so under overload most work would be repeated.
		nextStepBytes := max(2*maxStepBytes, min(previousSize-startSize, maxRunBytes)+maxStepBytes) // The last row of a run crosses its limit.
		if max(previousSize-startSize, maxLoadedBytes) >= minShortenedPageBytes &&
			!r.request.Memory.TryReserveAhead(max(pageCopyCount*nextStepBytes, (1+RowCopyCount)*maxLoadedBytes)) {
			return nil
		}
		if merger.winner.isAtBound {
			merger.pageFraction = max(float64(previousSize-startSize)/float64(limits.Bytes), 1-float64(endRowCount-page.GetRowCount())/float64(limits.RowCount))
		}
		if r.request.Access == AccessScan {
			pacer.CountStep()
		}
		hasRow, err := merger.startRow()
		switch winner := merger.winner; {
		case !hasRow:
			return err
		case merger.isWinnerHidden() || winner.isInBlock && limits.RowCount < minRunPageRowCount:
			err = r.combineRow(page)
		case winner.isInBlock:
			err = r.passRun(Limits{endRowCount - page.GetRowCount(), endSize - previousSize, limits.DeltaCount - merger.stats.SkippedCount - r.unselectedCount}, page)
		case winner.isInBatch() && winner.getEntry().flags == rowTombstoneFlags:
			err = merger.skipEntries()
		case mayCopy:
			err = r.copyRows(endRowCount-page.GetRowCount(), endSize-previousSize, page)
		default:
			err = r.combineRow(page)
		}
		if err != nil || r.request.WideBlockCount >= maxWideBlockCount || r.request.WideBlockBytes >= maxWideBlockBytes {
			return err
		}
		maxStepBytes = max(maxStepBytes, page.GetSize()-previousSize)
		if r.seekingReducer != nil {
			if isFull, err := r.followReducer(page); isFull || err != nil {
				return err
			}
		}
		maxLoadedBytes = max(maxLoadedBytes, r.request.WideBlockBytes-previousLoadedBytes)
	}
	return nil
}

// copyRows appends the current row by the fast path, if that applies to it. It may
// append following rows too, up to maxRowCount in all.
func (r *Reader) copyRows(maxRowCount, maxBytes int, page *row.PageBuilder) (err error) {
	previousSize, isCopied := page.GetSize(), false
	if r.merger.winner.isInBatch() {
		isCopied, err = r.copier.copyRows(maxRowCount)
	} else if r.request.Access == AccessScan {
		if r.seekingReducer != nil {
			maxRowCount = min(maxRowCount, maxUnfollowedRowCount)
		}
		isCopied, err = r.copier.copyDeltas(maxRowCount, maxBytes)
	}
	switch {
	case err != nil:
		return err
	case isCopied:
		// The copy is at most one batch or run, so it may precede its charge.
		return r.request.Memory.Charge(pageCopyCount * (page.GetSize() - previousSize))
	default:
		return r.combineRow(page)
	}
}

func isLargeRow(deltas []row.Delta) bool {
	return sumDeltaBytes(deltas) > fragmentBytes || slices.ContainsFunc(deltas, func(delta row.Delta) bool { return delta.Fragments != nil })
}

// combineRow appends the combination of the current row's deltas, if it has a selected cell.
func (r *Reader) combineRow(page *row.PageBuilder) error {
	merger := &r.merger
	if err := merger.collectDeltas(); err != nil {
		return err
	}
	r.copier.resetLayout()
	if r.seekingReducer != nil && isLargeRow(merger.deltas) && !r.seekingReducer.NeedsRow(merger.key) {
		r.unselectedCount++ // Resolving it could exceed the limit of a row, depending on the source that has it.
		r.finishRowCharge()
		return nil
	}
	result, err := r.resolveRow(merger.deltas)
	if err != nil {
		return err
	}
	skippedCount := r.countSkipped(merger.deltas, merger.entryCount, result)
	merger.stats.SkippedCount += skippedCount
	r.unselectedCount += len(merger.deltas) - skippedCount
	if result == nil {
		return nil
	}
	r.unselectedCount--
	return r.appendRow(page, result)
}
