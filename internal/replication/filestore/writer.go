package filestore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/bytesutil"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/storedfile"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
)

// A replica is dropped when it trails the fastest one by minLag plus lagFactor
// times that one's latency, provided that a substitute exists. That copies the
// whole file twice, to the substitute and back. So a writer also waits as long
// in all as it has made progress, up to maxExtraLag for one chunk.
const (
	minLag      = time.Second
	lagFactor   = 4
	maxExtraLag = 10 * time.Second
)

// A chunk ends after maxChunkAge if it has minChunkBytes. A paced compaction then puts
// shorter writes in the devices' queues, and a fast writer needs no more syncs.
const (
	minChunkBytes = 128 << 10
	maxChunkAge   = 100 * time.Millisecond
)

// writer streams chunks to all replicas in parallel, one chunk while the
// caller fills the next. A replica that fails is dropped, and Finish copies
// the file from a survivor to a substitute.
type writer struct {
	store        *Store
	ctx          context.Context
	cancel       context.CancelFunc
	id           fileID
	uploadID     uint64
	preferredIDs []uint64
	purpose      pb.FilePurpose
	isFinished   bool

	buffer, sentBuffer []byte
	sentBytes          uint64
	checksum           uint32
	chunkStartTime     time.Time
	chunkDone          chan struct{} // closed when the chunk in flight has ended; nil before the first

	// These fields belong to the chunk in flight.
	activeIDs []uint64 // have every chunk so far
	failedIDs []uint64
	failures  error
	// progressStart is the creation time plus twice the extra lag that was waited for.
	progressStart time.Time
}

// CreateFile implements storedfile.Store.
func (s *Store) CreateFile(ctx context.Context, replicaServerIDs []uint64, purpose pb.FilePurpose) (storedfile.Writer, error) {
	w := &writer{store: s, purpose: purpose, uploadID: rand.Uint64(), chunkStartTime: time.Now(), preferredIDs: slices.Clone(replicaServerIDs), progressStart: time.Now()}
	w.activeIDs = w.selectReplicas(nil).ServerIDs
	if len(w.activeIDs) < placement.ReplicaCount {
		return nil, rpc.Errorf(rpc.CodeUnavailable, "create file: %d live machines, need %d", len(w.activeIDs), placement.ReplicaCount)
	}
	s.runLocked(func() {
		s.lastFileNumber++
		w.id = fileID{s.incarnation, s.lastFileNumber}
	})
	if w.id.incarnation == 0 {
		return nil, rpc.Errorf(rpc.CodeUnavailable, "create file: server %d has no incarnation", s.config.ServerID)
	}
	s.acquireCommitIntent(w.id)
	w.ctx, w.cancel = context.WithCancel(ctx)
	return w, nil
}

// selectReplicas returns a replica set that starts with keptIDs and has no
// failed server. It avoids suspected, slow and full servers if enough others exist. The
// result depends on the preferred set alone, so a region's files share one substitute.
func (w *writer) selectReplicas(keptIDs []uint64) placement.Placement {
	firstID := w.store.config.ServerID
	if len(w.preferredIDs) > 0 && !slices.Contains(w.preferredIDs, firstID) {
		firstID = w.preferredIDs[0] // the region is moving away
	}
	if len(keptIDs) > 0 && !slices.Contains(keptIDs, firstID) {
		firstID = keptIDs[0]
	}
	var seed uint64
	for _, serverID := range w.preferredIDs {
		seed += serverID
	}
	directory := w.store.config.Membership
	return placement.NewRing(directory.ListServers()).PlaceReplicas(placement.Request{
		OwnerID: firstID, CurrentIDs: joinServerIDs(keptIDs, w.preferredIDs), IsNewFile: true, Seed: seed,
		IsExcluded: func(serverID uint64) bool { return slices.Contains(w.failedIDs, serverID) },
		IsSuspected: func(serverID uint64) bool {
			return !slices.Contains(keptIDs, serverID) && (w.store.isSuspected(serverID) || isFull(directory.GetServer(serverID)))
		},
	})
}

// Write implements io.Writer.
func (w *writer) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		if len(w.buffer) == chunkBytes || len(w.buffer) >= minChunkBytes && time.Since(w.chunkStartTime) >= maxChunkAge {
			if err := w.startChunk(false); err != nil {
				return len(data) - len(rest), err
			}
			w.buffer = bytesutil.GrowPooled(w.buffer, chunkBytes)
		}
		byteCount := min(len(rest), chunkBytes-len(w.buffer))
		w.buffer, rest = append(bytesutil.GrowPooled(w.buffer, byteCount), rest[:byteCount]...), rest[byteCount:]
	}
	return len(data), nil
}

