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
	"slices"

	"github.com/kobalt-grid/regiondb/internal/base/vfs"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/filestore"
	"github.com/kobalt-grid/regiondb/internal/replication/logstore"
)

const (
	// identityFileName is beside log/, and moves with it. dataDiskFileName stays beside files/.
	identityFileName, dataDiskFileName = "identity.json", "data_disk.json"
	identityVersion                    = 1
)

// identity ties a directory to one server of one cluster. Without it, a
// server started on the wrong directory would collect its files as garbage.
type identity struct {
	Version    int    `json:"version"`
	ClusterID  uint64 `json:"cluster_id,string"`
	ServerName string `json:"server_name"`
	logstore.DiskIdentity
	// Directory is where the journal was last opened. The data disk's identity has none.
	Directory string `json:"directory,omitempty"`
}

// claimedDisks are the disks on which a process runs. The server's record holds both ids, so its
// registration notices a change of either, also if both directories are valid for this server.
type claimedDisks struct{ journal, data logstore.DiskIdentity }

// claimDirectories writes the identities into new directories, and checks them in used ones.
// It writes nothing unless both directories pass the checks.
func (s *Server) claimDirectories(ctx context.Context, clusterID uint64) (disks claimedDisks, err error) {
	unclaimed := identity{Version: identityVersion, ClusterID: clusterID, ServerName: s.config.Record.Name}
	isJournalSeparate, err := s.checkJournalLocation(unclaimed)
	if err != nil {
		return disks, err
	}
	journal, err := readIdentity(s.config.FS, filepath.Join(s.config.getJournalDirectory(), identityFileName), unclaimed)
	if err != nil {
		return disks, err
	}
	accepted, err := s.metastore.GetAcceptedDisks(ctx, unclaimed.ServerName)
	if err != nil {
		return disks, err
	}
	if disks.data, err = s.claimDataDisk(ctx, unclaimed, journal != nil || isJournalSeparate, accepted); err != nil {
		return disks, err
	}
	if s.isCopyBelowMount(journal, s.config.getJournalDirectory(), accepted.JournalDiskId, accepted.JournalMount) {
		journal = nil
	}
	if disks.journal, err = s.claimJournal(ctx, unclaimed, journal, isJournalSeparate); err != nil {
		return disks, err
	}
	if s.config.JournalDirectory != "" && !isJournalSeparate {
		unclaimed.Version = separateJournalVersion
		err = writeJSONFile(s.config.FS, filepath.Join(s.config.DataDirectory, identityFileName), unclaimed)
	}
	return disks, err
}

// isCopyBelowMount reports whether directory has the accepted id without the accepted mount. It may then be the original
// that was copied to the disk, which lacks every later write, so it gets a new id and counts as another disk.
func (s *Server) isCopyBelowMount(stored *identity, directory string, acceptedID uint64, acceptedMount *pb.DirectoryMount) bool {
	return stored != nil && stored.ID == acceptedID && s.findMount(directory).IsBelow(acceptedMount)
}

// claimDataDisk takes whether another identity of the two directories names this server.
func (s *Server) claimDataDisk(ctx context.Context, claimed identity, isIdentified bool, accepted *pb.DiskSet) (logstore.DiskIdentity, error) {
	disk, directory := s.config.FS, s.config.DataDirectory
	path := filepath.Join(directory, dataDiskFileName)
	claimed.ID = rand.Uint64() | 1
	switch stored, err := readIdentity(disk, path, claimed); {
	case err != nil:
		return logstore.DiskIdentity{}, err
	case s.isCopyBelowMount(stored, directory, accepted.DataDiskId, accepted.DataMount):
		return s.writeNewIdentity(ctx, path, claimed)
	case stored != nil:
		return stored.DiskIdentity, nil
	}
	names, err := disk.ListDirectory(directory)
	if err != nil {
		return logstore.DiskIdentity{}, err
	}
	fileNames, _ := disk.ListDirectory(filepath.Join(directory, filesDirectoryName))
	hasFiles := slices.ContainsFunc(fileNames, filestore.IsCopyName)
	if !isIdentified && (hasFiles || s.hasJournal(s.config.getJournalDirectory())) {
		if err := s.requireRegisteredName(ctx); err != nil {
			return logstore.DiskIdentity{}, err
		}
	}
	if !slices.Contains(names, identityFileName) && !hasFiles && len(logstore.SelectSentinels(names, logDirectoryName)) == 0 {
		return s.writeNewIdentity(ctx, path, claimed)
	}
	// The directory is from release 0.6.0 or earlier. A server with a full or failing disk must start.
	if err := writeJSONFile(disk, path, claimed); err != nil {
		s.logger.Warn("the id of the data disk is not stored until a later start", "error", err)
		claimed.ID = 0
	}
	return claimed.DiskIdentity, nil
}

