package bulk

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/google/renameio/v2"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/vfs"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	checkpointVersion = 2
	// parserVersion increases with each release that parses some input into other rows.
	parserVersion = 2
)

// checkpoint records the progress of a bulk import of one input into one table. It has
// each upload before that is committed, so no file is written twice.
type checkpoint struct {
	Version int          `json:"version"`
	Parts   []importPart `json:"parts"`
	// ParserVersion is the parserVersion of the digest in the file's name, and 0 up to release 0.4.0.
	ParserVersion int `json:"parser_version"`
	// TableName and RowDigest identify the import even if the table's id or the lines' positions change.
	// Release 0.4.0 records neither.
	TableName string `json:"table_name"`
	RowDigest uint64 `json:"row_digest"`

	// path is empty if the import cannot resume.
	path string
	// mutex guards Parts and isDirty. It is acquired after fileMutex.
	mutex, fileMutex sync.Mutex
	isDirty          bool
	writeErr         error
}

// importPart is the progress in one key range.
type importPart struct {
	IsComplete bool         `json:"complete"`
	Remaining  client.Range `json:"remaining"`
	// Committed has the keys of the MutationCount committed mutations.
	Committed     client.Range `json:"committed"`
	MutationCount int64        `json:"mutation_count"`
	// Pending is nil, or a further upload that may have been committed.
	Pending *client.Upload `json:"pending"`
	// Timestamps are those that the uploads gave to cells without one. Release 0.4.0 records none.
	Timestamps []int64 `json:"timestamps"`
	// Uploads divide Committed. Release 0.4.0 records none.
	Uploads []committedUpload `json:"uploads"`
}

// committedUpload is one file, which a snapshot has wholly or not at all.
type committedUpload struct {
	Keys client.Range `json:"keys"`
	// Timestamp is that of the cells without one, or 0 if it is unknown.
	Timestamp int64 `json:"timestamp"`
}

// inferUploads treats the committed keys in a checkpoint of release 0.4.0 as one upload.
func (p *importPart) inferUploads() {
	if p.MutationCount > 0 && len(p.Uploads) == 0 {
		p.Uploads = []committedUpload{{Keys: p.Committed}}
	}
}

func (p *importPart) commitPending() {
	keys := p.Pending.Keys.Intersect(p.Remaining)
	upload := committedUpload{Keys: keys}
	if len(p.Timestamps) > 0 {
		upload.Timestamp = p.Timestamps[len(p.Timestamps)-1]
	}
	p.Uploads = append(slices.Clip(p.Uploads), upload)
	if p.MutationCount == 0 {
		p.Committed.Start = keys.Start
	}
	p.Committed.End, p.Remaining.Start, p.MutationCount = keys.End, keys.End, p.MutationCount+int64(p.Pending.MutationCount)
	p.IsComplete, p.Pending = bytes.Equal(keys.End, p.Remaining.End), nil
}

// openCheckpoint returns the checkpoint of an interrupted import of the same rows, or a new one.
func (s *stager) openCheckpoint(ctx context.Context, table *client.Table) (*checkpoint, error) {
	clusterID, err := extension.GetClusterID(table, ctx)
	if err != nil {
		return nil, err
	}
	opened := &checkpoint{TableName: s.info.Name, RowDigest: s.rowDigest}
	if opened.path, err = s.findCheckpointPath(ctx, table, clusterID); err != nil {
		return nil, err
	}
	if _, err := os.Stat(opened.path); err == nil {
		err := opened.loadParts(ctx, table)
		if err == nil {
			err = s.checkRemainingRows(ctx, opened)
		}
		if err == nil && !s.options.ShouldKeepDeletions {
			err = s.checkCommittedRows(ctx, table, opened.Parts)
		}
		if err != nil {
			return nil, resumeError{err, opened.path}
		}
		return opened, opened.writeFile()
	}
	opened.Version, opened.Parts, opened.isDirty = checkpointVersion, nil, true
	parts, err := s.listUploadParts(ctx, table)
	if err != nil {
		return nil, err
	}
	for _, keys := range parts {
		opened.Parts = append(opened.Parts, importPart{Remaining: keys})
	}
	if err := cmp.Or(os.MkdirAll(s.options.CheckpointDirectory, 0o700), opened.writeFile()); err != nil {
		s.options.ReportWarning(fmt.Sprintf("the import cannot resume after an interruption: %v; --checkpoint-dir selects another directory", err))
		opened.path, opened.writeErr = "", nil
	}
	return opened, nil
}

// removeCheckpoint removes the checkpoint that a bulk import of the staged rows would resume.
func (s *stager) removeCheckpoint(ctx context.Context, table *client.Table) error {
	if entries, _ := os.ReadDir(s.options.CheckpointDirectory); len(entries) == 0 {
		return nil
	}
	clusterID, err := extension.GetClusterID(table, ctx)
	if err != nil {
		return err
	}
	path, err := s.findCheckpointPath(ctx, table, clusterID)
	if errors.As(err, new(resumeError)) {
		return nil // A bulk import would be refused too.
	}
	return cmp.Or(err, os.RemoveAll(path))
}

// loadParts reads the file, and resolves its pending uploads.
func (c *checkpoint) loadParts(ctx context.Context, table *client.Table) error {
	content, err := os.ReadFile(c.path)
	if err := cmp.Or(err, json.Unmarshal(content, c)); err != nil {
		return err
	}
	if c.Version != checkpointVersion || len(c.Parts) == 0 {
		return fmt.Errorf("the checkpoint has version=%d and %d parts, expected version %d and at least one", c.Version, len(c.Parts), checkpointVersion)
	}
	for index := range c.Parts {
		part := &c.Parts[index]
		part.inferUploads()
		if part.Pending == nil {
			continue
		}
		if isCommitted, err := table.ResolveUpload(ctx, *part.Pending); err != nil {
			return err
		} else if isCommitted {
			part.commitPending()
		}
		part.Pending, c.isDirty = nil, true
	}
	return nil
}

// getResumeTimestamp returns the newest timestamp of the interrupted run, or row.ServerTimestamp.
// Cells written with it stay older than the writes since the interruption.
func (c *checkpoint) getResumeTimestamp() int64 {
	var timestamps []int64
	for _, part := range c.Parts {
		timestamps = append(timestamps, part.Timestamps...)
	}
	if len(timestamps) == 0 {
		return row.ServerTimestamp
	}
	return slices.Max(timestamps)
}

// savePart returns when part is durable. Concurrent calls share a write.
func (c *checkpoint) savePart(index int, part importPart) error {
	c.mutex.Lock()
	c.Parts[index], c.isDirty = part, true
	c.mutex.Unlock()
	return c.writeFile()
}

// writeFile fails from its first error on.
func (c *checkpoint) writeFile() error {
	c.fileMutex.Lock()
	defer c.fileMutex.Unlock()
	c.mutex.Lock()
	snapshot := &checkpoint{Version: c.Version, ParserVersion: parserVersion, TableName: c.TableName, RowDigest: c.RowDigest, Parts: slices.Clone(c.Parts)}
	isDirty := c.isDirty
	c.isDirty = false
	c.mutex.Unlock()
	if isDirty && c.path != "" && c.writeErr == nil {
		content, _ := json.Marshal(snapshot) // It has only numbers and bytes.
		directory := filepath.Dir(c.path)
		c.writeErr = cmp.Or(renameio.WriteFile(c.path, content, 0o600, renameio.WithTempDir(directory)), vfs.OS{}.SyncDirectory(directory))
	}
	return c.writeErr
}
