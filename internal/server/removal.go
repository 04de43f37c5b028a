package server

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
)

const logDirectoryName, filesDirectoryName = "log", "files"

// confirmRemoval reports whether the operator's removal of this server has completed, which
// leaves no reference to its copies. A missing record alone is no proof: the coordinators may
// have been started on wrong or empty disks.
func (s *Server) confirmRemoval() bool {
	if !errors.Is(s.stopErr, metastore.ErrSuperseded) {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	clusterID, clusterErr := s.waitForClusterID(ctx)
	_, err := s.metastore.GetServer(ctx, s.serverID)
	if clusterErr != nil || clusterID != s.clusterID || !errors.Is(err, metastore.ErrNotFound) {
		return false
	}
	// A server that was paused or cut off has not seen its removal begin.
	isRemoved, _ := s.metastore.IsServerRemoved(ctx, s.serverID)
	return isRemoved || s.isRemoving.Load()
}

// eraseIfRemoved runs after the stores have closed, and under the directory's lock.
func (s *Server) eraseIfRemoved() {
	if !s.isRemoved {
		return
	}
	var failures error
	for _, directory := range []string{s.config.getLogDirectory(), filepath.Join(s.config.DataDirectory, filesDirectoryName)} {
		fileNames, err := s.config.FS.ListDirectory(directory)
		for _, fileName := range fileNames {
			err = cmp.Or(err, s.config.FS.RemoveFile(filepath.Join(directory, fileName)))
		}
		failures = errors.Join(failures, err, s.config.FS.SyncDirectory(directory))
	}
	if failures != nil {
		s.logger.Error("some files of the removed server were not deleted", "error", failures)
	}
}
