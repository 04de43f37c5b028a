package logstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/background"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
)

// slackFileCount is by how many files the journal may exceed twice its live bytes.
const slackFileCount = 4

// ListIncarnations returns the logs of which the store holds records or an unverified end.
func (s *Store) ListIncarnations() []uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	incarnations := slices.AppendSeq(s.damage.listIncarnations(), maps.Keys(s.logs))
	slices.Sort(incarnations)
	return slices.Compact(incarnations)
}

// WatchGrowth returns the channel that receives a signal, for one receiver,
// when the journal starts another file.
func (s *Store) WatchGrowth() <-chan struct{} { return s.grown }

// TruncateLog forgets the extents and the unverified entries of a log that end at or below position.
func (s *Store) TruncateLog(incarnation, position uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.damage.items = slices.DeleteFunc(s.damage.items, func(item damageItem) bool {
		return item.incarnation == incarnation && incarnation != probeIncarnation && item.value <= position
	})
	intact := s.logs[incarnation].listRanges(false)
	s.removeExtents(incarnation, func(candidate *extent) bool {
		return candidate.span.End <= position || candidate.isDamaged && intact.ContainsRange(candidate.span)
	})
}

func (s *Store) removeExtents(incarnation uint64, isRemoved func(*extent) bool) {
	s.logs[incarnation] = slices.DeleteFunc(s.logs[incarnation], isRemoved)
	if len(s.logs[incarnation]) == 0 {
		delete(s.logs, incarnation)
		delete(s.acknowledgedPositions, incarnation)
	}
}

// ReclaimSpace recycles or removes the files without extents. A slow log has a
// few records in every file, so it also rewrites the sparsest files until the
// journal is at most twice its live bytes. Calls must not overlap.
func (s *Store) ReclaimSpace(ctx context.Context) error {
	if s.retireExpiredFile() {
		if err := s.ProbeDisk(ctx); err != nil { // An append starts the next file.
			return errors.Join(err, s.releaseEmptyFiles())
		}
	}
	for _, file := range s.selectSparseFiles() {
		if err := s.relocateExtents(ctx, file); err != nil {
			return errors.Join(err, s.releaseEmptyFiles())
		}
	}
	return errors.Join(s.writeDamageRecord(ctx), s.releaseEmptyFiles())
}

// ExpireFiles returns when no current file receives further records, or will be recycled.
func (s *Store) ExpireFiles(ctx context.Context) error {
	s.mutex.Lock()
	for _, file := range slices.Concat(s.files, s.spareFiles) {
		file.creationTime = time.Time{}
	}
	s.spareFiles, s.files, s.retiresActiveFile = nil, slices.Concat(s.files, s.spareFiles), true
	s.hasCopied.Store(false)
	s.mutex.Unlock()
	return s.ProbeDisk(ctx)
}

// CountExpiredFiles returns how many files of ExpireFiles remain, and requests a collection.
func (s *Store) CountExpiredFiles() (fileCount int) {
	defer syncutil.SendSignal(s.grown)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, file := range s.files {
		if file.creationTime.IsZero() {
			fileCount++
		}
	}
	return fileCount + len(s.removingFiles)
}

// HasCopiedSinceExpiry reports whether a copy may have carried records from before ExpireFiles into a later file.
func (s *Store) HasCopiedSinceExpiry() bool { return s.hasCopied.Load() }

// retireExpiredFile reports whether the next append must leave the active file.
func (s *Store) retireExpiredFile() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isExpired := s.activeFile != nil && s.activeFile.isExpired()
	s.retiresActiveFile = s.retiresActiveFile || isExpired
	return isExpired
}

func (s *Store) countLiveBytes() (byFile map[*journalFile]int64, totalBytes int64) {
	byFile = map[*journalFile]int64{}
	for _, log := range s.logs {
		for _, member := range log {
			byFile[member.file] += int64(member.span.GetSize())
			totalBytes += int64(member.span.GetSize())
		}
	}
	return byFile, totalBytes
}

