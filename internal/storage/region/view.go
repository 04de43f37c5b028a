package region

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/base/invariants"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/memtable"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

// View is a region at one read point. It is not safe for concurrent use.
type View struct {
	// Trace, if set, receives what each read did with each source.
	Trace *Trace
	// Memory, if set, is charged for the working memory and the page of each read.
	Memory *admission.Reservation

	region                *Region
	sources               *sourceSet
	readPoint, expiryTime int64
	// overdueTime is that of merge.Query.
	overdueTime int64
}

// ScanLimits bounds one page. Zero means no row limit and the default size.
// The work of a page is always bounded.
type ScanLimits struct{ RowCount, Bytes int }

// Trace lists the sources of a read, newest first.
type Trace struct{ Sources []SourceTrace }

// SourceTrace says whether a source was merged, excluded or not reached.
type SourceTrace struct{ Name, Outcome string }

// readScratch is the reusable state of one read.
type readScratch struct {
	reader    merge.Reader
	query     merge.Query
	snapshots [2]memtable.Snapshot
}

// AcquireView pins the sources and the read point, without allocating. It locks
// only if the TTL clock lags. The caller must Release the view.
func (r *Region) AcquireView() View {
	sources, readPoint := r.acquireSources()
	if sources == nil {
		return View{region: r}
	}
	expiryTime := r.durable.GetExpiryTime(sources.manifest, readPoint)
	return View{region: r, sources: sources, readPoint: readPoint, expiryTime: expiryTime, overdueTime: r.expiry.getOverdueTime(sources.schema, expiryTime)}
}

// GetSchema returns the schema under which the view reads, or nil for a closed region. It must not be modified.
func (v *View) GetSchema() *pb.Schema {
	if v.sources == nil {
		return nil
	}
	return v.sources.schema
}

// Release unpins the view.
func (v *View) Release() {
	if v.sources != nil {
		v.sources.releaseReference()
		v.sources = nil
	}
}

// Get appends the selected cells of one row to page, if it has any.
func (v *View) Get(key []byte, selection *row.Selection, page *row.PageBuilder, mayBlock bool) error {
	if err := v.region.checkKey(key); err != nil {
		return err
	}
	if err := v.region.undecided.checkKey(key); err != nil {
		return err
	}
	scratch, err := v.startRead(selection, mayBlock)
	if err != nil {
		return err
	}
	if lagging := v.sources.lagging; lagging.isPendingAt(v.readPoint) {
		if _, isLagging := merge.SearchRanges(lagging.ranges, key); isLagging {
			lagging.applyClock(&scratch.query)
		}
	}
	err = scratch.reader.Get(&scratch.query, key, page)
	v.finishRead(scratch, key, err)
	return v.region.expiry.handleOverdueCell(err)
}

// Scan appends the next rows of keys to page. The region must contain the key
// at which the scan starts. Unless isEnd reports all of keys complete, the
// complete part is [keys.Start, resumeKey), or in reverse [resumeKey, keys.End).
// resumeKey is valid until the next scan into page, whose keys may use it.
func (v *View) Scan(keys row.Range, reverse bool, limits ScanLimits, selection *row.Selection, page *row.PageBuilder, mayBlock bool) (resumeKey []byte, isEnd bool, err error) {
	if keys.IsEmpty() {
		return nil, true, nil
	}
	clipped, err := v.region.undecided.clipScan(keys.Intersect(v.region.keys), reverse)
	if err != nil {
		return nil, false, err
	}
	start, end := getScanBounds(keys, reverse)
	if clippedStart, _ := getScanBounds(clipped, reverse); clipped.IsEmpty() || !bytes.Equal(start, clippedStart) {
		return nil, false, fmt.Errorf("scan region %d from key %q, reverse=%t: %w", v.region.id, start, reverse, ErrOutOfRange)
	}
	scratch, err := v.startRead(selection, mayBlock)
	if err != nil {
		return nil, false, err
	}
	if lagging := v.sources.lagging; lagging.isPendingAt(v.readPoint) {
		clipped = lagging.clipScan(clipped, reverse, &scratch.query)
	}
	previousRowCount := page.GetRowCount()
	var startTime time.Time
	if mayBlock {
		startTime = time.Now()
	}
	resumeKey, isEnd, err = scratch.reader.Scan(&scratch.query, clipped, reverse, merge.Limits{RowCount: limits.RowCount, Bytes: limits.Bytes}, page)
	if invariants.Enabled && err == nil {
		assertScannedRows(page, previousRowCount, clipped, reverse, resumeKey)
	}
	if _, clippedEnd := getScanBounds(clipped, reverse); isEnd && !bytes.Equal(end, clippedEnd) {
		resumeKey, isEnd = clippedEnd, false
	}
	v.region.countScan(start, page.GetRowCount()-previousRowCount, startTime)
	resumeKey = page.CopyResumeKey(resumeKey)
	v.finishRead(scratch, start, err)
	return resumeKey, isEnd, v.region.expiry.handleOverdueCell(err)
}

