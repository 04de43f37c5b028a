package server

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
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
// claims a new data directory for a separate journal.
func (s *Server) checkJournalLocation(clusterID uint64) error {
	disk, dataDirectory, journalDirectory := s.config.FS, s.config.DataDirectory, s.config.JournalDirectory
	path := filepath.Join(dataDirectory, identityFileName)
	claimed := identity{Version: separateJournalVersion, ClusterID: clusterID, ServerName: s.config.Record.Name}
	_, err := readDiskIdentity(disk, path, claimed)
	if journalDirectory == "" {
		if err == nil {
			return fmt.Errorf("the journal of %s is in another directory: pass that as --journal-dir, or move its log/ and %s here", dataDirectory, identityFileName)
		}
		return nil // claimDataDirectory checks the identity.
	}
	if journalNames, _ := disk.ListDirectory(filepath.Join(dataDirectory, logDirectoryName)); len(journalNames) > 0 {
		return fmt.Errorf("%s has a journal: omit --journal-dir, or first move its log/ and %s to %s", dataDirectory, identityFileName, journalDirectory)
	}
	if s.GetClusterVersion() < clusterversion.V4 {
		return errors.New("--journal-dir needs cluster version 4: run `regiondb upgrade finalize`")
	}
	if errors.Is(err, fs.ErrNotExist) {
		// With the journal's disk id, the server would flush into an empty mount point, and the logs would be deleted.
		filesDirectory := filepath.Join(dataDirectory, filesDirectoryName)
		journalNames, _ := disk.ListDirectory(s.config.getLogDirectory())
		if _, err := disk.ListDirectory(filesDirectory); errors.Is(err, fs.ErrNotExist) && len(journalNames) > 0 {
			return fmt.Errorf("--journal-dir %s has a journal, but --data-dir is empty: mount its disk or, if that was replaced, create %s", journalDirectory, filesDirectory)
		}
		return writeJSONFile(disk, path, claimed)
	} else if err != nil {
		return fmt.Errorf("--journal-dir needs a data directory that is new, or whose log/ and %s were moved to %s: %w", identityFileName, journalDirectory, err)
	}
	return nil
}

// getDiskImpairment says why the disk of the files or that of the journal takes no writes, or returns "".
func (s *Server) getDiskImpairment() string {
	impairment := cmp.Or(s.diskProbe.GetImpairment(), s.journalProbe.GetImpairment())
	// DISK_STATE_FULL would move the server's files away, which frees no byte of this disk.
	if impairment == "" && s.journalProbe.IsFull() {
		return "the disk of its --journal-dir is full"
	}
	return impairment
}