func (s *Store) selectSparseFiles() (selected []*journalFile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	liveBytes, totalLiveBytes := s.countLiveBytes()
	excessBytes := sumFileBytes(s.files) - 2*totalLiveBytes - slackFileCount*s.config.FileBytes
	byLiveBytes := func(a, b *journalFile) int { return cmp.Compare(liveBytes[a], liveBytes[b]) }
	for _, file := range slices.SortedFunc(slices.Values(s.files), byLiveBytes) {
		// A copy would carry the truncated start of an extent into a newer file.
		if excessBytes > 0 && file != s.activeFile && !file.isExpired() {
			selected = append(selected, file)
			excessBytes -= file.sizeBytes - liveBytes[file]
		}
	}
	return selected
}

// listExtents returns the extents of all logs that satisfy isSelected.
func (s *Store) listExtents(isSelected func(*extent) bool) (selected []*extent) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, log := range s.logs {
		for _, candidate := range log {
			if isSelected(candidate) {
				selected = append(selected, candidate)
			}
		}
	}
	return selected
}

// relocateExtents appends the intact extents of an inactive file again, and
// forgets the originals after the sync.
func (s *Store) relocateExtents(ctx context.Context, file *journalFile) error {
	sources := s.listExtents(func(candidate *extent) bool { return candidate.file == file })
	results := make(chan error, len(sources))
	reader := extentReader{store: s}
	var relocated []*extent
	for _, source := range sources {
		records, isComplete := reader.appendRecords(nil, source, source.span.Start)
		if !isComplete {
			continue
		}
		request := AppendRequest{
			Mode: AppendCopy, ProcessID: s.config.ProcessID, Incarnation: source.incarnation, Position: source.span.Start, Records: records,
		}
		if err := s.queueAppend(request, func(err error) { results <- err }); err != nil {
			return fmt.Errorf("compact %s: %w", s.getPath(file), err)
		}
		relocated = append(relocated, source)
	}
	for range relocated {
		select {
		case err := <-results:
			if err != nil {
				return fmt.Errorf("compact %s: %w", s.getPath(file), err)
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(relocated) > 0 && file.creationTime.IsZero() {
		s.hasCopied.Store(true)
	}
	for _, source := range relocated {
		s.removeExtents(source.incarnation, func(candidate *extent) bool { return candidate == source })
	}
	return nil
}

func (s *Store) releaseEmptyFiles() (err error) {
	s.mutex.Lock()
	removed := s.removingFiles
	liveBytes, _ := s.countLiveBytes()
	for _, file := range s.damage.listRequiredFiles() {
		liveBytes[file] += damageItemBytes
	}
	s.files, s.spareFiles = slices.Concat(s.spareFiles, s.files), nil
	s.files = slices.DeleteFunc(s.files, func(file *journalFile) bool {
		switch {
		case liveBytes[file] > 0 || file == s.activeFile:
			return false
		case len(s.spareFiles) < maxSpareFiles && !file.isExpired() && file.sizeBytes >= s.config.FileBytes && file.sizeBytes < 2*s.config.FileBytes:
			s.spareFiles = append(s.spareFiles, file)
		default:
			removed = append(removed, file)
		}
		return true
	})
	s.removingFiles = removed
	s.mutex.Unlock()
	var remaining []*journalFile
	for _, file := range removed {
		if removeErr := s.removeFile(file); removeErr != nil {
			err, remaining = cmp.Or(err, removeErr), append(remaining, file)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removingFiles = remaining
	return err
}

// removeFile succeeds if the file does not exist.
func (s *Store) removeFile(file *journalFile) error {
	if err := s.removeSentinel(file); err != nil {
		return err
	}
	if err := s.config.FS.RemoveFile(s.getPath(file)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// ScrubExtents verifies every extent, within budget, until ctx ends. Damage shows
// in the inventory, where the log's repair finds it.
func (s *Store) ScrubExtents(ctx context.Context, budget *background.Budget) {
	reader := extentReader{store: s}
	var records []byte
	for _, source := range s.listExtents(func(*extent) bool { return true }) {
		s.mutex.Lock()
		isIndexed := slices.Contains(s.logs[source.incarnation], source)
		s.mutex.Unlock()
		if !isIndexed {
			continue
		}
		records, _ = reader.appendRecords(records[:0], source, source.span.Start)
		if budget.AcquireBytes(ctx, background.ClassScrub, len(reader.buffer)) != nil {
			return
		}
	}
}
