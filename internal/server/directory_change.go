package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/vfs"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const directoryCheckInterval = time.Second

// directoryWatch notices that a path leads to another directory than at the start, as after a late mount.
type directoryWatch struct {
	// disk is not a watchedFS.
	disk       vfs.FS
	path       string
	hasChanged func() bool
}

func (w directoryWatch) newChangeError() error {
	return fmt.Errorf("%s is on another disk than at the start, as after a mount: start the server again", w.path)
}

// watchedFS makes no new file durable once a directory has changed. That file would be on another disk than the earlier ones.
type watchedFS struct {
	vfs.FS
	watches []directoryWatch
}

func (w watchedFS) SyncDirectory(path string) error {
	return cmp.Or(w.FS.SyncDirectory(path), checkDirectories(w.watches))
}

func checkDirectories(watches []directoryWatch) error {
	for _, watch := range watches {
		if watch.hasChanged() {
			return watch.newChangeError()
		}
	}
	return nil
}

// startDirectoryWatches follows the locks of the directories, and precedes their use.
func (s *Server) startDirectoryWatches() {
	if s.config.WatchDirectory == nil {
		return
	}
	for _, path := range []string{s.config.DataDirectory, s.config.getJournalDirectory()} {
		s.directoryWatches = append(s.directoryWatches, directoryWatch{s.config.FS, path, s.config.WatchDirectory(path)})
	}
	s.config.FS = watchedFS{s.config.FS, s.directoryWatches}
}

// watchDirectories stops the server when a directory changes. Its open files would stay in the former one.
func (s *Server) watchDirectories(ctx context.Context, record *pb.Server) {
	for isRunning := true; isRunning; {
		isRunning = clock.Sleep(ctx, directoryCheckInterval) // A stop may follow the mount at once.
		var causes error
		for _, watch := range s.directoryWatches {
			if watch.hasChanged() {
				causes = errors.Join(watch.newChangeError(),
					s.removeCopiedIdentity(watch, dataDiskFileName, record.DataDiskId), s.removeCopiedIdentity(watch, identityFileName, record.DiskId))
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
func (s *Server) removeCopiedIdentity(watch directoryWatch, fileName string, claimedID uint64) error {
	path := filepath.Join(watch.path, fileName)
	stored, _ := readIdentity(watch.disk, path, identity{Version: identityVersion, ClusterID: s.clusterID, ServerName: s.config.Record.Name})
	if stored == nil || stored.ID != claimedID {
		return nil // The next start judges it.
	}
	return errors.Join(watch.disk.RemoveFile(path), watch.disk.SyncDirectory(watch.path))
}
