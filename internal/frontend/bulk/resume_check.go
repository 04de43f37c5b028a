package bulk

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// resumeError refuses an import before its first write.
type resumeError struct{ cause error }

func (e resumeError) Error() string {
	return fmt.Sprintf("cannot resume: %v; --start-over writes all rows again, also over later writes and deletions", e.cause)
}

func (e resumeError) Unwrap() error { return e.cause }

// resumeCheckpoint loads the file of saved, if the staged rows are those of an interrupted
// import. It refuses unless the result will be that of an uninterrupted import, followed by the later changes.
func (s *stager) resumeCheckpoint(ctx context.Context, table *client.Table, saved *checkpoint, clusterID uint64) error {
	if _, err := os.Stat(saved.path); err != nil {
		if err := s.renameEarlierCheckpoint(clusterID, saved.path); err != nil {
			return err
		}
	}
	if _, err := os.Stat(saved.path); err != nil {
		return cmp.Or(s.checkOtherReleases(clusterID), s.checkIsLatestRun(saved))
	}
	if err := saved.loadParts(ctx, table); err != nil {
		return err
	}
	if err := s.checkIsLatestRun(saved); err != nil {
		return err
	}
	if !s.options.ShouldKeepDeletions {
		if err := s.checkCommittedRows(ctx, table, saved.Parts); err != nil {
			return err
		}
	}
	if saved.Version == checkpointVersionWithoutBaselines {
		return s.migrateCheckpoint(ctx, table, saved)
	}
	saved.isResumed = true
	return syncutil.RunEach(ctx, slices.All(saved.Parts), s.getIngestWorkerCount(), func(ctx context.Context, _ int, part importPart) error {
		return s.checkRemainingRows(ctx, table, part)
	})
}

// checkOtherReleases refuses a new import beside an interrupted one of another release, which may have the same input.
func (s *stager) checkOtherReleases(clusterID uint64) error {
	tableIDs := append([]uint64{s.info.ID}, extension.GetStoredTable(s.info).GetFormerIds()...)
	entries, _ := os.ReadDir(s.options.CheckpointDirectory) // openCheckpoint reports an unusable directory.
	for _, entry := range entries {
		if !slices.ContainsFunc(tableIDs, func(id uint64) bool { return strings.HasPrefix(entry.Name(), formatCheckpointPrefix(clusterID, id)) }) {
			continue
		}
		var other checkpoint
		path := filepath.Join(s.options.CheckpointDirectory, entry.Name())
		if content, err := os.ReadFile(path); err == nil && json.Unmarshal(content, &other) == nil && other.ParserVersion != parserVersion {
			return fmt.Errorf("another release began an import into this table, which may have this input; finish it with that release, or remove %s if it is abandoned", path)
		}
	}
	return nil
}

const overwriteAdvice = "--overwrite-remaining writes the remaining rows regardless"

// checkRemainingRows refuses to write the remaining rows of part if that may undo a later change, or have no effect.
// If the options permit it, it sets needsServerTimestamp instead where the baseline's timestamp would have none.
func (s *stager) checkRemainingRows(ctx context.Context, table *client.Table, part importPart) error {
	if part.IsComplete {
		return nil
	}
	regions, err := s.readBaselines(ctx, table, part.Remaining)
	if err != nil {
		return err
	}
	for _, current := range regions {
		for index := range part.Baselines {
			begun := &part.Baselines[index]
			keys := begun.Keys.Intersect(current.Keys)
			if keys.IsEmpty() {
				continue
			}
			var cause error
			if current.LastDeletionTimestamp > begun.Timestamp {
				cause = fmt.Errorf("since the interrupted run began, the region of the remaining row %.64q may have had a deletion or a restore, or a change of families, which the import would undo", keys.Start)
			}
			if current.ClockRepairMark > begun.ClockRepairMark && current.ClockRepairMark >= begun.Timestamp {
				cause, begun.needsServerTimestamp = fmt.Errorf("the clock of the region of the remaining row %.64q was set back, so later writes may be older than the import", keys.Start), true
			}
			if cause == nil || s.options.ShouldOverwriteRemaining {
				if cause, err = s.compareRemainingCells(ctx, table, keys, begun); err != nil {
					return err
				}
			}
			if cause != nil && !s.options.ShouldOverwriteRemaining {
				return fmt.Errorf("%w; %s", cause, overwriteAdvice)
			}
		}
	}
	return nil
}

