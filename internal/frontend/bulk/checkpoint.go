package bulk

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/google/renameio/v2"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/base/vfs"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
)

const (
	checkpointVersion = 3
	// parserVersion increases with each release that parses some input into other rows.
	parserVersion = 3
)

// checkpoint records the progress of a bulk import of one input into one table. It has
// each upload before that is committed, so no file is written twice.
type checkpoint struct {
	Version int          `json:"version"`
	Parts   []importPart `json:"parts"`
	// ParserVersion is the parserVersion of the digest in the file's name.
	ParserVersion int `json:"parser_version"`
	// RunID is that of the table's pb.UnfinishedImport.
	RunID uint64 `json:"run_id"`

	isResumed bool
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
	// IsPendingResumed is the IsResumed of Pending.
	IsPendingResumed bool `json:"pending_resumed"`
	// Uploads divide Committed.
	Uploads []committedUpload `json:"uploads"`
	// Baselines contain all rows of the part that remained when the run began.
	Baselines []baseline `json:"baselines"`
}

// committedUpload is one file, which a snapshot has wholly or not at all.
type committedUpload struct {
	Keys client.Range `json:"keys"`
	// Timestamp is that of the cells without one. If IsResumed is set, they may have that of their baseline.
	Timestamp int64 `json:"timestamp"`
	IsResumed bool  `json:"resumed"`
}

func (p *importPart) commitPending() {
	keys := p.Pending.Keys.Intersect(p.Remaining)
	p.Uploads = append(slices.Clip(p.Uploads), committedUpload{Keys: keys, Timestamp: p.Pending.Timestamp, IsResumed: p.IsPendingResumed})
	if p.MutationCount == 0 {
		p.Committed.Start = keys.Start
	}
	p.Committed.End, p.Remaining.Start, p.MutationCount = keys.End, keys.End, p.MutationCount+int64(p.Pending.MutationCount)
	p.IsComplete, p.Pending = bytes.Equal(keys.End, p.Remaining.End), nil
}

func formatCheckpointPrefix(clusterID, tableID uint64) string {
	return fmt.Sprintf("import-%016x-%d-", clusterID, tableID)
}

// getCheckpointPath returns the path of the checkpoint of the staged rows, which need not exist.
func (s *stager) getCheckpointPath(clusterID uint64) string {
	return filepath.Join(s.options.CheckpointDirectory, fmt.Sprintf("%s%016x.json", formatCheckpointPrefix(clusterID, s.info.ID), s.rowDigest))
}

// openCheckpoint returns the checkpoint of an interrupted import of the same rows, or a new one.
func (s *stager) openCheckpoint(ctx context.Context, table *client.Table) (*checkpoint, error) {
	clusterID, err := extension.GetClusterID(table, ctx)
	if err != nil {
		return nil, err
	}
	opened := &checkpoint{path: s.getCheckpointPath(clusterID)}
	if !s.options.ShouldStartOver {
		if err := s.resumeCheckpoint(ctx, table, opened, clusterID); err != nil {
			return nil, resumeError{err}
		} else if len(opened.Parts) > 0 {
			return opened, opened.writeFile()
		}
	}
	parts, err := s.listUploadParts(ctx, table)
	if err != nil {
		return nil, err
	}
	for _, keys := range parts {
		opened.Parts = append(opened.Parts, importPart{Remaining: keys})
	}
	if err := s.beginRun(ctx, table, opened); err != nil {
		return nil, err
	}
	if err := cmp.Or(os.MkdirAll(s.options.CheckpointDirectory, 0o700), opened.writeFile()); err != nil {
		s.options.ReportWarning(fmt.Sprintf("the import cannot resume after an interruption: %v; --checkpoint-dir selects another directory", err))
		opened.path, opened.writeErr = "", nil
	}
	return opened, nil
}

// beginRun gives opened a RunID, and the current baselines of its remaining rows.
func (s *stager) beginRun(ctx context.Context, table *client.Table, opened *checkpoint) error {
	opened.RunID, opened.isDirty = rand.Uint64()|1, true
	return syncutil.RunEach(ctx, slices.All(opened.Parts), maxWorkerCount, func(ctx context.Context, index int, part importPart) error {
		if part.IsComplete {
			return nil
		}
		baselines, err := s.readBaselines(ctx, table, part.Remaining)
		for index := range baselines {
			err = cmp.Or(err, baselines[index].narrowStoredTimestamp(ctx, table))
		}
		opened.Parts[index].Baselines = baselines
		return err
	})
}

// loadParts reads the file, and resolves its pending uploads.
func (c *checkpoint) loadParts(ctx context.Context, table *client.Table) error {
	content, err := os.ReadFile(c.path)
	if err := cmp.Or(err, json.Unmarshal(content, c)); err != nil {
		return fmt.Errorf("read the checkpoint %s: %w", c.path, err)
	}
	if c.Version < checkpointVersionWithoutBaselines || c.Version > checkpointVersion || len(c.Parts) == 0 {
		return fmt.Errorf("the checkpoint %s has version=%d and %d parts, expected version %d or %d and at least one",
			c.path, c.Version, len(c.Parts), checkpointVersionWithoutBaselines, checkpointVersion)
	}
	for index := range c.Parts {
		part := &c.Parts[index]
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
	snapshot := &checkpoint{Version: checkpointVersion, ParserVersion: parserVersion, RunID: c.RunID, Parts: slices.Clone(c.Parts)}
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
