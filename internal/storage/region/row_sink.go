package region

import (
	"cmp"
	"math"
	"sync/atomic"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/dedup"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
	"github.com/kobalt-grid/regiondb/internal/storage/sstable"
)

const (
	// skippedRowBytes is the size of a written row that costs as much as a dropped one.
	skippedRowBytes = 64
	// deletedNow is the deletion timestamp of a deletion that counts from the creation of its file.
	deletedNow = math.MaxInt64
	// Reads and compactions hold all tombstones of a row in memory, and only a full compaction
	// drops them. It is requested when those in the files may exceed 1/tombstoneMemoryShare of
	// Config.MemoryBytes, within these bounds.
	tombstoneMemoryShare                 = 64
	minTombstoneLimit, maxTombstoneLimit = 256 << 10, 32 << 20
	// Request ids are written in parts of 1/requestPartShare of Config.MemoryBytes, and at least minRequestPartBytes.
	requestPartShare, minRequestPartBytes = 64, 256 << 10
)

// sortedFile describes a new sorted file, apart from its rows.
type sortedFile struct {
	// The first olderCount files of set are older than the new one.
	set        *sourceSet
	olderCount int
	// followsFlush is set if the memtables of set will become older files too.
	followsFlush bool
	// expiryTime is the TTL clock of a durable record.
	expiryTime int64
	requestIDs dedup.Block
	// readRequestIDs, unless nil, supplies the entries of requestIDs once mergeRows has written the rows.
	readRequestIDs func(visit func(dedup.Entry)) error
	// deletionTimestamp is that of the oldest deletion that may hide cells of older files, or zero.
	deletionTimestamp int64
	// writeTimestamp replaces expiryTime as that field of the reference, unless it is zero.
	writeTimestamp, inheritedResultTime int64
	// windowTimestamp replaces the newest timestamp of the file's cells, unless it is zero.
	windowTimestamp int64
	// cutTimestamp, unless zero, gives the rows with an earlier cell a file of their own.
	cutTimestamp int64
	// purges is set if the file must lose what deletingSources hide, and its needless tombstones.
	purges          bool
	deletingSources []merge.Source
	// With VERSIONS_COMPLETE, the file's rows must get their versions of the older files; see versions.go.
	versions pb.FileReference_Versions
	// measureRowBytes returns what the row, family and column deletions of the written file hide of the
	// older ones. It is nil if there are none. Its result is partial once the job's context has ended.
	measureRowBytes func(written merge.Source) uint64
	// resetExpiryTime, unless zero, is the earlier TTL clock that the file's commit gives the region.
	resetExpiryTime int64
	// rewriter is set only by RepairClock.
	rewriter *timestampRewriter
}

// mergeRows writes the merge of sources as one file, or as the two of a cut. It returns no reference if there is
// nothing to store.
func (j *job) mergeRows(sources []merge.Source, next *sortedFile) ([]*pb.FileReference, error) {
	sink := j.newRowSink(next.set.schema, &j.engine.memory.jobs, jobBufferBytes)
	defer sink.memory.releaseAll()
	sink.rewriter = next.rewriter
	retention := merge.Retention{Schema: next.set.schema, Now: next.expiryTime}
	older, output := next.set.listFileSources(0, next.olderCount), merge.Output(sink)
	cutter := rowCutter{newer: sink, cutTimestamp: next.cutTimestamp}
	if next.cutTimestamp != 0 {
		cutter.older = j.newRowSink(next.set.schema, &j.engine.memory.jobs, jobBufferBytes)
		defer cutter.older.memory.releaseAll()
		output = cutter
	}
	if next.purges {
		output = merge.NewEraser(j.ctx, next.deletingSources, older, retention, output)
	}
	compact := merge.Compact
	if next.versions == pb.FileReference_VERSIONS_COMPLETE {
		compact = merge.CompactVersions
	}
	if err := compact(j.ctx, sources, older, retention, output); err != nil {
		return nil, err
	}
	if err := sink.writeRequestIDs(next); err != nil {
		return nil, err
	}
	olderFiles, err := cutter.finishOlderFile(next)
	if err != nil || sink.isEmpty() && len(next.requestIDs.Data) == 0 {
		return olderFiles, err
	}
	files, err := sink.finishFile(next)
	return append(olderFiles, files...), err
}

