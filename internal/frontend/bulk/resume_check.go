package bulk

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// resumeError refuses an import before its first write, because of the checkpoint at path.
type resumeError struct {
	cause error
	path  string
}

func (e resumeError) Error() string {
	return fmt.Sprintf("cannot resume: %v; removing %s writes all rows again, also over later writes", e.cause, e.path)
}

func (e resumeError) Unwrap() error { return e.cause }

// findCheckpointPath returns the path of the checkpoint of the staged rows, which need not exist. It refuses
// a new import beside an interrupted one that may be the same, but cannot be resumed.
func (s *stager) findCheckpointPath(ctx context.Context, table *client.Table, clusterID uint64) (string, error) {
	clusterPrefix := fmt.Sprintf("import-%016x-", clusterID)
	formatTablePrefix := func(info client.TableInfo) string { return fmt.Sprintf("%s%d-", clusterPrefix, info.ID) }
	tablePrefix := formatTablePrefix(s.info)
	defaultPath := filepath.Join(s.options.CheckpointDirectory, fmt.Sprintf("%s%016x.json", tablePrefix, s.digest))
	if _, err := os.Stat(defaultPath); err == nil {
		return defaultPath, nil
	}
	entries, _ := os.ReadDir(s.options.CheckpointDirectory) // openCheckpoint reports an unusable directory.
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), clusterPrefix) {
			continue
		}
		var other checkpoint
		path := filepath.Join(s.options.CheckpointDirectory, entry.Name())
		content, err := os.ReadFile(path)
		if err != nil || json.Unmarshal(content, &other) != nil ||
			!slices.ContainsFunc(other.Parts, func(part importPart) bool { return part.MutationCount > 0 || part.Pending != nil }) {
			continue
		}
		switch hasTableID := strings.HasPrefix(entry.Name(), tablePrefix); {
		case hasTableID && other.RowDigest == s.rowDigest:
			return path, nil
		case hasTableID && other.ParserVersion != parserVersion:
			err = errors.New("another release began an import into this table, and may have parsed this input differently; " +
				"finish it with that release, or pass another --checkpoint-dir for another input")
		case other.TableName == s.info.Name && other.RowDigest == s.rowDigest:
			if err = s.checkTableIsNew(ctx, table, other.Parts); err == nil {
				_ = os.Remove(path) // Otherwise the next run would attribute this one's cells to it, and name it in its error.
			}
		case other.TableName == "": // Release 0.4.0 identifies the table only by its id, which an undrop changes.
			var tables []client.TableInfo
			if s.options.ListTables != nil {
				tables, err = s.options.ListTables(ctx)
			}
			if err == nil && !slices.ContainsFunc(tables, func(info client.TableInfo) bool { return strings.HasPrefix(entry.Name(), formatTablePrefix(info)) }) {
				err = s.checkTableIsNew(ctx, table, other.Parts)
			}
		}
		if err != nil {
			return "", resumeError{err, path}
		}
	}
	return defaultPath, nil
}

// checkTableIsNew refuses a table with cells that parts wrote under another table id, whose pending uploads it cannot resolve.
func (s *stager) checkTableIsNew(ctx context.Context, table *client.Table, parts []importPart) error {
	for _, part := range parts {
		if part.inferUploads(); part.Pending != nil {
			part.commitPending()
		}
		for _, upload := range part.Uploads {
			if state, err := s.readUploadState(ctx, table, upload); err != nil {
				return err
			} else if state.hasStoredCell {
				return fmt.Errorf("table %q has cells of an interrupted run of this import, but was undropped or restored since", s.info.Name)
			}
		}
	}
	return nil
}

