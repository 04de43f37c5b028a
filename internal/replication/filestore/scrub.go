package filestore

import (
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/background"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// The scrubber reads every referenced copy once per scrubPeriod, or more often
// if minScrubBytesPerSecond allows it.
const (
	scrubPeriod            = 24 * time.Hour
	scrubPassInterval      = 20 * time.Second
	minScrubBytesPerSecond = 256 << 10
	// scrubFileCostBytes is what opening a copy counts for.
	scrubFileCostBytes = 16 << 10
	// readRepairInterval is the minimum time between two repairs of one file
	// that reads cause, so that an irreparable copy is not fetched continuously.
	readRepairInterval = 5 * time.Second
)

func (s *Store) runScrubber() {
	for clock.Sleep(s.ctx, scrubPassInterval) {
		var files []*pb.StoredFile
		s.runLocked(func() { files = s.references })
		var totalBytes float64
		for _, file := range files {
			totalBytes += float64(file.SizeBytes + scrubFileCostBytes)
		}
		bytesPerSecond := max(minScrubBytesPerSecond, totalBytes/scrubPeriod.Seconds())
		throttle := func(byteCount int) {
			clock.Sleep(s.ctx, time.Duration(float64(byteCount+scrubFileCostBytes)/bytesPerSecond*float64(time.Second)))
			_ = s.config.Background.AcquireBytes(s.ctx, background.ClassScrub, byteCount) // verifyCopy checks the context
		}
		// A random order covers all copies even if the process restarts often.
		for _, index := range rand.Perm(len(files)) {
			if s.ctx.Err() != nil {
				return
			}
			// The region's owner restores absent copies: files may be out of date.
			if s.getCopyState(getFileID(files[index])) != copyAbsent {
				s.scrubCopy(files[index], throttle)
			}
		}
	}
}

// scheduleReadRepair queues a check of the local copy, if there should be one.
// When the queue is full, a later read or the scrubber finds the damage again.
func (s *Store) scheduleReadRepair(file *pb.StoredFile, sourceIDs []uint64) {
	if !slices.Contains(sourceIDs, s.config.ServerID) {
		return
	}
	select {
	case s.suspectFiles <- &pb.StoredFile{
		Incarnation: file.Incarnation, Number: file.Number, SizeBytes: file.SizeBytes, Checksum: file.Checksum, ReplicaServerIds: sourceIDs,
	}:
	default:
	}
}

func (s *Store) runReadRepair() {
	var isRecent syncutil.ExpiringMap[fileID, bool]
	for {
		select {
		case file := <-s.suspectFiles:
			if id := getFileID(file); !isRecent.Get(id) {
				isRecent.Set(id, true, readRepairInterval)
				s.scrubCopy(file, func(int) {})
			}
		case <-s.ctx.Done():
			return
		}
	}
}

// scrubCopy replaces the local copy unless it is intact and matches the file's checksum.
func (s *Store) scrubCopy(file *pb.StoredFile, throttle func(byteCount int)) {
	id := getFileID(file)
	pin := s.openReader(file)
	defer pin.Close()
	if s.getCopyState(id) == copyIntact {
		pin.entry.isGarbage.Store(false)
		damage := s.verifyCopy(file, pin.entry, throttle)
		if isProcessError(damage) {
			s.config.Logger.Warn("cannot verify local copy", "file", id, "error", damage)
			return
		}
		if damage == nil || !s.markDamaged(id) {
			return
		}
		s.config.Logger.Warn("local copy is damaged", "file", id, "error", damage)
	}
	if err := s.copyFile(s.ctx, file, file.ReplicaServerIds, s.config.ServerID, pb.FilePurpose_FILE_PURPOSE_REPAIR); err != nil && s.ctx.Err() == nil {
		pin.entry.hasFailedRepair.Store(true)
		s.config.Logger.Warn("cannot repair local copy", "file", id, "error", err)
	}
}

// isProcessError reports whether err says nothing about a file's contents: the process
// lacks descriptors or memory, or the file system refuses direct I/O.
func isProcessError(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return slices.Contains([]syscall.Errno{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.EINVAL}, errno)
}

func (s *Store) verifyCopy(file *pb.StoredFile, e *entry, throttle func(byteCount int)) error {
	id := getFileID(file)
	s.disk.handles.invalidateHandle(id) // an open handle would hide an unlinked copy
	buffer := make([]byte, min(chunkBytes, file.SizeBytes))
	var checksum uint32
	for offset := uint64(0); offset < file.SizeBytes; offset += chunkBytes {
		if err := s.ctx.Err(); err != nil || e.isGarbage.Load() {
			return err
		}
		chunk := buffer[:min(chunkBytes, file.SizeBytes-offset)]
		if err := s.disk.readCopy(id, chunk, int64(offset)); err != nil {
			return err
		}
		checksum = crc32.Update(checksum, castagnoliTable, chunk)
		throttle(len(chunk))
	}
	if checksum != file.Checksum {
		return fmt.Errorf("checksum=%08x, expected %08x", checksum, file.Checksum)
	}
	return nil
}

// markDamaged reports whether the copy was intact before.
func (s *Store) markDamaged(id fileID) bool {
	e, err := s.lockEntry(s.ctx, id)
	if err != nil {
		return false
	}
	defer s.unlockEntry(e)
	if e.state != copyIntact || s.ctx.Err() != nil {
		return false
	}
	s.runLocked(func() { e.state = copyDamaged })
	s.damagedCopyCount.Add(1)
	return true
}
