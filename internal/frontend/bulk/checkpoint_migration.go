package bulk

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kobalt-grid/regiondb/client"
)

// checkpointVersionWithoutBaselines is the version of releases up to 0.6.0. It has no RunID either.
const checkpointVersionWithoutBaselines = 2

// renameEarlierCheckpoint gives path to a checkpoint of version 2 of the staged rows, whose name has another digest.
func (s *stager) renameEarlierCheckpoint(clusterID uint64, path string) error {
	entries, _ := os.ReadDir(s.options.CheckpointDirectory) // openCheckpoint reports an unusable directory.
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), formatCheckpointPrefix(clusterID, s.info.ID)) {
			continue
		}
		var earlier struct {
			RowDigest *uint64 `json:"row_digest"`
		}
		earlierPath := filepath.Join(s.options.CheckpointDirectory, entry.Name())
		content, err := os.ReadFile(earlierPath)
		if err == nil && json.Unmarshal(content, &earlier) == nil && earlier.RowDigest != nil && *earlier.RowDigest == s.rowDigest {
			return os.Rename(earlierPath, path)
		}
	}
	return nil
}

// migrateCheckpoint begins a run for the remaining rows of saved, which has version 2.
// Nothing shows what has changed since that run began, so it needs the user's permission.
func (s *stager) migrateCheckpoint(ctx context.Context, table *client.Table, saved *checkpoint) error {
	if !s.options.ShouldOverwriteRemaining && slices.ContainsFunc(saved.Parts, func(part importPart) bool { return !part.IsComplete }) {
		return fmt.Errorf("an earlier release began this import, so later writes and deletions of its remaining rows are unknown; %s", overwriteAdvice)
	}
	return s.beginRun(ctx, table, saved)
}