// compareRemainingCells returns a cause if a staged cell of keys has expired at begun's timestamp, or
// if a stored version in its way may be from before the import as well as from after it.
func (s *stager) compareRemainingCells(ctx context.Context, table *client.Table, keys client.Range, begun *baseline) (cause, _ error) {
	isExpired := map[string]bool{}
	for _, family := range s.info.Families {
		if family.MinVersions == 0 && isOlderThanTTL(begun.Timestamp, family.TTL, time.Now()) {
			isExpired[family.Name] = true
		}
	}
	minTimestamp, maxTimestamp := int64(math.MaxInt64), int64(-1)
	err := s.visitMergedRows(ctx, keys, func(staged client.Row) error {
		for _, cell := range staged.Cells {
			if cell.Timestamp == row.ServerTimestamp && isExpired[string(cell.Family)] {
				begun.needsServerTimestamp = true
				cause = fmt.Errorf("the remaining cells would get the timestamp of the interrupted run, which is older than the TTL of family %q", cell.Family)
			}
			if first, last := begun.getUndecidedTimestamps(cell); first <= last {
				minTimestamp, maxTimestamp = min(minTimestamp, first), max(maxTimestamp, last)
			}
		}
		return nil
	})
	if err != nil || minTimestamp > maxTimestamp {
		return cause, err
	}
	selection := client.Selection{TimeRange: client.TimeRange{Start: minTimestamp, End: min(maxTimestamp, math.MaxInt64-1) + 1}}
	cursors := openTableCursors(ctx, tableScanner{table: table, selection: selection}, keys)
	defer cursors.stopScans()
	err = s.visitMergedRows(ctx, keys, func(staged client.Row) error {
		for _, cell := range staged.Cells {
			first, last := begun.getUndecidedTimestamps(cell)
			if first > last {
				continue
			}
			_, err := cursors.visitVersions(staged.Key, cell, first, func(version *client.Cell) {
				if version.Timestamp > last || (version.Timestamp == cell.Timestamp && bytes.Equal(version.Value, cell.Value)) {
					return
				}
				begun.needsServerTimestamp = begun.needsServerTimestamp || cell.Timestamp == row.ServerTimestamp
				if cause == nil {
					cause = fmt.Errorf("column %.64q of the remaining row %.64q has a version of %s, which may have been written before the import or after it",
						appendColumnName(nil, &cell), staged.Key, time.UnixMicro(version.Timestamp).UTC().Format(time.RFC3339Nano))
				}
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
	return cause, err
}

// getUndecidedTimestamps returns the inclusive bounds of the stored versions that an uninterrupted import
// would have replaced by staged, and that may also be later writes.
func (b *baseline) getUndecidedTimestamps(staged client.Cell) (first, last int64) {
	if staged.Timestamp == row.ServerTimestamp {
		return b.Timestamp + 1, b.MaxStoredTimestamp
	}
	return staged.Timestamp, staged.Timestamp
}

// checkCommittedRows reads back the committed rows. Missing cells count as later deletions only if another
// cell of the same upload has its timestamp, which proves that the upload was not rolled back.
func (s *stager) checkCommittedRows(ctx context.Context, table *client.Table, parts []importPart) error {
	for _, part := range parts {
		for _, upload := range part.Uploads {
			if missingKey, err := s.findRolledBackRow(ctx, table, upload, part.Baselines); err != nil {
				return err
			} else if missingKey != nil {
				return fmt.Errorf("cells that the interrupted run wrote have other values or are gone, as in row %.64q, through a later write, "+
					"a deletion or a restore; --keep-deletions keeps them as they are, and writes only the remaining rows", missingKey)
			}
		}
	}
	return nil
}

// findRolledBackRow returns the first row of upload that lacks a cell, or nil if none does or a cell has the upload's timestamp.
func (s *stager) findRolledBackRow(ctx context.Context, table *client.Table, upload committedUpload, baselines []baseline) (missingKey []byte, _ error) {
	cursors := openTableCursors(ctx, tableScanner{table: table}, upload.Keys)
	defer cursors.stopScans()
	err := s.visitMergedRows(ctx, upload.Keys, func(staged client.Row) error {
		timestamps := []int64{upload.Timestamp}
		if upload.IsResumed {
			timestamps = append(timestamps, findBaseline(baselines, staged.Key).Timestamp)
		}
		for _, cell := range staged.Cells {
			isMissing, err := s.isCellMissing(cursors, staged.Key, cell, timestamps)
			if err != nil {
				return err
			}
			if isMissing && missingKey == nil {
				missingKey = bytes.Clone(staged.Key)
			}
		}
		return nil
	})
	if errors.Is(err, errStopped) {
		return nil, nil
	}
	return missingKey, err
}

// isCellMissing reports whether staged is neither among the stored versions of its column, nor superseded or expired.
// It returns errStopped if staged has row.ServerTimestamp, and a stored version has one of uploadTimestamps.
func (s *stager) isCellMissing(cursors *tableCursors, key []byte, staged client.Cell, uploadTimestamps []int64) (bool, error) {
	if staged.Timestamp != row.ServerTimestamp {
		var isFound, hasOtherValue bool
		newerCount, err := cursors.visitVersions(key, staged, staged.Timestamp, func(version *client.Cell) {
			if version.Timestamp == staged.Timestamp {
				isFound, hasOtherValue = true, !bytes.Equal(version.Value, staged.Value)
			}
		})
		return hasOtherValue || !isFound && s.isRetained(staged, newerCount), err
	}
	timestamp, newerCount, isFound := uploadTimestamps[len(uploadTimestamps)-1], 0, false
	_, err := cursors.visitVersions(key, staged, slices.Min(uploadTimestamps), func(version *client.Cell) {
		isFound = isFound || slices.Contains(uploadTimestamps, version.Timestamp)
		if version.Timestamp > timestamp {
			newerCount++
		}
	})
	if isFound && err == nil {
		return false, errStopped
	}
	staged.Timestamp = timestamp
	return s.isRetained(staged, newerCount), err
}

// isRetained reports whether the family of staged keeps it behind newerCount versions.
func (s *stager) isRetained(staged client.Cell, newerCount int) bool {
	return !slices.ContainsFunc(s.info.Families, func(family client.Family) bool {
		return family.Name == string(staged.Family) && ((family.MaxVersions > 0 && newerCount >= family.MaxVersions) ||
			(family.TTL > 0 && newerCount >= family.MinVersions && staged.Timestamp < s.startTime.Add(-family.TTL).UnixMicro()))
	})
}
