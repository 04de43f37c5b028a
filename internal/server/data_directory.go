package server

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"path/filepath"
	"syscall"

	"github.com/kobalt-grid/regiondb/internal/base/vfs"
	"github.com/kobalt-grid/regiondb/internal/replication/logstore"
)

const (
	identityFileName = "identity.json"
	identityVersion  = 1
)

// identity ties a data directory to one server of one cluster. Without it, a
// server started on the wrong directory would collect its files as garbage.
type identity struct {
	Version    int    `json:"version"`
	ClusterID  uint64 `json:"cluster_id,string"`
	ServerName string `json:"server_name"`
	logstore.DiskIdentity
}

func lockDataDirectory(disk vfs.FS, directory string) (io.Closer, error) {
	if err := disk.CreateDirectory(directory); err != nil {
		return nil, err
	}
	return disk.LockDirectory(directory)
}

// checkDirectIO fails if the file system of directory refuses direct reads. It ignores
// other errors, because a server with a full or failing disk must start.
func checkDirectIO(disk vfs.FS, directory string) error {
	if err := probeDirectIO(disk, filepath.Join(directory, "direct-io.tmp")); errors.Is(err, syscall.EINVAL) {
		return fmt.Errorf("--bypass-page-cache needs direct I/O (O_DIRECT), which the file system of %s does not support: %w", directory, err)
	}
	return nil
}

func probeDirectIO(disk vfs.FS, path string) (err error) {
	file, err := disk.CreateFile(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close(), disk.RemoveFile(path)) }()
	data := []byte{0}
	if _, err := file.Write(data); err != nil {
		return err
	}
	uncached, err := disk.OpenUncachedFile(path)
	if err != nil {
		return err
	}
	_, err = uncached.ReadAt(data, 0)
	return errors.Join(err, uncached.Close())
}

// claimDataDirectory writes the identity into a new directory, and checks it
// in a used one. It returns the identity of the disk.
func (s *Server) claimDataDirectory(ctx context.Context, clusterID uint64) (logstore.DiskIdentity, error) {
	if err := s.checkJournalLocation(clusterID); err != nil {
		return logstore.DiskIdentity{}, err
	}
	disk, directory := s.config.FS, s.config.getJournalDirectory()
	path := filepath.Join(directory, identityFileName)
	claimed := identity{Version: identityVersion, ClusterID: clusterID, ServerName: s.config.Record.Name}
	stored, err := readDiskIdentity(disk, path, claimed)
	var journalNames []string
	if err == nil {
		journalNames, err = disk.ListDirectory(filepath.Join(directory, logDirectoryName))
	}
	claimed.ID, claimed.CreationRevision = rand.Uint64()|1, stored.CreationRevision
	switch {
	case errors.Is(err, fs.ErrNotExist):
		if claimed.CreationRevision, err = s.metastore.ReadRevision(ctx); err != nil {
			return stored, err
		}
		return claimed.DiskIdentity, writeJSONFile(disk, path, claimed)
	case err != nil || stored.ID != 0 && len(journalNames) > 0:
		return stored, err
	}
	// The directory is from release 0.4.0 or earlier, or it has lost the journal file that each start
	// creates, and with it what its processes acknowledged. A server with a full or failing disk must start.
	if err := writeJSONFile(disk, path, claimed); err != nil {
		s.logger.Warn("the disk id is not stored until a later start", "error", err)
		if stored.ID == 0 {
			return stored, nil
		}
	}
	return claimed.DiskIdentity, nil
}

// readDiskIdentity fails unless the other fields of the identity at path equal those of expected.
func readDiskIdentity(disk vfs.FS, path string, expected identity) (stored logstore.DiskIdentity, err error) {
	file, err := disk.OpenReadOnlyFile(path)
	if err != nil {
		return stored, err
	}
	defer file.Close()
	var actual identity
	if err := json.NewDecoder(io.NewSectionReader(file, 0, math.MaxInt64)).Decode(&actual); err != nil {
		return stored, fmt.Errorf("parse %s: %w; delete the file if the directory does belong to server %q of this cluster",
			path, err, expected.ServerName)
	}
	expected.DiskIdentity = actual.DiskIdentity
	if actual != expected {
		return stored, fmt.Errorf("data directory %s holds format %d of server %q in cluster %d, expected format %d of server %q in cluster %d",
			filepath.Dir(path), actual.Version, actual.ServerName, actual.ClusterID, identityVersion, expected.ServerName, expected.ClusterID)
	}
	return actual.DiskIdentity, nil
}

// writeJSONFile replaces the file at path atomically and durably.
func writeJSONFile(disk vfs.FS, path string, content any) error {
	temporaryPath := path + ".tmp"
	file, err := disk.CreateFile(temporaryPath)
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(file).Encode(content), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := disk.RenameFile(temporaryPath, path); err != nil {
		return err
	}
	return disk.SyncDirectory(filepath.Dir(path))
}
