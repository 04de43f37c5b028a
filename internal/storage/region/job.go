package region

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/background"
	"github.com/kobalt-grid/regiondb/internal/protocol/change"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/storedfile"
)

const (
	// A job acquires its budget in slices of sliceBytes of rows, about 0.1 ms each.
	sliceBytes = 32 << 10
	// maxFlushDelay bounds the pacing of a flush, for which memory, a move or a snapshot may be waiting.
	maxFlushDelay = 2 * time.Second
)

// job writes the files of one flush, compaction, ingestion or rewrite, and keeps them from
// being collected until releaseFiles. It needs no open region. Its methods that write a
// sorted file are in row_sink.go, and those that write a change file in change_files.go.
type job struct {
	engine           *Engine
	ctx              context.Context
	keys             row.Range
	replicaServerIDs []uint64
	purpose          pb.FilePurpose
	class            background.Class
	isPaced          bool
	startTime        time.Time
	writtenBytes     atomic.Uint64
	// openFiles are the finished sorted files, with their indexes and filters loaded.
	openFiles []*file
	// commitErr is that of a failed commit of the files, which may still succeed.
	commitErr error
	// deletionCheck is that of the range deletions in writeRowChanges.
	deletionCheck change.DeletionCheck

	// mutex guards writers, because a flush writes two files at once.
	mutex   sync.Mutex
	writers []storedfile.Writer
}

// newJob returns a paced job whose files go to the replica set of manifest.
func (e *Engine) newJob(ctx context.Context, keys row.Range, manifest *pb.Manifest, purpose pb.FilePurpose) *job {
	class := background.ClassBulk
	switch purpose {
	case pb.FilePurpose_FILE_PURPOSE_FLUSH:
		class = background.ClassFlush
	case pb.FilePurpose_FILE_PURPOSE_COMPACTION:
		class = background.ClassCompaction
	}
	return &job{
		engine: e, ctx: ctx, keys: keys, replicaServerIDs: manifest.ReplicaServerIds,
		purpose: purpose, class: class, isPaced: true, startTime: time.Now(),
	}
}

// releaseFiles lets the job's files be collected, unless a manifest has them or may get them.
func (j *job) releaseFiles() {
	for _, opened := range j.openFiles {
		opened.releaseReference()
	}
	storedfile.ReleaseAfterCommit(j.commitErr, func() {
		for _, writer := range j.writers {
			writer.Release()
		}
	})
}

// output is one file of a job. It creates the file at the first write.
type output struct {
	job         *job
	writer      storedfile.Writer
	slicedBytes int
}

func (o *output) Write(data []byte) (int, error) {
	j := o.job
	if o.writer == nil {
		writer, err := j.engine.config.Files.CreateFile(j.ctx, j.replicaServerIDs, j.purpose)
		if err != nil {
			return 0, err
		}
		j.mutex.Lock()
		o.writer, j.writers = writer, append(j.writers, writer)
		j.mutex.Unlock()
	}
	j.writtenBytes.Add(uint64(len(data)))
	return o.writer.Write(data)
}

// paceBytes counts the uncompressed bytes that the job processes for the file, and waits for
// the background budget at the end of each slice.
func (o *output) paceBytes(byteCount int) (endsSlice bool) {
	o.slicedBytes += byteCount
	if o.slicedBytes < sliceBytes {
		return false
	}
	j, class := o.job, o.job.class
	if class == background.ClassCompaction && j.engine.isCompactionUrgent.Load() {
		class = background.ClassBulk
	}
	if budget := j.engine.config.Background; j.isPaced && budget.HasReads() && (class != background.ClassFlush || time.Since(j.startTime) < maxFlushDelay) {
		_ = budget.AcquireBytes(j.ctx, class, o.slicedBytes) // The job checks its context.
	}
	o.slicedBytes = 0
	return true
}
