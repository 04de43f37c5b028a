package filestore

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// Extensions of the names in the directory. The one of a copy is also the
// version of the directory's format.
const (
	copyExtension   = "v1"
	intentExtension = "hold"
	uploadExtension = "upload"
)

type fileID struct{ incarnation, number uint64 }

// fileMessage is a *pb.StoredFile or a *pb.FileKey.
type fileMessage interface {
	GetIncarnation() uint64
	GetNumber() uint64
}

func getFileID(file fileMessage) fileID { return fileID{file.GetIncarnation(), file.GetNumber()} }

func indexFiles[File fileMessage](files []File) map[fileID]bool {
	index := make(map[fileID]bool, len(files))
	for _, file := range files {
		index[getFileID(file)] = true
	}
	return index
}

func (id fileID) encodeKey() *pb.FileKey {
	return &pb.FileKey{Incarnation: id.incarnation, Number: id.number}
}

func (id fileID) String() string { return fmt.Sprintf("%d-%d", id.incarnation, id.number) }

// LogValue replaces the unexported fields, which a JSON log would omit.
func (id fileID) LogValue() slog.Value { return slog.StringValue(id.String()) }

func (id fileID) formatCopyName() string { return id.String() + "." + copyExtension }

func (id fileID) formatIntentName(committer uint64) string {
	return fmt.Sprintf("%v-%d.%s", id, committer, intentExtension)
}

func (id fileID) formatUploadName(uploadID uint64) string {
	return fmt.Sprintf("%v-%d.%s", id, uploadID, uploadExtension)
}

// parseName splits a name such as "7-12-9.hold". Other names have no numbers.
func parseName(name string) (numbers []uint64, extension string) {
	stem, extension, _ := strings.Cut(name, ".")
	for field := range strings.SplitSeq(stem, "-") {
		number, err := strconv.ParseUint(field, 10, 64)
		if err != nil {
			return nil, extension
		}
		numbers = append(numbers, number)
	}
	return numbers, extension
}

type copyState uint8

const (
	copyAbsent copyState = iota
	copyIntact
	// copyDamaged stays readable until it is replaced: most of its blocks are valid.
	copyDamaged
)

// entry is what a store knows about one file. Store.mutex guards it. The
// entry's lock is also needed to change its names on disk, state, committers or
// uploads, so whoever has the lock may read those without the mutex.
type entry struct {
	id    fileID
	state copyState
	// committers are the incarnations that may still commit the local copy.
	committers []uint64
	// generation changes whenever a committer is added or added again. No value recurs in one store.
	generation uint64
	uploads    map[uint64]uploadProgress
	// leftoverNames are on the disk because their removal failed. Every collection repeats it.
	leftoverNames []string

	// hasFailedRepair is set once no peer could replace the local copy. It needs no lock.
	hasFailedRepair atomic.Bool
	// hasVerifiedSize is set once this process has written or measured the local copy. It needs no lock.
	hasVerifiedSize atomic.Bool
	// isGarbage ends a scrub, whose pin would keep the copy for minutes.
	isGarbage atomic.Bool

	pinCount int
	// sourceIDs are the servers that pinned readers may read, the likeliest first.
	sourceIDs []uint64
	unlocked  chan struct{} // nil unless locked; closed by unlockEntry
}

type uploadProgress struct {
	sizeBytes uint64
	checksum  uint32
}

func (s *Store) addCommitterLocked(e *entry, incarnation uint64) {
	s.lastGeneration++
	e.generation = s.lastGeneration
	if !slices.Contains(e.committers, incarnation) {
		e.committers = append(e.committers, incarnation)
	}
}

// IsCopyName reports whether name, an entry of a store's directory, is a copy of a file.
func IsCopyName(name string) bool {
	numbers, extension := parseName(name)
	return extension == copyExtension && len(numbers) == 2
}

// loadEntries indexes the directory and removes unfinished uploads.
func (s *Store) loadEntries() error {
	names, err := s.disk.listNames()
	if err != nil {
		return err
	}
	for _, name := range names {
		switch numbers, extension := parseName(name); {
		case extension == uploadExtension:
			if err := s.disk.removeFile(name); err != nil {
				return err
			}
		case extension == intentExtension && len(numbers) == 3:
			s.addCommitterLocked(s.getEntryLocked(fileID{numbers[0], numbers[1]}), numbers[2])
		case extension == copyExtension && len(numbers) == 2:
			e := s.getEntryLocked(fileID{numbers[0], numbers[1]})
			e.state = copyIntact
			s.addCommitterLocked(e, e.id.incarnation)
		case len(numbers) == 2 && strings.HasPrefix(extension, "v") && !strings.Contains(extension, "."):
			return fmt.Errorf("%s has format %s, expected %s", name, extension, copyExtension)
		}
	}
	return nil
}

func (s *Store) getEntryLocked(id fileID) *entry {
	if s.entries[id] == nil {
		s.entries[id] = &entry{id: id}
	}
	return s.entries[id]
}

func (s *Store) dropUnusedEntryLocked(e *entry) {
	if e.state == copyAbsent && len(e.committers) == 0 && len(e.uploads) == 0 && len(e.leftoverNames) == 0 && e.pinCount == 0 && e.unlocked == nil {
		delete(s.entries, e.id)
	}
}

func (s *Store) lockEntry(ctx context.Context, id fileID) (*entry, error) {
	for {
		s.mutex.Lock()
		e := s.getEntryLocked(id)
		unlocked := e.unlocked
		if unlocked == nil {
			e.unlocked = make(chan struct{})
			s.mutex.Unlock()
			return e, nil
		}
		s.mutex.Unlock()
		select {
		case <-unlocked:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (s *Store) unlockEntry(e *entry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	close(e.unlocked)
	e.unlocked = nil
	s.dropUnusedEntryLocked(e)
}

// runLocked runs action under the store's mutex.
func (s *Store) runLocked(action func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	action()
}

func (s *Store) getCopyState(id fileID) copyState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if e := s.entries[id]; e != nil {
		return e.state
	}
	return copyAbsent
}

func (e *entry) forgetUpload(uploadID uint64) {
	delete(e.uploads, uploadID)
	if len(e.uploads) == 0 {
		e.uploads = nil
	}
}