// getScanBounds returns the bounds of keys in the order of a scan.
func getScanBounds(keys row.Range, reverse bool) (start, end []byte) {
	if reverse {
		return keys.End, keys.Start
	}
	return keys.Start, keys.End
}

func (v *View) startRead(selection *row.Selection, mayBlock bool) (*readScratch, error) {
	if v.sources == nil || v.region.sources.Load() == nil {
		return nil, fmt.Errorf("read region %d: %w", v.region.id, ErrClosed)
	}
	if err := checkSelectedFamilies(v.sources.schema, selection); err != nil {
		return nil, err
	}
	scratch := v.region.engine.readScratches.Get().(*readScratch)
	scratch.prepareQuery(v.sources, v.readPoint, v.expiryTime, selection, mayBlock)
	scratch.query.Memory, scratch.query.OverdueTime = v.Memory, v.overdueTime
	if v.Trace != nil {
		scratch.query.Outcomes = make([]merge.Outcome, len(scratch.query.Sources))
	}
	return scratch, nil
}

func (v *View) finishRead(scratch *readScratch, key []byte, err error) {
	if err == nil {
		v.region.countRead(v.sources, key, scratch.reader.Stats)
	}
	if v.Trace != nil {
		v.Trace.Sources = v.sources.describeOutcomes(scratch.query.Outcomes)
	}
	v.region.engine.releaseReadScratch(scratch)
}

// prepareQuery sets the query to a read of set at readPoint.
func (s *readScratch) prepareQuery(set *sourceSet, readPoint, expiryTime int64, selection *row.Selection, mayBlock bool) {
	s.snapshots[0].Reset(&set.active.table, readPoint)
	sources := append(s.query.Sources[:0], &s.snapshots[0])
	if set.frozen != nil {
		s.snapshots[1].Reset(&set.frozen.table, readPoint)
		sources = append(sources, &s.snapshots[1])
	}
	s.query = merge.Query{
		Sources: append(sources, set.fileSources...), Selection: selection, MayBlock: mayBlock,
		Retention: merge.Retention{Schema: set.schema, Now: expiryTime}, Tail: set.tail, TailCount: set.tailCount,
	}
}

// readRow runs the query for one row. The result is empty, not nil, if that has no selected cell.
func (s *readScratch) readRow(key []byte) (*row.Row, error) {
	selected, err := s.reader.GetRow(&s.query, key)
	if selected == nil {
		return &row.Row{}, err
	}
	return selected, err
}

func (e *Engine) releaseReadScratch(scratch *readScratch) {
	scratch.snapshots[0].Release()
	scratch.snapshots[1].Release()
	scratch.reader.ReleaseLargeBuffers()
	e.readScratches.Put(scratch)
}

func (s *sourceSet) describeOutcomes(outcomes []merge.Outcome) []SourceTrace {
	names := []string{"memtable"}
	if s.frozen != nil {
		names = append(names, "frozen memtable")
	}
	for _, reference := range slices.Backward(s.manifest.Files) {
		if reference.PrecedesSchemaChange {
			names = append(names, "files before the schema change")
			break
		}
		names = append(names, fmt.Sprintf("file %d-%d", reference.File.Incarnation, reference.File.Number))
	}
	traces := make([]SourceTrace, len(outcomes))
	for index, outcome := range outcomes {
		traces[index] = SourceTrace{Name: names[index], Outcome: outcome.String()}
	}
	return traces
}
