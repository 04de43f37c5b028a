package merge

import (
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// RunReducer is a row.Reducer that also takes rows as vectors.
type RunReducer interface {
	// ReduceRun is ReduceRow for the rows [start, end) of a block. They have columnar.HasColumnCells, and each has a selected cell.
	// Their numbers must be read through vectors, which has the corrections of newer sources.
	ReduceRun(buffer []byte, vectors *columnar.Vectors, start, end int) []byte
}

const (
	// maxWindowElementCount keeps the vectors of a RowDecoder in the processor's cache, and bounds a cursor's memory.
	maxWindowElementCount = 4096
	// maxRunBytes bounds what a run adds to a page before its memory is charged.
	maxRunBytes = 32 << 10
	// In a reduced page, a row of a run counts for its stored size over storedByteRatio, and for at least
	// minReducedRowBytes. Such a page then takes about as long as one of other rows, cached or not.
	storedByteRatio, minReducedRowBytes = 4, 4
)

// passRun takes the rows from the winner's on that are in its block and in no other source, up to
// a range tombstone or a limit of the page. A row that another source has too is a patch. Unless it is a correction, it
// divides two runs, and goes to the Combiner, as any row does that the block's vectors do not decide.
func (r *Reader) passRun(limits Limits, page *row.PageBuilder) error {
	m, current := &r.merger, r.merger.winner.inBlock
	current.planBlock(&r.combiner)
	index, previousSize := current.index, page.GetSize()
	endRowCount, endSize := page.GetRowCount()+limits.RowCount, previousSize+min(limits.Bytes, maxRunBytes)
	restCount := r.extendRun(m.measureBlockRun(), limits.RowCount)
	for restCount > 0 && page.GetRowCount() < endRowCount && page.GetSize() < endSize && limits.DeltaCount > 0 {
		verdict, rowCount := current.measureVerdict(index, m.step, restCount)
		switch verdict {
		case verdictSelected:
			rowCount = r.appendRun(index, min(rowCount, endRowCount-page.GetRowCount()), endSize, page)
		case verdictOutsideTimeRange, 0:
			rowCount = min(rowCount, limits.DeltaCount)
			r.unselectedCount, limits.DeltaCount = r.unselectedCount+rowCount, limits.DeltaCount-rowCount
		default:
			rowCount, restCount = 0, 0
		}
		index, restCount = index+rowCount*m.step, restCount-rowCount
	}
	if index == current.index {
		return r.combineRow(page)
	}
	if err := r.request.Memory.Charge(pageCopyCount * (page.GetSize() - previousSize)); err != nil {
		return err
	}
	r.lastKey = current.block.AppendKey(r.lastKey[:0], index-m.step)
	m.key = r.lastKey
	err := r.leaveRun((index-current.index)*m.step, page)
	if correctionCount, _ := slices.BinarySearch(r.correctedIndexes, index); err == nil && correctionCount > 0 {
		m.stats.SkippedCount += correctionCount
		err = m.advanceWinner(correctionCount)
	}
	return err
}

// leaveRun moves the winner past rowCount rows of its block.
func (r *Reader) leaveRun(rowCount int, page *row.PageBuilder) error {
	m := &r.merger
	if r.seekingReducer != nil { // The next block would be loaded only to be left.
		if boundary, _ := r.seekingReducer.GetSeekKey(); len(boundary) > 0 && !m.hasReached(m.key, boundary) {
			m.hasSkipped = true
			page.ExtendPage(page.GetBuffer(), 0, seekBytes)
			return m.skipWinner(boundary)
		}
	}
	return m.advanceInBlock(rowCount)
}

// getRunBoundary returns the boundary of the keys that precede every other cursor and nextBoundary.
func (m *merger) getRunBoundary() []byte {
	switch key := m.getRunnerUpKey(); {
	case key == nil || m.hasReached(key, m.nextBoundary):
		return m.nextBoundary
	case m.isReverse():
		return m.getBoundaryBefore(key)
	default:
		return key
	}
}

// measureBlockRun returns a number of rows of the winner's block that precede getRunBoundary. It is zero only if none does.
func (m *merger) measureBlockRun() int {
	current := m.winner.inBlock
	rowCount := (current.endIndex - current.index) * m.step
	boundary := m.getRunBoundary()
	if len(boundary) == 0 {
		return rowCount
	}
	if m.isReverse() {
		index, _ := current.block.Search(boundary)
		return min(rowCount, current.index+1-index)
	}
	return min(rowCount, current.block.SearchForward(current.index, boundary)-current.index)
}

// appendRun appends up to maxRowCount rows of the winner's block from index on, and returns their number.
// It stops when the page has reached endSize.
func (r *Reader) appendRun(index, maxRowCount, endSize int, page *row.PageBuilder) (rowCount int) {
	current, step := r.merger.winner.inBlock, r.merger.step
	if r.runReducer != nil {
		reducedRowBytes := max(len(current.block.GetEncoding())/(storedByteRatio*current.block.GetCount()), minReducedRowBytes)
		page.ExtendPage(r.runReducer.ReduceRun(page.GetBuffer(), &current.vectors, index, index+maxRowCount), maxRowCount, reducedRowBytes*maxRowCount)
		return maxRowCount
	}
	r.copier.hasPageLayout = false
	if r.combiner.selection.KeysOnly {
		page.SetLayout(nil)
		for ; rowCount < maxRowCount && page.GetSize() < endSize; index, rowCount = index+step, rowCount+1 {
			r.lastKey = current.block.AppendKey(r.lastKey[:0], index)
			page.AppendRecord(&row.Row{Key: r.lastKey})
		}
		return rowCount
	}
	// The encoding of a block tells of all its cells, so only a page that has them all may get it.
	isWhole := maxRowCount == current.block.GetCount() && current.vectors.HasAllColumns() && current.vectors.GetCorrectionCount() == 0
	if isWhole && page.PermitsSeries && row.MinSeriesRowBytes*maxRowCount <= endSize-page.GetSize() && current.block.AppendAsSeries(page, step < 0) {
		return maxRowCount
	}
	records := &current.records
	for pageColumnSet := uint64(0); rowCount < maxRowCount && page.GetSize() < endSize; {
		if index < current.recordStart || index >= current.recordEnd {
			// A window passes the end of the run only by as much as the scan has read, since it may end there.
			windowCount := min(max(maxRowCount-rowCount, current.decodedCount), maxWindowElementCount/current.block.CountVectors(current.vectors.ColumnSet))
			last := min(max(index+(windowCount-1)*step, 0), current.block.GetCount()-1)
			current.decodedCount += windowCount
			current.recordStart, current.recordEnd = min(index, last), max(index, last)+1
			records.Reset(current.block, current.vectors.ColumnSet, current.recordStart, current.recordEnd)
		}
		records.ApplyCorrections(&current.vectors)
		if columnSet := records.GetColumnSet(index); columnSet != pageColumnSet {
			r.layout, pageColumnSet = current.block.AppendLayout(r.layout[:0], columnSet), columnSet
			page.SetLayout(r.layout)
		}
		addedCount := records.AppendRecords(page, index, step, maxRowCount-rowCount, endSize-page.GetSize())
		index, rowCount = index+addedCount*step, rowCount+addedCount
	}
	return rowCount
}
