package merge

import (
	"errors"
	"fmt"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	// pageCopyCount counts a page and its copy in a frame.
	pageCopyCount = 2
	// RowCopyCount is the multiple of a wide row's size that a Reader charges.
	RowCopyCount = builderOverhead + pageCopyCount
)

// Query is one read of a set of sources.
type Query struct {
	// Sources are ordered newest first.
	Sources   []Source
	Retention Retention
	// OverdueTime is zero, or above Retention.Now. A row with a selected cell that has expired by then fails with ErrOverdueCell.
	OverdueTime int64
	// Selection may be nil, which selects every cell.
	Selection *row.Selection
	MayBlock  bool
	// MaxDeltaBytes, unless zero, bounds the time of a get, which walks unselected cells too.
	// A row with larger deltas fails with ErrWouldBlock.
	MaxDeltaBytes int
	// Tail, if TailCount is not zero, describes the last TailCount sources together,
	// so that a short scan which does not reach them costs nothing per source.
	Tail      PropertiesProvider
	TailCount int
	// Outcomes is nil, or has one zero element per source for the read to fill.
	Outcomes []Outcome
	// Memory is as in Request.
	Memory *admission.Reservation
}

// Outcome is what a read did with one source.
type Outcome uint8

// The outcomes.
const (
	// OutcomeNotReached means that the read was answered without the source.
	OutcomeNotReached Outcome = iota
	// OutcomeExcluded means that the source does not have the row.
	OutcomeExcluded
	// OutcomeMerged means that rows of the source were read.
	OutcomeMerged
)

func (o Outcome) String() string { return [...]string{"not reached", "excluded", "merged"}[o] }

// Stats is the cost of one read.
type Stats struct {
	// SourceCount is the number of sources that a get merged or a scan opened.
	SourceCount int
	// SkippedCount is the number of entries that a full compaction would remove:
	// tombstones, and rows that are deleted, expired or also in a newer source.
	SkippedCount int
}

// Reader runs one read at a time and reuses its buffers, so that reads do not
// allocate. The zero Reader is ready for use. A read that fails leaves its page
// unchanged.
type Reader struct {
	// Stats describes the last read.
	Stats               Stats
	request             Request
	combiner            Combiner
	merger              merger
	copier              rowCopier
	deltas              []row.Delta
	hasCombinedLargeRow bool

	// unselectedCount is the work of a scan that yielded no row, besides the skipped entries.
	unselectedCount int
	resumeKey       []byte
	// runReducer is nil, or the reducer of the scan's page.
	runReducer RunReducer
	// seekingReducer is nil, or that reducer.
	seekingReducer  SeekingReducer
	lastKey, layout []byte
	// correctedIndexes are the rows of the winner's block whose corrections the last extendRun has applied.
	correctedIndexes []int
}

func (r *Reader) setQuery(query *Query) {
	selection := query.Selection
	if selection == nil {
		selection = &row.Selection{}
	}
	r.combiner.setRules(query.Retention, selection)
	r.combiner.overdueTime = query.OverdueTime
	r.combiner.selection.SortColumns()
	r.request = Request{Selection: &r.combiner.selection, MayBlock: query.MayBlock, Memory: query.Memory, Scratch: r.request.Scratch, buffers: r.request.buffers}
}

// Get appends the row with the given key to page, if it has a selected cell.
func (r *Reader) Get(query *Query, key []byte, page *row.PageBuilder) error {
	result, err := r.GetRow(query, key)
	if result == nil {
		return err
	}
	return r.appendRow(page, result)
}

// GetRow returns the row with the given key, or nil if it has no selected cell.
// The row is valid until the reader's next call.
func (r *Reader) GetRow(query *Query, key []byte) (*row.Row, error) {
	r.setQuery(query)
	r.request.SetKey(key)
	var err error
	r.deltas, r.Stats.SourceCount, err = getDeltas(query.Sources, &r.request, r.deltas[:0], query.Outcomes)
	if err != nil {
		return nil, err
	}
	if query.MaxDeltaBytes > 0 && sumDeltaBytes(r.deltas) > query.MaxDeltaBytes {
		return nil, ErrWouldBlock
	}
	result, err := r.resolveRow(r.deltas)
	r.Stats.SkippedCount = r.countSkipped(r.deltas, r.Stats.SourceCount, result)
	return result, err
}

// countSkipped returns how many of the entryCount entries of one row were needless.
func (r *Reader) countSkipped(deltas []row.Delta, entryCount int, result *row.Row) int {
	if result != nil {
		return entryCount - 1
	}
	// The selection, rather than a delete or the TTL, may have removed the row.
	isSelective := !r.combiner.hasAllColumns || !r.combiner.selection.TimeRange.IsUnbounded()
	if isSelective && len(deltas) > 0 && (deltas[0].HasCells() || deltas[0].Flags&row.Complete == 0) {
		return entryCount - 1
	}
	return entryCount
}

