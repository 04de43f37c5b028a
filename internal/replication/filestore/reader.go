package filestore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/storedfile"
)

const (
	// maxSourceCount bounds the servers that a failed read tries.
	maxSourceCount = 8
	// A remote read also asks the next server after minHedgeDelay and the time for its bytes at hedgeBytesPerSecond.
	minHedgeDelay       = 50 * time.Millisecond
	hedgeBytesPerSecond = 4 << 20
)

type reader struct {
	store *Store
	file  *pb.StoredFile
	entry *entry
	// hasLostBlock is set once a read has found no intact copy.
	hasLostBlock atomic.Bool
}

// OpenFile implements storedfile.Store.
func (s *Store) OpenFile(file *pb.StoredFile) storedfile.Reader { return s.openReader(file) }

func (s *Store) openReader(file *pb.StoredFile) *reader {
	r := &reader{store: s, file: file}
	s.runLocked(func() {
		r.entry = s.getEntryLocked(getFileID(file))
		r.entry.pinCount++
	})
	s.addSources(r.entry.id, file.ReplicaServerIds)
	return r
}

// addSources tells the open readers of a file about its replicas. The earlier
// ones remain, since the children of a split may list different servers.
func (s *Store) addSources(id fileID, serverIDs []uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if e := s.entries[id]; e != nil && e.pinCount > 0 {
		sourceIDs := joinServerIDs(serverIDs, e.sourceIDs)
		e.sourceIDs = sourceIDs[:min(len(sourceIDs), maxSourceCount)]
	}
}

// ReadVerified implements storedfile.Reader. It fails with rpc.CodeCorrupt if a copy is
// damaged and every server has answered without an intact one.
func (r *reader) ReadVerified(buffer []byte, offset int64, verify func([]byte) error) error {
	s, id := r.store, r.entry.id
	if offset < 0 || uint64(offset)+uint64(len(buffer)) > r.file.SizeBytes {
		return rpc.Errorf(rpc.CodeCorrupt, "read file %v: offset=%d and length=%d exceed size=%d", id, offset, len(buffer), r.file.SizeBytes)
	}
	// The local read would probably hang too.
	if s.disk.abandonedReadCount.Load() > 0 && r.readRemoteCopy(buffer, offset, verify) {
		return nil
	}
	start, isRead := time.Now(), false
	failures := s.disk.readCopyWithTimeout(id, buffer, offset, func() bool {
		isRead = r.readRemoteCopy(buffer, offset, verify)
		return isRead || s.ctx.Err() != nil
	})
	if len(buffer) <= maxPointReadBytes {
		s.config.Background.RecordDiskRead(time.Since(start))
	}
	if isRead {
		return nil
	}
	hasDamagedCopy := failures == nil || errors.Is(failures, io.EOF)
	mayHaveIntactCopy := failures != nil && !isMissingOrShort(failures)
	if failures == nil {
		failures = verify(buffer)
		if failures == nil {
			return nil
		}
	}
	sourceIDs, remainingIDs := r.listSources()
	s.scheduleReadRepair(r.file, sourceIDs)
	for len(remainingIDs) > 0 {
		serverID, err := s.readHedged(s.ctx, remainingIDs, id, buffer, uint64(offset))
		remainingIDs = removeServerID(remainingIDs, serverID)
		if err == nil {
			err = verify(buffer)
			if err == nil {
				s.remoteReadCount.Add(1)
				return nil
			}
			hasDamagedCopy = true
		} else if rpc.GetCode(err) != rpc.CodeNotFound {
			mayHaveIntactCopy = true
		}
		failures = errors.Join(failures, err)
	}
	if hasDamagedCopy && !mayHaveIntactCopy {
		r.hasLostBlock.Store(true)
		return rpc.Errorf(rpc.CodeCorrupt, "read file %v at offset %d: %w: %w", id, offset, storedfile.ErrNoIntactCopy, failures)
	}
	return rpc.Errorf(rpc.CodeUnavailable, "read file %v at offset %d: no replica is readable: %w", id, offset, failures)
}

// readRemoteCopy reports whether another replica has filled buffer with intact bytes. Otherwise buffer is unchanged.
func (r *reader) readRemoteCopy(buffer []byte, offset int64, verify func([]byte) error) bool {
	s, received := r.store, make([]byte, len(buffer))
	for _, remainingIDs := r.listSources(); len(remainingIDs) > 0; {
		serverID, err := s.readHedged(s.ctx, remainingIDs, getFileID(r.file), received, uint64(offset))
		if err == nil && verify(received) == nil {
			copy(buffer, received)
			s.remoteReadCount.Add(1)
			return true
		}
		remainingIDs = removeServerID(remainingIDs, serverID)
	}
	return false
}

// listSources returns the servers that may have a copy, and the other ones among them in the order of preference.
func (r *reader) listSources() (sourceIDs, remoteIDs []uint64) {
	r.store.runLocked(func() { sourceIDs = r.entry.sourceIDs })
	return sourceIDs, removeServerID(r.store.sortSources(sourceIDs), r.store.config.ServerID)
}

// GetDamage implements storedfile.Reader. An intact local copy ends any damage.
func (r *reader) GetDamage() storedfile.Damage {
	if !r.hasLostBlock.Load() && !r.entry.hasFailedRepair.Load() {
		return storedfile.DamageNone
	}
	switch state := r.store.getCopyState(r.entry.id); {
	case state != copyIntact && r.hasLostBlock.Load():
		return storedfile.DamageUnreadable
	case state == copyDamaged:
		return storedfile.DamageInEveryCopy
	default:
		return storedfile.DamageNone
	}
}

