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

// writeFile merges the job's inputs into a file.
func (r *Region) writeFile(ctx context.Context, job *fileJob) (*outputFile, error) {
	sink := r.newRowSink(ctx, job.set.manifest, job.isPaced)
	defer sink.abortFile()
	sink.rewriter = job.rewriter
	if err := merge.Compact(ctx, job.inputs, job.set.listFileSources(0, job.olderCount), r.getRetention(job), sink); err != nil {
		return nil, err
	}
	if !sink.hasRows && len(sink.rangeTombstones) == 0 && len(job.requests.data) == 0 {
		return nil, nil
	}
	return r.finishFile(ctx, job, sink)
}

func (r *Region) getRetention(job *fileJob) merge.Retention {
	return merge.Retention{Schema: job.set.schema, Now: r.getExpiryTime(job.set, job.timestamp)}
}

// finishFile syncs the file of sink and loads its index and filter.
func (r *Region) finishFile(ctx context.Context, job *fileJob, sink *rowSink) (*outputFile, error) {
	sink.SetSideBlock(job.requests.data)
	properties, err := sink.Finish()
	if err != nil {
		return nil, err
	}
	stored, err := sink.destination.writer.Finish(ctx)
	if err != nil {
		return nil, err
	}
	written := r.engine.openFile(&pb.FileReference{
		File: stored, StartKey: r.keys.Start, EndKey: r.keys.End, NewestRequestTime: job.requests.newestTime,
		ReferencedBytes: stored.SizeBytes,
		HiddenBytes:     estimateHiddenBytes(job.set.files[:job.olderCount], properties.TombstoneCount, sink.rangeTombstones),
		ExpiryTimestamp: estimateExpiry(r.getRetention(job), properties),
	})
	if err := written.reader.Warm(ctx); err != nil {
		written.releaseReference()
		return nil, err
	}
	output := &outputFile{file: written, writer: sink.destination.writer}
	sink.destination.writer = nil
	return output, nil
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
	destination     *lazyFile
	pacer           *pacer
	rewriter        *timestampRewriter
	isPaced         bool
	sliceStartTime  time.Time
	slicedBytes     int
	hasRows         bool
	rangeTombstones []row.Range
}

func (r *Region) newRowSink(ctx context.Context, manifest *pb.Manifest, isPaced bool) *rowSink {
	destination := &lazyFile{ctx: ctx, files: r.engine.config.Files, replicaServerIDs: manifest.ReplicaServerIds}
	return &rowSink{
		Writer: sstable.NewWriter(destination, r.engine.config.BlockBytes), destination: destination,
		pacer: r.engine.pacer, isPaced: isPaced, sliceStartTime: time.Now(),
	}
}

// abortFile lets the file be collected, unless finishFile has passed it to an outputFile.
func (s *rowSink) abortFile() {
	if s.destination.writer != nil {
		s.destination.writer.Release()
	}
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