// startChunk exchanges the buffer for that of the previous chunk, unless a dropped replica
// may still be reading that one.
func (w *writer) startChunk(isLast bool) error {
	if err := w.waitForChunk(); err != nil {
		return err
	}
	data, offset, checksum := w.buffer, w.sentBytes, crc32.Update(w.checksum, castagnoliTable, w.buffer)
	done := make(chan struct{})
	if w.failures != nil {
		w.sentBuffer = nil
	}
	w.buffer, w.sentBuffer = w.sentBuffer[:0], data
	w.sentBytes, w.checksum, w.chunkDone = offset+uint64(len(data)), checksum, done
	w.chunkStartTime = time.Now()
	go func() {
		defer close(done)
		w.replicateChunk(func(serverID uint64) *pb.WriteChunkRequest {
			return &pb.WriteChunkRequest{
				ServerId: serverID, File: w.id.encodeKey(), UploadId: w.uploadID,
				Offset: offset, Data: data, IsLast: isLast, Checksum: checksum, Purpose: w.purpose,
			}
		})
	}()
	return nil
}

func (w *writer) waitForChunk() error {
	if w.chunkDone != nil {
		<-w.chunkDone
	}
	if len(w.activeIDs) == 0 || w.failures != nil && !w.hasSubstitutes(nil) || w.ctx.Err() != nil {
		return w.newWriteError()
	}
	return nil
}

func (w *writer) replicateChunk(newRequest func(serverID uint64) *pb.WriteChunkRequest) {
	ctx, cancel := context.WithCancelCause(w.ctx)
	defer cancel(nil)
	type result struct {
		serverID uint64
		err      error
	}
	results, start := make(chan result), time.Now()
	for _, serverID := range w.activeIDs {
		go func() {
			results <- result{serverID, w.store.sendChunk(ctx, newRequest(serverID))}
		}()
	}
	var lagExpired <-chan time.Time
	var extraLagStart time.Time
	for pendingIDs := slices.Clone(w.activeIDs); len(pendingIDs) > 0; {
		select {
		case result := <-results:
			pendingIDs = removeServerID(pendingIDs, result.serverID)
			if result.err != nil {
				w.dropReplica(result.serverID, result.err)
			} else if lagExpired == nil {
				extraLagStart = time.Now().Add(minLag + lagFactor*time.Since(start))
				lagExpired = time.After(time.Until(extraLagStart) + min(max(start.Sub(w.progressStart), 0), maxExtraLag))
			}
		case <-lagExpired:
			if w.hasSubstitutes(pendingIDs) {
				cancel(errTimeout)
			} else { // A rack stops counting once its servers have published the failure of their disks.
				lagExpired = time.After(minLag)
			}
		}
	}
	if lagExpired != nil {
		w.progressStart = w.progressStart.Add(2 * max(time.Since(extraLagStart), 0))
	}
}

func (w *writer) hasSubstitutes(laggingIDs []uint64) bool {
	selected := placement.NewRing(w.store.config.Membership.ListServers()).PlaceReplicas(placement.Request{
		IsExcluded: func(serverID uint64) bool {
			return slices.Contains(laggingIDs, serverID) || slices.Contains(w.failedIDs, serverID)
		},
	})
	return selected.IsComplete() && !selected.IsConfinedToOneRack
}

func (w *writer) dropReplica(serverID uint64, err error) {
	w.activeIDs = removeServerID(w.activeIDs, serverID)
	w.failedIDs = append(w.failedIDs, serverID)
	w.failures = errors.Join(w.failures, err)
}

func (w *writer) newWriteError() error {
	return rpc.Errorf(rpc.CodeUnavailable, "write file %v: fewer than %d machines, or only one of several live racks, accept a copy: %w",
		w.id, placement.ReplicaCount, cmp.Or(w.ctx.Err(), w.failures, errNotLive))
}

