package region

import (
	"context"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/storedfile"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
	"github.com/kobalt-grid/regiondb/internal/storage/sstable"
)

// fileJob describes the file that a flush or compaction writes.
type fileJob struct {
	set    *sourceSet
	inputs []merge.Source
	// olderCount is the number of files of set that are older than inputs.
	olderCount int
	// timestamp is that of a durable record.
	timestamp int64
	requests  requestBlock
	isPaced   bool
	// rewriter is set only by RepairClock.
	rewriter *timestampRewriter
}

// outputFile is a file that is synced but not yet committed. It is nil if the
// job had nothing to write.
type outputFile struct {
	file   *file
	writer storedfile.Writer
	// mayBeCommittedLater is set if a commit was abandoned with its outcome unknown.
	mayBeCommittedLater bool
}

func (o *outputFile) listReferences() []*pb.FileReference {
	if o == nil {
		return nil
	}
	return []*pb.FileReference{o.file.reference}
}

// releaseFile lets the file be collected unless a manifest has it or may get it.
func (o *outputFile) releaseFile() {
	if o == nil {
		return
	}
	o.file.releaseReference()
	if !o.mayBeCommittedLater {
		o.writer.Release()
	}
}

// writeFile merges the job's inputs into a file and loads its index and filter.
func (r *Region) writeFile(ctx context.Context, job *fileJob) (output *outputFile, err error) {
	destination := &lazyFile{ctx: ctx, files: r.engine.config.Files, replicaServerIDs: job.set.manifest.ReplicaServerIds}
	defer func() {
		if output == nil && destination.writer != nil {
			destination.writer.Release()
		}
	}()
	sink := &rowSink{
		Writer: sstable.NewWriter(destination, r.engine.config.BlockBytes), pacer: r.engine.pacer, isPaced: job.isPaced, sliceStartTime: time.Now(),
		rewriter: job.rewriter,
	}
	retention := merge.Retention{Schema: job.set.schema, Now: r.getExpiryTime(job.set, job.timestamp)}
	if err := merge.Compact(ctx, job.inputs, job.set.listFileSources(0, job.olderCount), retention, sink); err != nil {
		return nil, err
	}
	if !sink.hasRows && len(sink.rangeTombstones) == 0 && len(job.requests.data) == 0 {
		return nil, nil
	}
	sink.SetSideBlock(job.requests.data)
	properties, err := sink.Finish()
	if err != nil {
		return nil, err
	}
	stored, err := destination.writer.Finish(ctx)
	if err != nil {
		return nil, err
	}
	written := r.engine.openFile(&pb.FileReference{
		File: stored, StartKey: r.keys.Start, EndKey: r.keys.End, NewestRequestTime: job.requests.newestTime,
		ReferencedBytes: stored.SizeBytes,
		HiddenBytes:     estimateHiddenBytes(job.set.files[:job.olderCount], properties.TombstoneCount, sink.rangeTombstones),
		ExpiryTimestamp: estimateExpiry(retention, properties),
	})
	if err := written.reader.Warm(ctx); err != nil {
		written.releaseReference()
		return nil, err
	}
	return &outputFile{file: written, writer: destination.writer}, nil
}

// lazyFile creates its file at the first write.
type lazyFile struct {
	ctx              context.Context
	files            storedfile.Store
	replicaServerIDs []uint64
	writer           storedfile.Writer
}

func (f *lazyFile) Write(data []byte) (int, error) {
	if f.writer == nil {
		writer, err := f.files.CreateFile(f.ctx, f.replicaServerIDs)
		if err != nil {
			return 0, err
		}
		f.writer = writer
	}
	return f.writer.Write(data)
}

// rowSink is a merge.Output that observes and paces what goes into a file.
type rowSink struct {
	*sstable.Writer
	pacer           *pacer
	rewriter        *timestampRewriter
	isPaced         bool
	sliceStartTime  time.Time
	slicedBytes     int
	hasRows         bool
	rangeTombstones []row.Range
}

func (s *rowSink) Add(delta *row.Delta) error {
	if s.rewriter != nil {
		rewritten, err := s.rewriter.rewriteRow(delta)
		if err != nil {
			return err
		}
		delta = rewritten
	}
	s.hasRows = true
	s.paceBytes(delta.GetSize())
	if delta.Fragments != nil {
		delta.Fragments = pacedFragments{delta.Fragments, s}
	}
	return s.Writer.Add(delta)
}

func (s *rowSink) paceBytes(byteCount int) {
	s.slicedBytes += byteCount
	if s.isPaced && s.slicedBytes >= sliceBytes {
		s.slicedBytes, s.sliceStartTime = 0, s.pacer.finishSlice(s.sliceStartTime)
	}
}

// pacedFragments paces a job within one wide row.
type pacedFragments struct {
	fragments row.FragmentReader
	sink      *rowSink
}

func (p pacedFragments) ReadFragment() (*row.Row, error) {
	fragment, err := p.fragments.ReadFragment()
	if fragment != nil {
		p.sink.paceBytes(len(fragment.Layout) + len(fragment.Data))
	}
	return fragment, err
}

func (s *rowSink) SetRangeTombstones(tombstones []row.Range) {
	s.rangeTombstones = tombstones
	s.Writer.SetRangeTombstones(tombstones)
}
