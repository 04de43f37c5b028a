package bulk

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/vfs"
)

const (
	manifestFileName    = "manifest.json"
	backupFormatVersion = 1
)

// Manifest describes a complete backup.
type Manifest struct {
	FormatVersion int `json:"format_version"`
	// Checksum is the SHA-256 of the compact encoding with an empty Checksum.
	Checksum   string                  `json:"checksum"`
	Table      string                  `json:"table"`
	StartTime  time.Time               `json:"start_time"`
	Families   []manifestFamily        `json:"families"`
	Attributes map[string][]byte       `json:"attributes"`
	Grants     map[string]client.Right `json:"grants"`
	SplitKeys  [][]byte                `json:"split_keys"`
	Parts      []partSummary           `json:"parts"`
}

// manifestFamily converts to and from client.Family.
type manifestFamily struct {
	Name        string        `json:"name"`
	MaxVersions int           `json:"max_versions"`
	TTL         time.Duration `json:"ttl_nanoseconds"`
	// These two are omitted when zero, so that the checksums of older backups match.
	MinVersions int               `json:"min_versions,omitempty"`
	Aggregator  client.Aggregator `json:"aggregator,omitempty"`
}

// partSummary describes the file whose name getPartPath derives from its index.
type partSummary struct {
	RowCount  int64  `json:"row_count"`
	ByteCount int64  `json:"byte_count"`
	SHA256    string `json:"sha256"`
}

func getPartPath(directory string, index int) string {
	return filepath.Join(directory, fmt.Sprintf("part-%03d.rows", index))
}

func (m *Manifest) listFamilies() (families []client.Family) {
	for _, family := range m.Families {
		families = append(families, client.Family(family))
	}
	return families
}

// SumParts returns the number of rows and the size of the part files.
func (m *Manifest) SumParts() (rowCount, byteCount int64) {
	for _, part := range m.Parts {
		rowCount, byteCount = rowCount+part.RowCount, byteCount+part.ByteCount
	}
	return rowCount, byteCount
}

func (m Manifest) computeChecksum() (string, error) {
	m.Checksum = ""
	content, err := json.Marshal(m)
	return fmt.Sprintf("%x", sha256.Sum256(content)), err
}

// writeManifest completes a backup whose part files are synced.
func writeManifest(directory string, manifest *Manifest) (err error) {
	if manifest.Checksum, err = manifest.computeChecksum(); err != nil {
		return err
	}
	content, err := json.MarshalIndent(manifest, "", "  ")
	if err != nil {
		return err
	}
	var disk vfs.OS
	if err := disk.SyncDirectory(directory); err != nil {
		return err
	}
	path := filepath.Join(directory, manifestFileName)
	if err := renameio.WriteFile(path, append(content, '\n'), 0o600, renameio.WithTempDir(directory)); err != nil {
		return err
	}
	return errors.Join(disk.SyncDirectory(directory), disk.SyncDirectory(filepath.Join(directory, "..")))
}

func readManifest(directory string) (*Manifest, error) {
	path := filepath.Join(directory, manifestFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not a complete backup: it has no %s", directory, manifestFileName)
	} else if err != nil {
		return nil, err
	}
	manifest := &Manifest{}
	if err := json.Unmarshal(content, manifest); err != nil {
		return nil, fmt.Errorf("%s: %w: %w", path, client.ErrCorrupt, err)
	}
	if manifest.FormatVersion != backupFormatVersion {
		return nil, fmt.Errorf("%s has format_version %d, expected %d", path, manifest.FormatVersion, backupFormatVersion)
	}
	if checksum, err := manifest.computeChecksum(); err != nil || checksum != manifest.Checksum {
		return nil, fmt.Errorf("%s does not match its checksum: %w", path, client.ErrCorrupt)
	}
	return manifest, nil
}