// requireRegisteredName keeps a new server off used directories. It would delete their files, which no manifest lists for it.
func (s *Server) requireRegisteredName(ctx context.Context) error {
	servers, err := s.metastore.ListServers(ctx)
	if err != nil || slices.ContainsFunc(servers, func(server *pb.Server) bool { return server.Name == s.config.Record.Name }) {
		return err
	}
	return fmt.Errorf("the directories of --data-dir %s have data but no %s, and the cluster has no server %q: pass the --name that they last had, or use empty ones",
		s.config.DataDirectory, identityFileName, s.config.Record.Name)
}

// claimJournal takes the identity beside the journal, or nil, and whether a start has used the data directory with --journal-dir.
func (s *Server) claimJournal(ctx context.Context, claimed identity, stored *identity, isSeparate bool) (_ logstore.DiskIdentity, err error) {
	path := filepath.Join(s.config.getJournalDirectory(), identityFileName)
	claimed.ID = rand.Uint64() | 1
	if claimed.Directory, err = filepath.Abs(s.config.getJournalDirectory()); err != nil {
		return logstore.DiskIdentity{}, err
	}
	journalNames, err := s.config.FS.ListDirectory(s.config.getLogDirectory())
	switch {
	case stored == nil || errors.Is(err, fs.ErrNotExist):
		return s.writeNewIdentity(ctx, path, claimed)
	case err != nil:
		return logstore.DiskIdentity{}, err
	}
	// Otherwise the directory is from release 0.4.0 or earlier, or it has lost the journal file
	// that each start creates, and with it what its processes acknowledged.
	if claimed.CreationRevision = stored.CreationRevision; stored.ID != 0 && len(journalNames) > 0 {
		claimed.ID = stored.ID
	} else if stored.ID != 0 { // With its former revision, an emptied directory would count as an earlier one.
		if claimed.CreationRevision, err = s.metastore.ReadRevision(ctx); err != nil {
			return logstore.DiskIdentity{}, err
		}
	}
	if claimed == *stored {
		return claimed.DiskIdentity, nil
	}
	removeFormerSentinels, err := s.copySentinels(stored.Directory, isSeparate)
	if err != nil {
		return logstore.DiskIdentity{}, fmt.Errorf("copy the sentinels of the moved journal: %w", err)
	}
	if err := writeJSONFile(s.config.FS, path, claimed); err != nil { // A server with a full or failing disk must start.
		s.logger.Warn("the journal's identity is not stored until a later start", "error", err)
		if stored.ID == 0 {
			return stored.DiskIdentity, nil
		}
	} else {
		removeFormerSentinels()
	}
	return claimed.DiskIdentity, nil
}

func (s *Server) writeNewIdentity(ctx context.Context, path string, claimed identity) (_ logstore.DiskIdentity, err error) {
	if claimed.CreationRevision, err = s.metastore.ReadRevision(ctx); err == nil {
		err = writeJSONFile(s.config.FS, path, claimed)
	}
	return claimed.DiskIdentity, err
}

// readIdentity returns nil if path does not exist. It fails unless the version, the cluster and the server are those of expected.
func readIdentity(disk vfs.FS, path string, expected identity) (*identity, error) {
	file, err := disk.OpenReadOnlyFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	var actual identity
	if err := json.NewDecoder(io.NewSectionReader(file, 0, math.MaxInt64)).Decode(&actual); err != nil {
		return nil, fmt.Errorf("parse %s: %w; delete the file if the directory does belong to server %q of this cluster",
			path, err, expected.ServerName)
	}
	if expected.DiskIdentity, expected.Directory = actual.DiskIdentity, actual.Directory; actual != expected {
		err = fmt.Errorf("data directory %s holds format %d of server %q in cluster %d, expected format %d of server %q in cluster %d",
			filepath.Dir(path), actual.Version, actual.ServerName, actual.ClusterID, expected.Version, expected.ServerName, expected.ClusterID)
		if expected.ServerName = actual.ServerName; actual == expected {
			err = fmt.Errorf("%w; if only the host's name has changed, pass --name %s", err, actual.ServerName)
		}
		return nil, err
	}
	return &actual, nil
}
