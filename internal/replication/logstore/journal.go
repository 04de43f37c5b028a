package logstore

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/kobalt-grid/regiondb/internal/base/vfs"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
)

const (
	maxQueuedBytes = 96 << 20
	// maxIdleBufferBytes is the largest queue buffer that outlives a small group.
	maxIdleBufferBytes = 2 << 20
	// largeGroupBytes is the size at which the cost of a sync no longer matters.
	largeGroupBytes = 128 << 10
	// zeroedStepBytes is how far a file grows at once for small groups. The
	// following syncs then overwrite zeros and write no metadata.
	zeroedStepBytes = 256 << 10
	// stalledDiskTimeout is the duration of a sync after which copies are refused.
	stalledDiskTimeout = 2 * time.Second
)

// AppendMode says who appends.
type AppendMode uint8

const (
	// AppendWrite is the append of a log's writer.
	AppendWrite AppendMode = iota
	// AppendCopy restores a lost copy, and is accepted for a sealed log too.
	AppendCopy
)

// AppendRequest stores consecutive records. Without records it is a probe,
// which completes with the next sync or at once if the journal is idle.
type AppendRequest struct {
	Mode        AppendMode
	ProcessID   uint64
	Incarnation uint64
	Position    uint64
	Records     []byte
	// AcknowledgedPosition is zero, or a position below which every record had three copies.
	AcknowledgedPosition uint64
}

// pendingAppend is an append whose entry is at offset of its group's data.
type pendingAppend struct {
	mode        AppendMode
	incarnation uint64
	span        Range
	offset      int
	onSynced    func(error)
	err         error
}

// appendGroup is the appends that share one write and one sync.
type appendGroup struct {
	data    []byte
	appends []pendingAppend
}

// Append copies request.Records and returns without blocking. Unless it returns
// an error, onSynced runs once, on the journal goroutine; it must not block.
// CodeFenced means that the log is sealed.
func (s *Store) Append(request AppendRequest, onSynced func(error)) error {
	if request.Mode != AppendCopy || request.Incarnation == probeIncarnation {
		return s.queueAppend(request, onSynced)
	}
	return s.queueAppend(request, func(err error) {
		s.hasCopied.Store(true)
		onSynced(err)
	})
}

func (s *Store) queueAppend(request AppendRequest, onSynced func(error)) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.checkAppend(request); err != nil {
		return err
	}
	if request.AcknowledgedPosition > s.acknowledgedPositions[request.Incarnation] {
		s.acknowledgedPositions[request.Incarnation] = request.AcknowledgedPosition
	}
	queue := &s.queue
	added := entry{request.Incarnation, request.Position, request.Records}
	queue.appends = append(queue.appends, pendingAppend{
		mode: request.Mode, incarnation: added.incarnation, span: added.getRange(), offset: len(queue.data), onSynced: onSynced,
	})
	if len(added.records) > 0 {
		if entryBytes := entryHeaderBytes + len(added.records); len(queue.data)+entryBytes > cap(queue.data) {
			queue.data = slices.Grow(queue.data, len(queue.data)+entryBytes) // append would grow by only a quarter
		}
		queue.data = appendEntry(queue.data, added)
	}
	if s.isJournalIdle {
		s.queueChanged.Send()
	}
	return nil
}

// AppendAndWait returns when request.Records are synced.
func (s *Store) AppendAndWait(ctx context.Context, request AppendRequest) error {
	result := make(chan error, 1)
	if err := s.Append(request, func(err error) { result <- err }); err != nil {
		return err
	}
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// IsDiskFailure reports whether err is a store's answer that its disk is full,
// failing or stuck.
func IsDiskFailure(err error) bool {
	reply, isReply := errors.AsType[*rpc.Error](err)
	return isReply && reply.Code == rpc.CodeInternal
}

func (s *Store) checkAppend(request AppendRequest) error {
	switch serverID := s.config.ServerID; {
	case s.isClosed:
		return rpc.Errorf(rpc.CodeUnavailable, "append on server %d: store is closed", serverID)
	case request.ProcessID != s.config.ProcessID:
		return rpc.Errorf(rpc.CodeWrongServer, "append on server %d: processID=%x, expected %x", serverID, request.ProcessID, s.config.ProcessID)
	case len(s.queue.data) >= maxQueuedBytes:
		return rpc.Errorf(rpc.CodeOverloaded, "append on server %d: %d bytes are queued", serverID, len(s.queue.data))
	case request.Mode == AppendCopy && !s.syncStart.IsZero() && time.Since(s.syncStart) > stalledDiskTimeout:
		return rpc.Errorf(rpc.CodeInternal, "append on server %d: a sync has taken over %v", serverID, stalledDiskTimeout)
	}
	return s.checkSeal(request.Mode, request.Incarnation)
}

func (s *Store) checkSeal(mode AppendMode, incarnation uint64) error {
	if mode != AppendCopy && s.sealed[incarnation] {
		return rpc.Errorf(rpc.CodeFenced, "append on server %d: log %d is sealed", s.config.ServerID, incarnation)
	}
	return nil
}

// journalWriter is the state of the journal goroutine.
type journalWriter struct {
	store *Store
	group appendGroup

	file      *journalFile // nil before the first write and after an error
	appender  vfs.Appender
	offset    int64 // end of the last entry
	sizeBytes int64
}

func (s *Store) runJournal() {
	defer close(s.stopped)
	defer s.queueChanged.Close()
	writer := journalWriter{store: s}
	defer writer.closeFile()
	warnings := rate.Sometimes{Interval: 10 * time.Second}
	for writer.takeGroup() {
		offset, err := writer.writeGroup()
		if err != nil {
			// After a failed sync the page cache no longer reflects the disk.
			writer.closeFile()
			warnings.Do(func() { s.config.Logger.Warn("journal write failed", "error", err) })
			err = rpc.Errorf(rpc.CodeInternal, "append on server %d: %w", s.config.ServerID, err)
		}
		writer.finishGroup(offset, err)
	}
}

// takeGroup waits for queued appends and moves them to w.group. It returns
// false when the store is closed and the queue is empty.
func (w *journalWriter) takeGroup() bool {
	s := w.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.queue.appends) == 0 {
		if s.isClosed {
			return false
		}
		s.isJournalIdle = true
		s.mutex.Unlock()
		s.queueChanged.Wait()
		s.mutex.Lock()
		s.isJournalIdle = false
	}
	w.group, s.queue, s.syncStart = s.queue, w.group, time.Now()
	if s.retiresActiveFile || w.offset >= s.config.FileBytes {
		w.file, s.retiresActiveFile = nil, false
	}
	return true
}

