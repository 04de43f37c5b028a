package region

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/storedfile"
	"github.com/kobalt-grid/regiondb/internal/storage/dedup"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
	"github.com/kobalt-grid/regiondb/internal/storage/sstable"
)

// sourceSet is an immutable list of what a region's reads merge. The region
// holds one reference to its current set, and each read or job holds another.
type sourceSet struct {
	referenceCount atomic.Int64
	manifest       *pb.Manifest
	// schema equals manifest.Schema; see internSchema.
	schema *pb.Schema
	// active receives writes. frozen is nil unless a flush is unfinished.
	active, frozen *writeBuffer
	// files is parallel to manifest.Files, oldest first.
	files []*file
	// fileSources is what reads merge of the files, newest first.
	fileSources []merge.Source
	// tail describes the last tailCount of fileSources, if that is not zero.
	tail      *sstable.Union
	tailCount int
	// lagging is nil, or the rows to which the TTL clock of manifest does not apply.
	lagging *laggingRows
	// getMaxCellTimestamp caches these under the region's mutex.
	maxFileTimestamp    int64
	hasMaxFileTimestamp bool
}

// With minTailedFileCount files or more, a short scan first tries the newest
// headFileCount and one description of the others.
const minTailedFileCount, headFileCount = 12, 3

// openFileBytes is the heap of a file, its reader and its reference, without blocks. See journal/time-windows.md.
const openFileBytes = 1500

// file is an open sorted file. Each sourceSet that lists it holds a reference.
type file struct {
	referenceCount atomic.Int64
	reference      *pb.FileReference
	stored         storedfile.Reader
	reader         *sstable.Reader
	engine         *Engine
	// rowTombstoneBytes is rowSink.largestTombstoneBytes, or zero if another process has written the file.
	rowTombstoneBytes int64
}

func (e *Engine) openFile(reference *pb.FileReference) *file {
	stored := e.config.Files.OpenFile(reference.File)
	opened := &file{reference: reference, stored: stored, reader: sstable.Open(stored, reference, e.cache), engine: e}
	e.memory.openFiles.Add(openFileBytes)
	opened.referenceCount.Store(1)
	e.preloader.addFile(opened)
	return opened
}

func (f *file) releaseReference() {
	remainingCount := f.referenceCount.Add(-1)
	if remainingCount == 0 {
		f.engine.preloader.removeFile(f)
		f.engine.memory.openFiles.Add(-openFileBytes)
		f.reader.Close()
	}
}

// canServe reports whether f has the file and the bounds of reference.
func (f *file) canServe(reference *pb.FileReference) bool {
	return f.reference.File.Number == reference.File.Number && f.reference.File.Incarnation == reference.File.Incarnation &&
		bytes.Equal(f.reference.StartKey, reference.StartKey) && bytes.Equal(f.reference.EndKey, reference.EndKey)
}

func (f *file) hasRequestIDs(floor int64) bool { return f.reference.NewestRequestTime >= max(floor, 1) }

// readRequestIDs calls visit for the file's request ids at or above floor.
func (f *file) readRequestIDs(ctx context.Context, floor int64, visit func(dedup.Entry)) error {
	return f.useRequestBlock(ctx, floor, func(data []byte) error { return dedup.DecodeBlock(data, floor, visit) })
}

// useRequestBlock calls useData unless the file has no request id at or above floor. It first waits for
// the memory, because all parts of a split may open or compact at once, each with all ids of their parent.
func (f *file) useRequestBlock(ctx context.Context, floor int64, useData func([]byte) error) error {
	if !f.hasRequestIDs(floor) {
		return nil
	}
	memory := jobMemory{engine: f.engine}
	defer memory.releaseCells()
	blockBytes, err := f.reader.GetSideBlockBytes()
	if err == nil {
		err = memory.reserveCells(ctx, blockBytes)
	}
	if err != nil {
		return err
	}
	data, err := f.reader.ReadSideBlock()
	if err != nil {
		return err
	}
	return useData(data)
}

// newSourceSet takes the files of manifest from openFiles, or opens them.
func (e *Engine) newSourceSet(manifest *pb.Manifest, active, frozen *writeBuffer, openFiles []*file) *sourceSet {
	set := &sourceSet{manifest: manifest, schema: e.internSchema(manifest.Schema), active: active, frozen: frozen}
	set.referenceCount.Store(1)
	active.addReferences(1)
	frozen.addReferences(1)
	for _, reference := range manifest.Files {
		if index := slices.IndexFunc(openFiles, func(open *file) bool { return open.canServe(reference) }); index >= 0 {
			openFiles[index].referenceCount.Add(1)
			set.files = append(set.files, openFiles[index])
			// The open reader learns the replicas. It keeps only the latest, so it needs its first ones again too.
			e.config.Files.OpenFile(reference.File).Close()
		} else {
			set.files = append(set.files, e.openFile(reference))
		}
	}
	set.fileSources = set.listFileSources(0, len(set.files))
	// A schema change joins files into one source; that lasts until a compaction.
	if len(set.files) >= minTailedFileCount && len(set.fileSources) == len(set.files) {
		var readers []*sstable.Reader
		for _, listed := range set.files[:len(set.files)-headFileCount] {
			readers = append(readers, listed.reader)
		}
		set.tail, set.tailCount = sstable.NewUnion(readers), len(readers)
	}
	return set
}

// listFileSources returns files[start:end] as merge sources, newest first. The
// files that precede a schema change form one source under the previous limits,
// so the interval must hold all of them or none.
func (s *sourceSet) listFileSources(start, end int) []merge.Source {
	var sources, preceding []merge.Source
	for index := end - 1; index >= start; index-- {
		if s.manifest.Files[index].PrecedesSchemaChange {
			preceding = append(preceding, s.files[index].reader)
		} else {
			sources = append(sources, s.files[index].reader)
		}
	}
	if len(preceding) == 0 {
		return sources
	}
	change := s.manifest.SchemaChange
	return append(sources, merge.NewGroup(preceding, merge.Retention{Schema: change.PreviousSchema, Now: change.Timestamp}))
}

func (s *sourceSet) releaseReference() {
	remainingCount := s.referenceCount.Add(-1)
	if remainingCount == 0 {
		s.active.addReferences(-1)
		s.frozen.addReferences(-1)
		for _, listed := range s.files {
			listed.releaseReference()
		}
	}
}

// replaceSources publishes a new set. The caller holds the mutex.
func (r *Region) replaceSources(manifest *pb.Manifest, active, frozen *writeBuffer, addedFiles ...*file) {
	previous := r.sources.Load()
	next := r.engine.newSourceSet(manifest, active, frozen, slices.Concat(addedFiles, previous.files))
	if !r.lagging.isPendingAt(r.durable.GetReadPoint()) { // RepairClock lowers the read point after this call.
		r.lagging = nil
	}
	next.lagging = r.lagging
	r.sources.Store(next)
	r.manifest = manifest
	r.changeClock.AdoptLog(manifest.ChangeLog)
	previous.releaseReference()
}

func getBounds(reference *pb.FileReference) row.Range {
	return row.Range{Start: reference.StartKey, End: reference.EndKey}
}
