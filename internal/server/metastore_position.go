package server

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	positionFileName = "metastore_position.json"
	positionVersion  = 1
	// positionFileBytes fits one sector, so the file is overwritten atomically, and without a change of its metadata.
	positionFileBytes = 256
	// A server reads and stores its position after positionInterval, or positionSpacing for each server of the cluster.
	positionInterval, positionSpacing = 2 * time.Second, 20 * time.Millisecond
)

// storedPosition is the latest point of the metastore's history that a process on this data directory has seen.
type storedPosition struct {
	Version   int    `json:"version"`
	ClusterID uint64 `json:"cluster_id,string"`
	metastore.Position
}

func (s *Server) getPositionPath() string {
	return filepath.Join(s.config.DataDirectory, positionFileName)
}

// guardHistory makes the server's calls of the metastore fail if that lacks what this or an earlier
// process has seen. Acting on such metadata would delete the files and log records that it lacks.
func (s *Server) guardHistory(ctx context.Context, clusterID uint64) error {
	var stored storedPosition
	file, err := s.config.FS.OpenReadOnlyFile(s.getPositionPath())
	if err == nil {
		defer file.Close()
		err = json.NewDecoder(io.NewSectionReader(file, 0, positionFileBytes)).Decode(&stored)
	}
	if err != nil || stored.Version != positionVersion || stored.ClusterID != clusterID {
		if stored = (storedPosition{}); !errors.Is(err, fs.ErrNotExist) {
			s.logger.Warn("ignoring the stored position of the metastore", "path", s.getPositionPath(), "error", err)
		}
	}
	s.history = metastore.NewHistoryGuard(s.metastore.GetKV(), stored.Position)
	s.metastore = metastore.NewStore(s.history)
	if err := s.history.Verify(ctx); err != nil {
		return s.describeRollback(err)
	}
	s.clusterIdentity.history.Store(s.history)
	// The file then needs no space when the disk is full. storePositions repeats a failed write.
	_ = s.writePosition(s.history.GetPosition())
	return nil
}

// describeRollback returns err, unless the guard has found a rollback.
func (s *Server) describeRollback(err error) error {
	if cause := context.Cause(s.history.GetContext()); cause != nil {
		return fmt.Errorf("%w, which %s records; start them on their current disks or, if those are lost, see \"Older coordinator disks\" in docs/operations.md",
			cause, s.getPositionPath())
	}
	return err
}

// listFileReferences returns no listing of a rolled-back metastore, which the collector would act on.
func (s *Server) listFileReferences(ctx context.Context, serverID uint64) ([]*pb.StoredFile, error) {
	files, err := s.coordinators.ListFileReferences(ctx, serverID)
	if err == nil {
		err = s.history.Verify(ctx)
	}
	return files, err
}

// storePositions keeps the stored position recent, and stores the last one when ctx ends.
func (s *Server) storePositions(ctx context.Context) {
	var stored metastore.Position
	for isRunning := true; isRunning; {
		interval := s.directory.ScaleInterval(positionInterval, positionSpacing)
		if isRunning = clock.Sleep(ctx, interval); isRunning {
			verifyContext, cancel := context.WithTimeout(ctx, interval)
			_ = s.history.Verify(verifyContext) // A rollback ends the incarnation, and an outage is reported elsewhere.
			cancel()
		}
		// The disk's probe reports a failure.
		if position := s.history.GetPosition(); position != stored && s.writePosition(position) == nil {
			stored = position
		}
	}
}

func (s *Server) writePosition(position metastore.Position) error {
	content, err := json.Marshal(storedPosition{positionVersion, s.clusterIdentity.joined.Load(), position})
	if err != nil {
		return err
	}
	file, err := s.config.FS.OpenFile(s.getPositionPath())
	isNew := errors.Is(err, fs.ErrNotExist)
	if isNew {
		file, err = s.config.FS.CreateFile(s.getPositionPath())
	}
	if err != nil {
		return err
	}
	_, err = file.WriteAt(fmt.Appendf(nil, "%-*s\n", positionFileBytes-1, content), 0)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil || !isNew {
		return err
	}
	return s.config.FS.SyncDirectory(s.config.DataDirectory)
}
