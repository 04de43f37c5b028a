package server

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/replication/logstore"
)

// The disk id says whose acknowledgments a journal has, so it stays with the journal. A separate journal
// directory therefore has the server's ordinary identity file beside log/. The data directory then has one of
// separateJournalVersion without a disk id, so that no start takes the absent journal for a lost one.
const separateJournalVersion = 2

func (config *Config) getJournalDirectory() string {
	return cmp.Or(config.JournalDirectory, config.DataDirectory)
}

func (config *Config) getLogDirectory() string {
	return filepath.Join(config.getJournalDirectory(), logDirectoryName)
}

func (s *Server) lockJournalDirectory() error {
	if s.config.JournalDirectory == "" {
		return nil
	}
	lock, err := lockDataDirectory(s.config.FS, s.config.JournalDirectory)
	if err != nil {
		return fmt.Errorf("--journal-dir %s must be this server's own, and differ from --data-dir: %w", s.config.JournalDirectory, err)
	}
	s.addCleanup(func() { lock.Close() })
	return nil
}

// checkJournalLocation refuses a start that would not find the journal of the data directory. It
// reports whether an earlier start has marked the data directory as one with a separate journal.
func (s *Server) checkJournalLocation(expected identity) (isSeparate bool, _ error) {
	disk, dataDirectory, journalDirectory := s.config.FS, s.config.DataDirectory, s.config.JournalDirectory
	expected.Version = separateJournalVersion
	stored, err := readIdentity(disk, filepath.Join(dataDirectory, identityFileName), expected)
	if journalDirectory == "" {
		if stored != nil {
			return true, fmt.Errorf("the journal of %s is in another directory: pass that as --journal-dir, or move its log/ and %s here", dataDirectory, identityFileName)
		}
		return false, nil // claimDirectories checks the identity.
	}
	if s.hasJournal(dataDirectory) {
		return false, fmt.Errorf("%s has a journal: omit --journal-dir, or first move its log/ and %s to %s", dataDirectory, identityFileName, journalDirectory)
	}
	if s.GetClusterVersion() < clusterversion.V4 {
		return false, errors.New("--journal-dir needs cluster version 4: run `regiondb upgrade finalize`")
	}
	if err != nil {
		return false, fmt.Errorf("--journal-dir needs a data directory that is new, or whose log/ and %s were moved to %s: %w", identityFileName, journalDirectory, err)
	}
	// The cluster would accept one such server after the other, as in a rolling restart without the mounts.
	filesDirectory := filepath.Join(dataDirectory, filesDirectoryName)
	if _, err := disk.ListDirectory(filesDirectory); stored == nil && errors.Is(err, fs.ErrNotExist) && s.hasJournal(journalDirectory) {
		return false, fmt.Errorf("--journal-dir %s has a journal, but --data-dir is empty: mount its disk or, if that was replaced, create %s", journalDirectory, filesDirectory)
	}
	return stored != nil, nil
}

func (s *Server) hasJournal(directory string) bool {
	names, _ := s.config.FS.ListDirectory(filepath.Join(directory, logDirectoryName))
	return slices.ContainsFunc(names, logstore.IsJournalFileName) // The log/ of a data directory may be the mount point of --journal-dir.
}

// copySentinels fetches the sentinels that a move of log/ from formerDirectory has left there. Call
// removeOriginals once the journal's identity names the new directory: they are obsolete from then on.
//
// Release 0.6.0 stored no formerDirectory. If isSeparate, it has already run on the moved journal.
func (s *Server) copySentinels(formerDirectory string, isSeparate bool) (removeOriginals func(), _ error) {
	disk, source := s.config.FS, cmp.Or(formerDirectory, s.config.DataDirectory)
	// A directory with a journal is the present one, or the original of a copy.
	if _, err := disk.ListDirectory(source); err != nil || s.hasJournal(source) || !s.hasJournal(s.config.getJournalDirectory()) {
		return func() {}, nil
	}
	sourceLog := filepath.Join(source, logDirectoryName)
	removeOriginals = func() {
		if err := logstore.RemoveSentinels(disk, sourceLog); err != nil {
			s.logger.Warn("the sentinels of the moved journal stay in its former directory", "directory", source, "error", err)
		}
	}
	if formerDirectory == "" && isSeparate {
		return removeOriginals, nil
	}
	return removeOriginals, logstore.CopySentinels(disk, sourceLog, s.config.getLogDirectory())
}

// getDiskFailure says how the disk of the files or that of the journal fails, or returns "".
func (s *Server) getDiskFailure() string {
	return cmp.Or(s.diskProbe.GetImpairment(), s.journalProbe.GetImpairment())
}

// getDiskImpairment says why the disk of the files or that of the journal takes no writes, or returns "".
func (s *Server) getDiskImpairment() string {
	impairment := s.getDiskFailure()
	// DISK_STATE_FULL would move the server's files away, which frees no byte of this disk.
	if impairment == "" && s.journalProbe.IsFull() {
		return "the disk of its --journal-dir is full"
	}
	return impairment
}
