package server

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const directoryCheckInterval = time.Second

// directoryWatch notices that a path leads to another directory than at the start, as after a late mount.
type directoryWatch struct {
	path       string
	hasChanged func() bool
}

// startDirectoryWatches follows the locks of the directories, and precedes their use.
func (s *Server) startDirectoryWatches() {
	if s.config.WatchDirectory != nil {
		for _, path := range []string{s.config.DataDirectory, s.config.getJournalDirectory()} {
			s.directoryWatches = append(s.directoryWatches, directoryWatch{path, s.config.WatchDirectory(path)})
		}
	}
}

func (w directoryWatch) newChangeError() error {
	return fmt.Errorf("%s is on another disk than at the start, as after a mount: start the server again", w.path)
}

// checkDirectories fails a start whose claimed ids may not be those of the watched directories.
func (s *Server) checkDirectories() error {
	for _, watch := range s.directoryWatches {
		if watch.hasChanged() {
			return watch.newChangeError()
		}
	}
	return nil
}

// watchDirectories stops the server when a directory changes. Its open files would stay in the former one.
func (s *Server) watchDirectories(ctx context.Context, record *pb.Server) {
	for clock.Sleep(ctx, directoryCheckInterval) {
		var causes error
		for _, watch := range s.directoryWatches {
			if watch.hasChanged() {
				causes = errors.Join(watch.newChangeError(),
					s.removeCopiedIdentity(watch.path, dataDiskFileName, record.DataDiskId), s.removeCopiedIdentity(watch.path, identityFileName, record.DiskId))
			}
		}
		if causes != nil {
			s.stopIncarnations(causes)
			return
		}
	}
}

// removeCopiedIdentity makes a changed directory another disk if it has the id of the former one.
// It is then a copy, which lacks what this process has written.
func (s *Server) removeCopiedIdentity(directory, fileName string, claimedID uint64) error {
	path := filepath.Join(directory, fileName)
	stored, _ := readIdentity(s.config.FS, path, identity{Version: identityVersion, ClusterID: s.clusterID, ServerName: s.config.Record.Name})
	if stored == nil || stored.ID != claimedID {
		return nil // The next start judges it.
	}
	return errors.Join(s.config.FS.RemoveFile(path), s.config.FS.SyncDirectory(directory))
}