// rewriteFiles merges all files of source, which need not be the manifest of an open region.
func (j *job) rewriteFiles(source *pb.Manifest) ([]*pb.FileReference, error) {
	set := j.engine.newSourceSet(source, nil, nil, nil)
	defer set.releaseReference()
	return j.mergeRows(set.fileSources, &sortedFile{set: set, expiryTime: getFlushedExpiryTime(source)})
}

// rowSink is a merge.Output that observes, paces and charges what goes into a sorted file.
type rowSink struct {
	*sstable.Writer
	output   output
	rewriter *timestampRewriter
	expiries *expiryTracker
	memory   jobMemory
	// bufferBytes is the memory of the sink's buffers, without its index and filters.
	bufferBytes               int64
	hasRows, hasIncompleteRow bool
	rangeTombstones           []row.Range
	// largestTombstoneBytes is the size of the tombstones of the row that has most.
	largestTombstoneBytes int
}

// newRowSink returns a sink that charges its buffers to account until memory.releaseAll.
func (j *job) newRowSink(schema *pb.Schema, account *atomic.Int64, bufferBytes int64) *rowSink {
	sink := &rowSink{
		output: output{job: j}, expiries: newExpiryTracker(schema),
		memory: jobMemory{engine: j.engine, bufferAccount: account}, bufferBytes: bufferBytes,
	}
	sink.Writer = sstable.NewWriter(&sink.output, j.engine.config.BlockBytes)
	sink.SelectsCodecAtRandom = sink.SelectsCodecAtRandom || j.engine.config.SelectsCodecAtRandom
	if j.engine.isBelowVersion4() {
		sink.UseVersion3()
	}
	sink.IsFlush, sink.OnFilterProgress = j.purpose == pb.FilePurpose_FILE_PURPOSE_FLUSH, sink.paceBytes
	return sink
}

func (s *rowSink) isEmpty() bool { return !s.hasRows && len(s.rangeTombstones) == 0 }

func (s *rowSink) Add(delta *row.Delta) error {
	if s.rewriter != nil {
		rewritten, err := s.rewriter.rewriteRow(delta)
		if err != nil {
			return err
		}
		delta = rewritten
	}
	s.hasRows, s.largestTombstoneBytes = true, max(s.largestTombstoneBytes, len(delta.Tombstones))
	s.hasIncompleteRow = s.hasIncompleteRow || delta.Flags&row.Complete == 0
	s.expiries.startRow()
	if err := s.admitCells(&delta.Row, delta.Flags&row.MultiTimestamp == 0); err != nil {
		return err
	}
	defer s.memory.releaseCells()
	if delta.Fragments != nil {
		delta.Fragments = pacedFragments{delta.Fragments, s}
	}
	return s.Writer.Add(delta)
}

// SkipRow implements merge.SkipObserver.
func (s *rowSink) SkipRow() { s.paceBytes(skippedRowBytes) }

// admitCells precedes the write of a row or of a fragment.
func (s *rowSink) admitCells(cells *row.Row, hasOneTimestamp bool) error {
	byteCount := len(cells.Key) + len(cells.Layout) + len(cells.Data)
	s.expiries.addCells(cells, hasOneTimestamp)
	s.paceBytes(byteCount)
	return s.memory.reserveCells(s.output.job.ctx, byteCount)
}

func (s *rowSink) paceBytes(byteCount int) {
	if s.output.paceBytes(byteCount) {
		s.chargeBuffers()
	}
}

func (s *rowSink) chargeBuffers() { s.memory.setBufferBytes(s.bufferBytes + s.GetIndexMemoryBytes()) }

// writeRequestIDs leaves their last part in next.requestIDs.
func (s *rowSink) writeRequestIDs(next *sortedFile) error {
	if next.readRequestIDs == nil {
		return nil
	}
	partBytes := int(max(s.memory.engine.config.MemoryBytes/requestPartShare, minRequestPartBytes))
	return next.readRequestIDs(func(entry dedup.Entry) {
		if len(next.requestIDs.Data) >= partBytes {
			s.WriteSideBlockPart(next.requestIDs.TakePart())
		}
		next.requestIDs.AddEntry(entry)
	})
}

