package bulk

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/google/renameio/v2"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const checkpointVersion = 1

// checkpoint records the progress of a bulk import of one input into one table. Without
// it the import starts over, so a file that cannot be read or written is only a warning.
type checkpoint struct {
	Version int          `json:"version"`
	Parts   []importPart `json:"parts"`

	path          string
	reportWarning func(message string)
	mutex         sync.Mutex
	hasFile       bool
	hasWarned     bool
}

// importPart is the progress in one key range.
type importPart struct {
	IsComplete bool         `json:"complete"`
	Remaining  client.Range `json:"remaining"`
	// FirstKey is that of the first of the MutationCount committed mutations.
	FirstKey      []byte `json:"first_key"`
	MutationCount int64  `json:"mutation_count"`
	// Timestamp is that of the file that was begun last, or row.ServerTimestamp.
	Timestamp int64 `json:"timestamp"`
}

// openCheckpoint returns the checkpoint of an interrupted import of the same rows, or a new one.
func (s *stager) openCheckpoint(ctx context.Context, table *client.Table) (*checkpoint, error) {
	clusterID, err := table.GetClusterID(ctx)
	if err != nil {
		return nil, err
	}
	opened := &checkpoint{
		path:          filepath.Join(s.options.CheckpointDirectory, fmt.Sprintf("import-%016x-%d-%016x.json", clusterID, s.info.ID, s.digest)),
		reportWarning: s.options.ReportWarning,
	}
	if err := opened.readFile(); err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			opened.reportWarning(fmt.Sprintf("the import starts over, because %s is unreadable: %v", opened.path, err))
		}
	} else if hasRows, err := opened.findCommittedRows(ctx, table); hasRows || err != nil {
		return opened, err
	} else {
		opened.reportWarning("the import starts over, because the rows of its interrupted run are no longer in the table")
	}
	opened.Version, opened.Parts = checkpointVersion, nil
	for _, keys := range s.parts {
		opened.Parts = append(opened.Parts, importPart{Remaining: keys, Timestamp: row.ServerTimestamp})
	}
	return opened, nil
}

func (c *checkpoint) readFile() error {
	content, err := os.ReadFile(c.path)
	if err != nil {
		return err
	}
	c.hasFile = true
	if err := json.Unmarshal(content, c); err != nil {
		return err
	}
	if c.Version != checkpointVersion || len(c.Parts) == 0 {
		return fmt.Errorf("it has version=%d and %d parts, expected version %d and at least one", c.Version, len(c.Parts), checkpointVersion)
	}
	return nil
}

// findCommittedRows reports false if rows were committed, and the first of each part is gone.
func (c *checkpoint) findCommittedRows(ctx context.Context, table *client.Table) (bool, error) {
	var keys [][]byte
	for _, part := range c.Parts {
		if part.MutationCount > 0 {
			keys = append(keys, part.FirstKey)
		}
	}
	rows, err := table.MultiGet(ctx, keys, &client.Selection{KeysOnly: true})
	return len(keys) == 0 || slices.ContainsFunc(rows, client.Row.Exists), err
}

func (c *checkpoint) savePart(index int, part importPart) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.Parts[index] = part
	if err := c.writeFile(); err == nil {
		c.hasFile = true
	} else if !c.hasWarned {
		c.hasWarned = true
		c.reportWarning(fmt.Sprintf("the import cannot resume after an interruption: %v; --checkpoint-dir selects another directory", err))
	}
}

func (c *checkpoint) writeFile() error {
	content, err := json.Marshal(c)
	directory := filepath.Dir(c.path)
	if err := errors.Join(err, os.MkdirAll(directory, 0o700)); err != nil {
		return err
	}
	return renameio.WriteFile(c.path, content, 0o600, renameio.WithTempDir(directory))
}

func (c *checkpoint) removeFile() error {
	if !c.hasFile {
		return nil
	}
	return os.RemoveAll(c.path)
}
