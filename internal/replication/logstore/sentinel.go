package logstore

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/vfs"
)

// A sentinel is an empty file beside the store's directory. It exists only while the journal file with its
// marker has a durable entry, and before any is acknowledged. A lost file thus differs from an unwritten one.
const (
	sentinelInfix        = ".written-"
	sentinelSuffixFormat = sentinelInfix + "%016x"
)

func (s *Store) getSentinelPath(marker uint64) string {
	return s.config.Directory + fmt.Sprintf(sentinelSuffixFormat, marker)
}

func (s *Store) createSentinel(file *journalFile) error {
	err := createEmptyFile(s.config.FS, s.getSentinelPath(file.marker))
	if err == nil {
		err = s.config.FS.SyncDirectory(filepath.Dir(s.config.Directory))
	}
	return err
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

// SelectSentinels returns those of names, the entries beside the store's directory, that are its sentinels.
func SelectSentinels(names []string, directory string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !strings.HasPrefix(name, filepath.Base(directory)+sentinelInfix) })
}

// CopySentinels durably gives the store at directory the sentinels beside formerDirectory, which has the same base name.
func CopySentinels(disk vfs.FS, formerDirectory, directory string) error {
	return changeSentinels(disk, formerDirectory, filepath.Dir(directory), func(path string) error { return createEmptyFile(disk, path) })
}

// RemoveSentinels durably removes the sentinels beside formerDirectory, from which a store was moved.
func RemoveSentinels(disk vfs.FS, formerDirectory string) error {
	return changeSentinels(disk, formerDirectory, filepath.Dir(formerDirectory), disk.RemoveFile)
}

// changeSentinels calls change with the path that each sentinel of directory has in targetParent.
func changeSentinels(disk vfs.FS, directory, targetParent string, change func(path string) error) error {
	names, err := disk.ListDirectory(filepath.Dir(directory))
	if names = SelectSentinels(names, directory); len(names) == 0 {
		return err
	}
	for _, name := range names {
		err = errors.Join(err, change(filepath.Join(targetParent, name)))
	}
	return errors.Join(err, disk.SyncDirectory(targetParent))
}

func createEmptyFile(disk vfs.FS, path string) error {
	handle, err := disk.CreateFile(path)
	if err != nil {
		return err
	}
	return handle.Close()
}