// getDeltas appends the deltas of request.Key down to the first Complete one,
// and counts the sources that had any.
func getDeltas(sources []Source, request *Request, deltas []row.Delta, outcomes []Outcome) (_ []row.Delta, sourceCount int, err error) {
	var missingBits [probeBatchSize]uint64
	for index, source := range sources {
		if index%probeBatchSize == 0 {
			request.probeFilters(sources[index:min(index+probeBatchSize, len(sources))], &missingBits)
		}
		if outcomes != nil {
			outcomes[index] = OutcomeExcluded
		}
		if missingBits[index%probeBatchSize] != 0 {
			continue
		}
		previousCount := len(deltas)
		deltas, err = source.Get(request, deltas)
		if err != nil {
			return nil, sourceCount, err
		}
		if len(deltas) == previousCount {
			continue
		}
		sourceCount++
		if outcomes != nil {
			outcomes[index] = OutcomeMerged
		}
		if endsWithComplete(deltas) {
			break
		}
	}
	return deltas, sourceCount, nil
}

// resolveRow returns what a reader sees of deltas, or nil if that is no cell.
func (r *Reader) resolveRow(deltas []row.Delta) (*row.Row, error) {
	if len(deltas) == 0 || !r.combiner.selection.TimeRange.IsUnbounded() && isOutsideTimeRange(deltas, r.combiner.selection.TimeRange) {
		r.finishRowCharge()
		return nil, nil
	}
	if len(deltas) > unchargedSourceCount && sumDeltaBytes(deltas) > maxKeptBytes {
		r.hasCombinedLargeRow = true
	}
	key, keysOnly, maxBytes := deltas[0].Key, r.combiner.selection.KeysOnly, fragmentBytes
	if keysOnly {
		maxBytes = 1 // One cell shows that the row exists.
	}
	r.combiner.hasOverdueCell = false
	result, err := r.combiner.combineDeltas(deltas, true, maxBytes)
	switch {
	case result != nil || err != nil:
	case keysOnly:
		result = r.combiner.finishRow(key)
	default:
		result, err = r.combiner.finishWideRow(key, r.request.Memory)
	}
	if err != nil {
		return nil, err
	}
	r.finishRowCharge()
	if len(result.Data) == 0 {
		return nil, nil
	}
	if r.combiner.hasOverdueCell {
		return nil, ErrOverdueCell
	}
	if keysOnly {
		result.Row = row.Row{Key: key}
	}
	return &result.Row, nil
}

func (r *Reader) finishRowCharge() {
	r.request.Memory.Uncharge(r.request.rowChargeBytes)
	r.request.rowChargeBytes = 0
}

func sumDeltaBytes(deltas []row.Delta) (byteCount int) {
	for index := range deltas {
		byteCount += len(deltas[index].Layout) + len(deltas[index].Data) + len(deltas[index].Tombstones)
	}
	return byteCount
}

// ReleaseLargeBuffers frees what a wide row, or one in many files, has left, before the Reader is idle.
func (r *Reader) ReleaseLargeBuffers() {
	r.combiner.ReleaseLargeBuffers()
	// The deltas and the combiner's readers would keep buffers and segments of the block cache alive.
	if r.request.returnLargeBuffers() || r.hasCombinedLargeRow {
		r.combiner, r.copier, r.deltas, r.merger.deltas, r.hasCombinedLargeRow = Combiner{}, rowCopier{}, nil, nil, false
	}
}

// maxKeptBytes bounds the rows of earlier reads that an idle Reader references.
const maxKeptBytes = 32 << 10

// ErrOverdueCell is described at Query.OverdueTime.
var ErrOverdueCell = errors.New("a selected cell has passed its TTL")

// errRowTooLarge is a row.ErrInvalid.
var errRowTooLarge = fmt.Errorf("%w", row.ErrInvalid)

func checkRowSize(key []byte, byteCount int, memory *admission.Reservation) error {
	if byteCount > row.MaxRowBytes {
		return fmt.Errorf("row %q has over %d selected bytes; select fewer columns or versions: %w", key, row.MaxRowBytes, errRowTooLarge)
	}
	if err := memory.CheckSize("the selection of columns and versions", byteCount); err != nil {
		return fmt.Errorf("row %q: %w: %w", key, err, errRowTooLarge)
	}
	return nil
}

func (r *Reader) appendRow(page *row.PageBuilder, result *row.Row) error {
	size := len(result.Layout) + len(result.Data)
	if size > fragmentBytes {
		if err := checkRowSize(result.Key, size, r.request.Memory); err != nil {
			return err
		}
	}
	if err := r.request.Memory.Charge(pageCopyCount * (len(result.Key) + size)); err != nil {
		return err
	}
	page.AppendRow(result)
	return nil
}
