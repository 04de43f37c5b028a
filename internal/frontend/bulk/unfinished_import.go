package bulk

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// findUnfinishedImport returns the table's record of an interrupted bulk import of the staged rows, or nil.
func (s *stager) findUnfinishedImport() *pb.UnfinishedImport {
	for _, run := range extension.GetStoredTable(s.info).GetUnfinishedImports() {
		if run.RowDigest == s.rowDigest {
			return run
		}
	}
	return nil
}

// checkIsLatestRun refuses if the table records an unfinished run other than that of saved, whose RunID is 0 if it has no file.
func (s *stager) checkIsLatestRun(saved *checkpoint) error {
	run := s.findUnfinishedImport()
	if run == nil || run.RunId == saved.RunID {
		return nil
	}
	return fmt.Errorf("an import of these rows began at %s and has not finished, but %s lacks its checkpoint, or the table was undropped or restored since; pass that run's --checkpoint-dir",
		time.UnixMicro(run.StartTime).UTC().Format(time.RFC3339), s.options.CheckpointDirectory)
}

// recordImport stores the run of saved with the table. It precedes the first write.
func (s *stager) recordImport(ctx context.Context, table *client.Table, saved *checkpoint) error {
	if run := s.findUnfinishedImport(); run != nil && run.RunId == saved.RunID {
		return nil
	}
	run := &pb.UnfinishedImport{RowDigest: s.rowDigest, RunId: saved.RunID}
	for _, part := range saved.Parts {
		for _, begun := range part.Baselines {
			run.StartTime = max(run.StartTime, begun.Timestamp)
		}
	}
	err := extension.RecordImport(ctx, table, &pb.RecordImport{TableId: s.info.ID, Run: run})
	if isRefusedByEarlierRelease(err) {
		s.options.ReportWarning(fmt.Sprintf("only the checkpoint in %s will show that this import is unfinished: %v", s.options.CheckpointDirectory, err))
		return nil
	}
	return err
}

// isRefusedByEarlierRelease reports whether err is what a node up to release 0.6.0 answers to a pb.RecordImport.
func isRefusedByEarlierRelease(err error) bool {
	return errors.Is(err, client.ErrInvalid) || errors.Is(err, client.ErrPermissionDenied)
}

// finishImport removes the table's record of a run, unless runID is 0, and then the checkpoint of the staged rows.
func (s *stager) finishImport(ctx context.Context, table *client.Table, runID uint64) error {
	clusterID, err := extension.GetClusterID(table, ctx)
	if err == nil && runID != 0 {
		run := &pb.UnfinishedImport{RowDigest: s.rowDigest, RunId: runID}
		err = extension.RecordImport(ctx, table, &pb.RecordImport{TableId: s.info.ID, Run: run, IsFinished: true})
	}
	if err != nil && !isRefusedByEarlierRelease(err) {
		return err
	}
	path := s.getCheckpointPath(clusterID)
	if err := s.renameEarlierCheckpoint(clusterID, path); err != nil { // A run that started over has not read it.
		return err
	}
	if _, err := os.Stat(path); err == nil {
		return os.Remove(path)
	}
	return nil
}