// Finish implements storedfile.Writer.
func (w *writer) Finish(ctx context.Context) (*pb.StoredFile, error) {
	defer context.AfterFunc(ctx, w.cancel)()
	if err := w.startChunk(true); err != nil {
		return nil, err
	}
	if err := w.waitForChunk(); err != nil {
		return nil, err
	}
	if w.failures == nil { // No dropped replica reads the last chunk.
		bytesutil.ReleaseBuffer(w.buffer)
		bytesutil.ReleaseBuffer(w.sentBuffer)
		w.buffer, w.sentBuffer = nil, nil
	}
	file := &pb.StoredFile{Incarnation: w.id.incarnation, Number: w.id.number, SizeBytes: w.sentBytes, Checksum: w.checksum}
	for len(w.activeIDs) < placement.ReplicaCount {
		selected := w.selectReplicas(w.activeIDs)
		serverIDs := selected.ServerIDs
		if !selected.IsComplete() || selected.IsConfinedToOneRack || w.ctx.Err() != nil {
			return nil, w.newWriteError()
		}
		// A survivor that has died since is left out, so that it cannot share a machine with a substitute.
		w.activeIDs = slices.DeleteFunc(w.activeIDs, func(id uint64) bool { return !slices.Contains(serverIDs, id) })
		substituteID := serverIDs[slices.IndexFunc(serverIDs, func(id uint64) bool { return !slices.Contains(w.activeIDs, id) })]
		if err := w.copyToSubstitute(file, substituteID); err != nil {
			w.dropReplica(substituteID, err)
		}
	}
	if w.failures != nil {
		w.store.config.Logger.Warn("substituted replicas of a new file", "file", w.id, "error", w.failures)
	}
	file.ReplicaServerIds, w.isFinished = w.activeIDs, true
	return file, nil
}

func (w *writer) copyToSubstitute(file *pb.StoredFile, serverID uint64) error {
	// The short timeout of this call detects a silent substitute early.
	response, err := checkCopies.callWithTimeout(w.ctx, w.store, readTimeout, &pb.CheckCopiesRequest{ServerId: serverID})
	if err != nil {
		return err
	}
	if response.IsImpaired {
		return fmt.Errorf("server %d is impaired", serverID)
	}
	ctx, cancel := context.WithCancelCause(w.ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() { cancel(w.waitForDiskFailure(ctx, serverID)) })
	err = w.store.copyFile(ctx, file, w.activeIDs, serverID, w.purpose)
	cancel(nil)
	watcher.Wait()
	if err == nil {
		w.activeIDs = append(w.activeIDs, serverID)
	}
	return err
}

// waitForDiskFailure returns when ctx ends, or serverID has published a failed disk and has a substitute.
func (w *writer) waitForDiskFailure(ctx context.Context, serverID uint64) error {
	for directory := w.store.config.Membership; ; {
		changed := directory.WatchServers()
		if directory.GetServer(serverID).GetHasFailedDisk() && w.hasSubstitutes([]uint64{serverID}) {
			return errTimeout
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Release implements storedfile.Writer.
func (w *writer) Release() {
	w.cancel()
	w.store.releaseCommitIntent(w.id)
	if !w.isFinished && w.chunkDone != nil {
		w.store.startGoroutine(w.abortCopies)
	}
}

// abortCopies frees the space of an unfinished file, which no manifest can list, before
// its job is retried. The collector deletes whatever this misses.
func (w *writer) abortCopies() {
	<-w.chunkDone
	var calls sync.WaitGroup
	ctx, cancel := context.WithTimeout(w.store.ctx, writeTimeout)
	defer cancel()
	for _, serverID := range slices.Concat(w.activeIDs, w.failedIDs) {
		// A server that ignores IsAbort rejects the offset, and so deletes the upload.
		request := &pb.WriteChunkRequest{ServerId: serverID, File: w.id.encodeKey(), UploadId: w.uploadID, Offset: math.MaxUint64, IsAbort: true}
		calls.Go(func() { _, _ = writeChunk.dispatchRequest(ctx, w.store, request) })
	}
	calls.Wait()
}

func removeServerID(serverIDs []uint64, removedID uint64) []uint64 {
	return slices.DeleteFunc(serverIDs, func(serverID uint64) bool { return serverID == removedID })
}

// joinServerIDs concatenates lists without duplicates.
func joinServerIDs(lists ...[]uint64) (joined []uint64) {
	for _, serverID := range slices.Concat(lists...) {
		if !slices.Contains(joined, serverID) {
			joined = append(joined, serverID)
		}
	}
	return joined
}