// isMissingOrShort reports whether err proves that a copy lacks the requested bytes.
// Any other error, such as that of a failing disk, can hide an intact copy.
func isMissingOrShort(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF)
}

// ReadResident implements vfs.ResidentReader for the local copy.
func (r *reader) ReadResident(buffer []byte, offset int64) bool {
	return r.store.disk.readResident(r.entry.id, buffer, offset)
}

// Close implements storedfile.Reader.
func (r *reader) Close() {
	r.store.runLocked(func() {
		r.entry.pinCount--
		r.store.dropUnusedEntryLocked(r.entry)
	})
}

// sortSources returns a copy of serverIDs with this server first and suspected ones last.
func (s *Store) sortSources(serverIDs []uint64) []uint64 {
	var local, healthy, suspected []uint64
	for _, serverID := range serverIDs {
		switch {
		case s.isAvoided(serverID):
			suspected = append(suspected, serverID)
		case serverID == s.config.ServerID:
			local = append(local, serverID)
		default:
			healthy = append(healthy, serverID)
		}
	}
	return slices.Concat(local, healthy, suspected)
}

// readHedged is readReplica from the first of serverIDs, unless that is late and another one succeeds
// before it. It returns the server whose bytes or error it has used.
func (s *Store) readHedged(ctx context.Context, serverIDs []uint64, id fileID, buffer []byte, offset uint64) (uint64, error) {
	readFirst := func(ctx context.Context) (uint64, error) {
		return serverIDs[0], s.readReplica(ctx, serverIDs[0], id, buffer, offset)
	}
	if len(serverIDs) == 1 {
		return readFirst(ctx)
	}
	var hedgeBuffer []byte
	delay := minHedgeDelay + time.Duration(len(buffer))*time.Second/hedgeBytesPerSecond
	serverID, err := syncutil.CallHedged(ctx, delay, readFirst, func(ctx context.Context) (uint64, error) {
		hedgeBuffer = make([]byte, len(buffer))
		return s.readHedged(ctx, serverIDs[1:], id, hedgeBuffer, offset)
	})
	if serverID != serverIDs[0] {
		copy(buffer, hedgeBuffer)
	}
	return serverID, err
}

// readReplica fills buffer from one server's copy.
func (s *Store) readReplica(ctx context.Context, serverID uint64, id fileID, buffer []byte, offset uint64) error {
	for chunk := range slices.Chunk(buffer, chunkBytes) {
		request := &pb.ReadChunkRequest{ServerId: serverID, File: id.encodeKey(), Offset: offset, Length: uint32(len(chunk))}
		response, err := readChunk.callWithTimeout(ctx, s, readTimeout, request)
		if err != nil {
			return err
		}
		if len(response.Data) != len(chunk) {
			return fmt.Errorf("server %d returned %d bytes, expected %d", serverID, len(response.Data), len(chunk))
		}
		offset += uint64(copy(chunk, response.Data))
		recycleChunk(response.Data)
	}
	return nil
}

// copyFile gives the target a synced copy, from the first source whose bytes
// match the file's checksum.
func (s *Store) copyFile(ctx context.Context, file *pb.StoredFile, sourceIDs []uint64, targetID uint64, purpose pb.FilePurpose) error {
	failures := fmt.Errorf("copy file %v to server %d from servers %v", getFileID(file), targetID, sourceIDs)
	for _, sourceID := range removeServerID(s.sortSources(sourceIDs), targetID) {
		isSourceFault, err := s.transferChunks(ctx, file, sourceID, targetID, purpose)
		if err == nil {
			return nil
		}
		failures = errors.Join(failures, err)
		if !isSourceFault {
			break
		}
	}
	return rpc.Errorf(rpc.CodeUnavailable, "%w", failures)
}

func (s *Store) transferChunks(ctx context.Context, file *pb.StoredFile, sourceID, targetID uint64, purpose pb.FilePurpose) (isSourceFault bool, err error) {
	id, uploadID := getFileID(file), rand.Uint64()
	// A call that has succeeded no longer reads the buffer, and a failed one ends the transfer.
	buffer := make([]byte, min(chunkBytes, file.SizeBytes))
	for offset, isLast := uint64(0), false; !isLast; offset += chunkBytes {
		data := buffer[:min(chunkBytes, file.SizeBytes-offset)]
		if isThrottled(purpose) && targetID != s.config.ServerID {
			if err := s.acquireChunk(ctx, purpose, len(data)); err != nil {
				return false, err
			}
		}
		if err := s.readReplica(ctx, sourceID, id, data, offset); err != nil {
			return true, err
		}
		isLast = offset+chunkBytes >= file.SizeBytes
		err := s.sendChunk(ctx, &pb.WriteChunkRequest{
			ServerId: targetID, File: id.encodeKey(), UploadId: uploadID, Offset: offset, Data: data,
			IsLast: isLast, Checksum: file.Checksum, IsThrottled: isThrottled(purpose), Purpose: purpose,
		})
		if err != nil {
			return rpc.GetCode(err) == rpc.CodeCorrupt, err
		}
		s.copiedBytes.Add(uint64(len(data)))
		if purpose == pb.FilePurpose_FILE_PURPOSE_REPAIR || purpose == pb.FilePurpose_FILE_PURPOSE_LAST_COPY {
			s.repairedBytes.Add(uint64(len(data)))
		}
	}
	return false, nil
}