// finishFile syncs the file, loads its index and filter, and returns its one reference.
func (s *rowSink) finishFile(next *sortedFile) ([]*pb.FileReference, error) {
	j := s.output.job
	if err := s.memory.reserveCells(j.ctx, sstable.MeasureRanges(s.rangeTombstones)); err != nil {
		return nil, err
	}
	defer s.memory.releaseCells()
	s.SetSideBlock(next.requestIDs.TakePart())
	properties, err := s.Finish()
	if err != nil {
		return nil, err
	}
	stored, err := s.output.writer.Finish(j.ctx)
	if err != nil {
		return nil, err
	}
	tombstoneCount := properties.TombstoneCount
	if next.deletionTimestamp != 0 {
		// A row that was deleted and written again has no tombstone.
		tombstoneCount = max(tombstoneCount, min(properties.RowCount, 1))
	}
	expiryTime := cmp.Or(next.resetExpiryTime, next.expiryTime)
	reference := &pb.FileReference{
		File: stored, StartKey: j.keys.Start, EndKey: j.keys.End, NewestRequestTime: next.requestIDs.NewestTime,
		ReferencedBytes: stored.SizeBytes,
		ExpiryTimestamp: s.expiries.selectRewriteTime(expiryTime),
		RequestBytes:    s.GetSideBlockBytes(),
		HasOnlyRequests: s.isEmpty(),
		HasNoResultData: !next.requestIDs.HasResultData(),
		WriteTimestamp:  cmp.Or(next.writeTimestamp, expiryTime, 1),
		Versions:        s.describeVersions(next),
	}
	if !reference.HasNoResultData {
		reference.InheritedResultTime = next.inheritedResultTime
	}
	hasDeletions := tombstoneCount > 0 || len(s.rangeTombstones) > 0
	if hasDeletions && (next.olderCount > 0 || next.followsFlush) {
		clusterTime, _ := j.engine.config.Clock.ReadTime()
		reference.DeletionTimestamp = min(cmp.Or(next.deletionTimestamp, deletedNow), clusterTime)
	}
	tombstoneLimitBytes := min(max(j.engine.config.MemoryBytes/tombstoneMemoryShare, minTombstoneLimit), maxTombstoneLimit)
	rowTombstoneBytes := int64(s.largestTombstoneBytes)
	reference.IsMarkedForCompaction = rowTombstoneBytes > 0 && rowTombstoneBytes+sumRowTombstoneBytes(next.set.files[:next.olderCount]) > tombstoneLimitBytes
	opened := j.engine.openFile(reference)
	opened.rowTombstoneBytes = rowTombstoneBytes
	j.openFiles = append(j.openFiles, opened)
	s.describeWindow(opened, next, properties.MaxTimestamp)
	if err := opened.reader.Warm(j.ctx); err != nil {
		return nil, err
	}
	if hasDeletions && next.olderCount > 0 {
		var rowBytes uint64
		if next.measureRowBytes != nil {
			rowBytes = next.measureRowBytes(opened.reader)
		}
		reference.HiddenBytes = estimateHiddenBytes(next.set.files[:next.olderCount], tombstoneCount, s.rangeTombstones, rowBytes) + estimateTombstoneBytes(reference, properties)
	}
	return []*pb.FileReference{reference}, j.ctx.Err()
}

// estimateTombstoneBytes returns what the keys of a file's tombstones occupy in it. A purge frees
// them too, and they can be larger than the rows that they hide.
func estimateTombstoneBytes(reference *pb.FileReference, properties sstable.Properties) uint64 {
	share := float64(properties.TombstoneCount) * float64(len(properties.FirstKey)) / float64(max(properties.DataBytes, 1))
	return uint64(min(share, 1) * float64(reference.File.SizeBytes-reference.RequestBytes))
}

// pacedFragments paces a job within one wide row.
type pacedFragments struct {
	fragments row.FragmentReader
	sink      *rowSink
}

func (p pacedFragments) ReadFragment() (*row.Row, error) {
	p.sink.memory.releaseCells() // The read may wait for a client, and flushes need that memory.
	fragment, err := p.fragments.ReadFragment()
	if fragment == nil || err != nil {
		return nil, err
	}
	return fragment, p.sink.admitCells(fragment, false)
}

func (s *rowSink) SetRangeTombstones(tombstones []row.Range) {
	s.rangeTombstones = tombstones
	s.Writer.SetRangeTombstones(tombstones)
}