// writeGroup writes and syncs the group, and returns its offset in w.file.
func (w *journalWriter) writeGroup() (offset int64, err error) {
	data := w.group.data
	if len(data) == 0 {
		return 0, nil
	}
	if w.file == nil {
		if err := w.openNextFile(); err != nil {
			return 0, err
		}
	}
	for _, pending := range w.group.appends {
		if pending.span.GetSize() > 0 {
			binary.LittleEndian.PutUint64(data[pending.offset:], w.file.marker)
		}
	}
	offset = w.offset
	w.offset += int64(len(data))
	paddedEnd := w.offset + entryHeaderBytes
	if paddedEnd > w.sizeBytes && len(data) < largeGroupBytes {
		paddedEnd = roundUp(paddedEnd, min(zeroedStepBytes, w.store.config.FileBytes))
	}
	paddedEnd = roundUp(paddedEnd, vfs.BlockBytes)
	w.sizeBytes = max(w.sizeBytes, paddedEnd)
	w.group.data = binary.LittleEndian.AppendUint64(data, w.file.marker)
	if data = w.group.data; offset > 0 {
		data = data[markerBytes:] // The previous group has written it as its end mark.
	}
	if err = w.appender.AppendDurably(data, paddedEnd); err == nil && offset == 0 {
		err = w.store.createSentinel(w.file)
	}
	return offset, err
}

func (w *journalWriter) openNextFile() error {
	w.closeFile()
	file, handle, err := w.store.startFile()
	if err != nil {
		return err
	}
	endMark := binary.LittleEndian.AppendUint64(nil, file.marker) // A first block without one would count as damage.
	w.file, w.appender, w.offset, w.sizeBytes = file, vfs.NewAppender(handle, endMark), 0, file.sizeBytes
	return nil
}

func roundUp(offset, alignment int64) int64 { return (offset + alignment - 1) / alignment * alignment }

// finishGroup indexes the group unless err is set, and runs its callbacks.
func (w *journalWriter) finishGroup(offset int64, err error) {
	s, appends := w.store, w.group.appends
	s.mutex.Lock()
	s.syncStart = time.Time{}
	if err == nil && len(w.group.data) > 0 {
		w.file.sizeBytes, s.unwrittenFiles = w.sizeBytes, nil
		s.counters.SyncCount++
		if w.appender.IsDirect() {
			s.recent.addGroup(w.file, offset, w.group.data)
		}
	}
	for index, pending := range appends {
		appends[index].err = err
		if err != nil {
			continue
		}
		appends[index].err = s.checkSeal(pending.mode, pending.incarnation)
		if pending.span.GetSize() > 0 {
			s.logs[pending.incarnation] = s.logs[pending.incarnation].addEntry(pending.incarnation, pending.span, w.file, offset+int64(pending.offset))
			s.counters.AppendCount++
		}
	}
	s.mutex.Unlock()

	for _, pending := range appends {
		pending.onSynced(pending.err)
	}
	clear(appends)
	data := w.group.data
	if cap(data) > maxIdleBufferBytes && len(data) < largeGroupBytes {
		data = nil
	}
	w.group = appendGroup{data: data[:0], appends: appends[:0]}
}

func (w *journalWriter) closeFile() {
	if w.appender != nil {
		_ = w.appender.Close() // every successful write is already synced
	}
	w.file, w.appender = nil, nil
}
