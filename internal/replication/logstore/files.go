package logstore

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/base/vfs"
)

const (
	// fileNameFormat carries the format version and the marker.
	fileNameFormat = "journal-v%d-%016x"
	// formatVersion differs from version 1 only in that a record may be a fragment.
	formatVersion    = 2
	defaultFileBytes = 16 << 20
	maxSpareFiles    = 2
	// scanConcurrency files are read and verified at once, which shortens a restart.
	scanConcurrency = 4
	// MaxAge bounds erasure: an older record is flushed, and an older file is not recycled.
	MaxAge = time.Hour
)

// journalFile is one file of the journal. Files have no order.
type journalFile struct {
	version   int
	marker    uint64
	sizeBytes int64 // guarded by Store.mutex
	// creationTime survives recycling, as the file's former contents may. It is that of
	// Open for an existing file.
	creationTime time.Time
}

func (f *journalFile) isExpired() bool { return time.Since(f.creationTime) >= MaxAge }

func sumFileBytes(files []*journalFile) (sizeBytes int64) {
	for _, file := range files {
		sizeBytes += file.sizeBytes
	}
	return sizeBytes
}

func (s *Store) getPath(file *journalFile) string {
	return filepath.Join(s.config.Directory, fmt.Sprintf(fileNameFormat, file.version, file.marker))
}

// scanJournal indexes every verified record. An I/O error is returned, because
// an unreadable file must not pass for an empty one.
func (s *Store) scanJournal() error {
	if err := s.config.FS.CreateDirectory(s.config.Directory); err != nil {
		return err
	}
	names, err := s.config.FS.ListDirectory(s.config.Directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		file := &journalFile{creationTime: time.Now()}
		if _, err := fmt.Sscanf(name, fileNameFormat, &file.version, &file.marker); err != nil || file.version < 1 || file.version > formatVersion {
			return fmt.Errorf("file %q is not a journal file of format version 1 to %d", name, formatVersion)
		}
		s.files = append(s.files, file)
	}
	var buffers [scanConcurrency][]byte
	var damages []fileDamage
	var nonemptyFiles []*journalFile // with records or damage
	for files := range slices.Chunk(s.files, scanConcurrency) {
		var scans errgroup.Group
		var results [scanConcurrency][]scannedEntry
		for index, file := range files {
			scans.Go(func() (err error) {
				buffers[index], err = s.syncAndReadFile(file, buffers[index])
				file.sizeBytes, results[index] = int64(len(buffers[index])), listVerifiedEntries(buffers[index], file.marker)
				return err
			})
		}
		if err := scans.Wait(); err != nil {
			return err
		}
		for index, file := range files {
			for _, found := range results[index] {
				if found.span.GetSize() > 0 {
					s.logs[found.incarnation] = s.logs[found.incarnation].addEntry(found.incarnation, found.span, file, found.offset)
				}
			}
			s.damage.addStoredItems(file, buffers[index], results[index])
			damage, isDamaged := findDamage(file, buffers[index], results[index])
			if isDamaged {
				damages = append(damages, damage)
			}
			if isDamaged || slices.ContainsFunc(results[index], func(found scannedEntry) bool { return found.span.GetSize() > 0 }) {
				nonemptyFiles = append(nonemptyFiles, file)
			}
		}
	}
	losses, err := s.findLostFiles(nonemptyFiles)
	if err != nil {
		return err
	}
	if err := s.attributeDamage(append(damages, losses...)); err != nil {
		return err
	}
	return s.config.FS.SyncDirectory(s.config.Directory)
}

// scannedEntry locates the verified records of an entry in its file.
type scannedEntry struct {
	incarnation uint64
	span        Range
	offset      int64
}

func listVerifiedEntries(data []byte, marker uint64) (entries []scannedEntry) {
	for offset, found := range iterateEntries(data, marker) {
		found.records = verifyRecords(found.records, found.incarnation, found.position)
		entries = append(entries, scannedEntry{found.incarnation, found.getRange(), int64(offset)})
	}
	return entries
}

