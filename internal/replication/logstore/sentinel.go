package logstore

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"
)

// A sentinel is an empty file beside the store's directory. It exists only while the journal file with its
// marker has a durable entry, and before any is acknowledged. A lost file thus differs from an unwritten one.
const sentinelSuffixFormat = ".written-%016x"

func (s *Store) getSentinelPath(marker uint64) string {
	return s.config.Directory + fmt.Sprintf(sentinelSuffixFormat, marker)
}

func (s *Store) createSentinel(file *journalFile) error {
	handle, err := s.config.FS.CreateFile(s.getSentinelPath(file.marker))
	if err != nil {
		return err
	}
	return errors.Join(handle.Close(), s.config.FS.SyncDirectory(filepath.Dir(s.config.Directory)))
}

// removeSentinel precedes the removal or the recycling of file. It succeeds if there is none.
func (s *Store) removeSentinel(file *journalFile) error {
	if err := s.config.FS.RemoveFile(s.getSentinelPath(file.marker)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return s.config.FS.SyncDirectory(filepath.Dir(s.config.Directory))
}

// findLostFiles returns the damage of each file that has a sentinel, and is not among nonemptyFiles.
// It adds a missing file to s.files, so that its sentinel is released like a damaged file.
func (s *Store) findLostFiles(nonemptyFiles []*journalFile) (damages []fileDamage, _ error) {
	names, err := s.config.FS.ListDirectory(filepath.Dir(s.config.Directory))
	for _, name := range names {
		file := &journalFile{version: formatVersion}
		_, scanErr := fmt.Sscanf(name, filepath.Base(s.config.Directory)+sentinelSuffixFormat, &file.marker)
		hasMarker := func(candidate *journalFile) bool { return candidate.marker == file.marker }
		if scanErr != nil || slices.ContainsFunc(nonemptyFiles, hasMarker) {
			continue
		}
		if index := slices.IndexFunc(s.files, hasMarker); index >= 0 {
			file = s.files[index]
		} else {
			file.creationTime, s.files = time.Now(), append(s.files, file)
		}
		damages = append(damages, fileDamage{file: file})
	}
	return damages, err
}