// checkRemainingRows refuses to write cells that the timestamp of the interrupted run would expire at once.
func (s *stager) checkRemainingRows(ctx context.Context, saved *checkpoint) error {
	timestamp, isExpired := saved.getResumeTimestamp(), map[string]bool{}
	for _, family := range s.info.Families {
		if family.MinVersions == 0 && isOlderThanTTL(timestamp, family.TTL, time.Now()) {
			isExpired[family.Name] = true
		}
	}
	for _, part := range saved.Parts {
		if part.IsComplete || len(isExpired) == 0 {
			continue
		}
		err := s.visitMergedRows(ctx, part.Remaining, func(staged client.Row) error {
			for _, cell := range staged.Cells {
				if cell.Timestamp == row.ServerTimestamp && isExpired[string(cell.Family)] {
					return fmt.Errorf("the remaining cells would get the timestamp of the interrupted run, which is older than the TTL of family %q", cell.Family)
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// checkCommittedRows reads back the committed rows. Missing cells count as later deletions only if another
// cell of the same upload has its timestamp, which proves that the upload was not rolled back.
func (s *stager) checkCommittedRows(ctx context.Context, table *client.Table, parts []importPart) error {
	for _, part := range parts {
		for _, upload := range part.Uploads {
			if state, err := s.readUploadState(ctx, table, upload); err != nil {
				return err
			} else if state.missingKey != nil && !state.hasUploadTimestamp {
				return fmt.Errorf("cells that the interrupted run wrote have other values or are gone, as in row %.64q, through a later write, "+
					"a deletion or a restore; --keep-deletions keeps them as they are, and writes only the remaining rows", state.missingKey)
			}
		}
	}
	return nil
}

// uploadState describes what a table has of the cells of an upload.
type uploadState struct {
	hasStoredCell, hasUploadTimestamp bool
	// missingKey is nil, or the first row that lacks a cell.
	missingKey []byte
}

// readUploadState compares the rows of upload with table, up to the first cell that has the upload's timestamp.
func (s *stager) readUploadState(ctx context.Context, table *client.Table, upload committedUpload) (state uploadState, _ error) {
	cursor := openTableCursor(ctx, tableScanner{table: table}, upload.Keys)
	defer cursor.stopScan()
	err := s.visitMergedRows(ctx, upload.Keys, func(staged client.Row) error {
		stored, err := cursor.readColumns(staged)
		if err != nil {
			return err
		}
		for _, cell := range staged.Cells {
			usesUploadTimestamp := cell.Timestamp == row.ServerTimestamp && upload.Timestamp != 0
			if usesUploadTimestamp {
				cell.Timestamp = upload.Timestamp
			}
			if _, isStored := slices.BinarySearchFunc(stored, cell, compareCells); isStored {
				if state.hasStoredCell, state.hasUploadTimestamp = true, usesUploadTimestamp; usesUploadTimestamp {
					return errStopped
				}
			}
			versions := listVersions(stored, cell)
			if cell.Timestamp == row.ServerTimestamp && slices.ContainsFunc(versions, func(version client.Cell) bool { return bytes.Equal(version.Value, cell.Value) }) {
				state.hasStoredCell = true // The upload's timestamp is unknown.
			}
			if state.missingKey == nil && s.isCellMissing(cell, versions) {
				state.missingKey = bytes.Clone(staged.Key)
			}
		}
		return nil
	})
	if errors.Is(err, errStopped) {
		return state, nil
	}
	return state, err
}

// tableCursor reads the rows of one scan on demand.
type tableCursor struct {
	readPart func() (client.Row, bool)
	stopScan func()
	// part is the first unread part of a row, unless isAtEnd is set.
	part    client.Row
	isAtEnd bool
	err     error
}

func openTableCursor(ctx context.Context, scanner tableScanner, keys client.Range) *tableCursor {
	cursor := &tableCursor{}
	cursor.readPart, cursor.stopScan = iter.Pull(func(yield func(client.Row) bool) {
		scanner.visitRow = func(part client.Row) error {
			if !yield(part) {
				return errStopped
			}
			return nil
		}
		cursor.err = scanner.scanRange(ctx, keys)
	})
	return cursor
}

// readColumns returns the stored versions of the columns of staged. The keys of the calls must ascend.
func (c *tableCursor) readColumns(staged client.Row) (cells []client.Cell, _ error) {
	for !c.isAtEnd && bytes.Compare(c.part.Key, staged.Key) <= 0 {
		if bytes.Equal(c.part.Key, staged.Key) {
			cells = append(cells, slices.DeleteFunc(c.part.Clone().Cells, func(cell client.Cell) bool {
				_, isStaged := slices.BinarySearchFunc(staged.Cells, cell.GetColumn(), compareColumn)
				return !isStaged
			})...)
		}
		next, hasNext := c.readPart()
		c.part, c.isAtEnd = next, !hasNext
	}
	return cells, c.err
}

func compareColumn(cell client.Cell, column client.Column) int {
	return cell.GetColumn().Compare(column)
}

// listVersions returns those of cells, which are in a row's order, in the column of target.
func listVersions(cells []client.Cell, target client.Cell) []client.Cell {
	start, _ := slices.BinarySearchFunc(cells, target.GetColumn(), compareColumn)
	end := sort.Search(len(cells), func(index int) bool { return compareColumn(cells[index], target.GetColumn()) > 0 })
	return cells[start:end]
}

// isCellMissing reports whether staged is neither among the stored versions of its column, nor superseded or expired.
func (s *stager) isCellMissing(staged client.Cell, versions []client.Cell) bool {
	if staged.Timestamp == row.ServerTimestamp {
		return len(versions) == 0 || !bytes.Equal(versions[0].Value, staged.Value)
	}
	newerCount, isFound := slices.BinarySearchFunc(versions, staged, compareCells)
	if isFound {
		return !bytes.Equal(versions[newerCount].Value, staged.Value)
	}
	return !slices.ContainsFunc(s.info.Families, func(family client.Family) bool {
		return family.Name == string(staged.Family) && ((family.MaxVersions > 0 && newerCount >= family.MaxVersions) ||
			(family.TTL > 0 && newerCount >= family.MinVersions && staged.Timestamp < s.startTime.Add(-family.TTL).UnixMicro()))
	})
}