// syncAndReadFile returns only durable contents. The page cache can hold others:
// the dirty pages of a killed process, and the pages of a failed sync, which Linux
// marks clean, so that no later sync writes them or reports the error again.
func (s *Store) syncAndReadFile(file *journalFile, buffer []byte) ([]byte, error) {
	handle, err := s.config.FS.OpenReadOnlyFile(s.getPath(file))
	if err != nil {
		return nil, err
	}
	defer handle.Close()
	if err := handle.Sync(); err != nil {
		return nil, err
	}
	handle.DropCache(0, 0)
	sizeBytes, err := handle.GetSize()
	if err != nil {
		return nil, err
	}
	// The kernel's readahead would queue megabytes ahead of the syncs of all that shares the disk.
	if vfs.HasDirectIO {
		if uncached, err := s.config.FS.OpenUncachedFile(s.getPath(file)); err == nil {
			defer uncached.Close()
			return readFileRange(uncached, 0, sizeBytes, buffer)
		}
	}
	// DropCache is only advice, so what a cached read returns is durable only after another write.
	if buffer, err = readFileRange(handle, 0, sizeBytes, buffer); err != nil {
		return nil, err
	}
	return buffer, s.rewriteFile(file, buffer)
}

func (s *Store) rewriteFile(file *journalFile, data []byte) error {
	handle, err := s.config.FS.OpenFile(s.getPath(file))
	if err != nil {
		return err
	}
	_, err = handle.WriteAt(data, 0)
	return errors.Join(err, handle.Sync(), handle.Close())
}

// readFileRange reuses buffer. The result is short if the file is.
func readFileRange(handle vfs.Reader, offset, endOffset int64, buffer []byte) ([]byte, error) {
	buffer = slices.Grow(buffer[:0], int(endOffset-offset))[:endOffset-offset]
	count, err := handle.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return buffer[:count], err
}

// startFile makes a new file active. It recycles a spare file if there is one,
// because overwriting allocated blocks syncs no metadata.
func (s *Store) startFile() (*journalFile, vfs.File, error) {
	// On a disk that can neither write nor remove a file, each append would add one to remove.
	// The latest one stays, because a directory without files counts as a new disk.
	if len(s.unwrittenFiles) > 1 {
		if err := s.removeFile(s.unwrittenFiles[0]); err != nil {
			return nil, nil, err
		}
		s.unwrittenFiles = s.unwrittenFiles[1:]
	}
	file := &journalFile{version: formatVersion, marker: rand.Uint64()<<16 | endMarkTag, creationTime: time.Now()}
	var spare *journalFile
	s.mutex.Lock()
	if len(s.spareFiles) > 0 {
		spare, s.spareFiles = s.spareFiles[0], s.spareFiles[1:]
		file.sizeBytes, file.creationTime = spare.sizeBytes, spare.creationTime
	}
	s.files, s.activeFile = append(s.files, file), file
	s.mutex.Unlock()
	syncutil.SendSignal(s.grown)

	openFile := s.config.FS.CreateFile
	if spare != nil {
		err := s.removeSentinel(spare)
		if err == nil {
			err = s.config.FS.RenameFile(s.getPath(spare), s.getPath(file))
		}
		if err != nil {
			// Either name may exist. Without a size, both are removed and neither is recycled.
			s.mutex.Lock()
			defer s.mutex.Unlock()
			file.sizeBytes, spare.sizeBytes, s.files = 0, 0, append(s.files, spare)
			return nil, nil, err
		}
		openFile = s.config.FS.OpenFile
	} else {
		s.unwrittenFiles = append(s.unwrittenFiles, file)
	}
	handle, err := openFile(s.getPath(file))
	if err != nil {
		return nil, nil, err
	}
	if err := s.config.FS.SyncDirectory(s.config.Directory); err != nil {
		return nil, nil, errors.Join(err, handle.Close())
	}
	return file, handle, nil
}
