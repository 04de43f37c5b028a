package etcd

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"github.com/kobalt-grid/regiondb/internal/base/vfs"
)

// The names carry the layout's version; docs/formats/metastore.md describes it.
const (
	memberPrefix  = "v1-member-"
	servedMarker  = "v1-served"
	temporaryName = "v1-temporary"
)

// disk is a coordinator's metastore directory. Each run of etcd gets a new
// numbered member directory, and the earlier ones stay until it has caught up.
type disk struct {
	vfs.OS
	directory string
	logger    *slog.Logger
	zapLogger *zap.Logger
}

// raftLog is the content of one member directory's write-ahead log. The zero
// value is an empty log.
type raftLog struct {
	directory           string
	snapshotIndex       uint64
	entries             []*raftpb.Entry // after snapshotIndex
	lastTerm, lastIndex uint64
	currentTerm         uint64
}

// listMembers returns the member directories, oldest first.
func (d disk) listMembers() ([]string, error) {
	entries, err := os.ReadDir(d.directory)
	var directories []string
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), memberPrefix) {
			directories = append(directories, filepath.Join(d.directory, entry.Name()))
		}
	}
	return directories, err
}

// readBestLog returns the most up-to-date readable log.
func (d disk) readBestLog() (best raftLog, err error) {
	directories, err := d.listMembers()
	for _, directory := range directories {
		log, err := d.readLog(directory)
		if err != nil {
			d.logger.Warn("ignoring an unreadable metastore log", "directory", directory, "error", err)
		} else if cmp.Or(cmp.Compare(log.lastTerm, best.lastTerm), cmp.Compare(log.lastIndex, best.lastIndex)) >= 0 {
			best = log
		}
	}
	return best, err
}

func (d disk) readLog(directory string) (log raftLog, err error) {
	defer convertPanic(&err)
	snapshots, err := wal.ValidSnapshotEntries(d.zapLogger, datadir.ToWALDir(directory))
	if err != nil {
		return log, err
	}
	snapshot := &walpb.Snapshot{}
	if len(snapshots) > 0 {
		snapshot = snapshots[len(snapshots)-1]
	}
	reader, err := wal.OpenForRead(d.zapLogger, datadir.ToWALDir(directory), snapshot)
	if err != nil {
		return log, err
	}
	defer reader.Close()
	_, state, entries, err := reader.ReadAll()
	log = raftLog{directory, snapshot.GetIndex(), entries, snapshot.GetTerm(), snapshot.GetIndex(), state.GetTerm()}
	if len(entries) > 0 {
		log.lastTerm, log.lastIndex = entries[len(entries)-1].GetTerm(), entries[len(entries)-1].GetIndex()
	}
	return log, err
}

// convertPanic turns a panic into *err. etcd panics on a damaged file.
func convertPanic(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("etcd storage panicked: %v", cause)
	}
}

// createMember fills a temporary directory and then gives it the next number.
func (d disk) createMember(fill func(directory string) error) (string, error) {
	directories, err := d.listMembers()
	if err != nil {
		return "", err
	}
	var number uint64
	if len(directories) > 0 {
		name := filepath.Base(directories[len(directories)-1])
		if number, err = strconv.ParseUint(strings.TrimPrefix(name, memberPrefix), 16, 64); err != nil {
			return "", fmt.Errorf("member directory %q: %w", name, err)
		}
	}
	temporary := filepath.Join(d.directory, temporaryName)
	directory := filepath.Join(d.directory, fmt.Sprintf("%s%016x", memberPrefix, number+1))
	if err := errors.Join(os.RemoveAll(temporary), os.MkdirAll(datadir.ToSnapDir(temporary), fileutil.PrivateDirMode)); err != nil {
		return "", err
	}
	if err := fill(temporary); err != nil {
		return "", err
	}
	if err := errors.Join(d.SyncDirectory(datadir.ToSnapDir(temporary)), d.SyncDirectory(temporary)); err != nil {
		return "", err
	}
	if err := os.Rename(temporary, directory); err != nil {
		return "", err
	}
	return directory, errors.Join(d.SyncDirectory(d.directory), d.SyncDirectory(filepath.Dir(d.directory)))
}

// removeMembersExcept removes every member directory that keep does not name.
func (d disk) removeMembersExcept(keep string) error {
	directories, err := d.listMembers()
	for _, directory := range directories {
		if directory != keep {
			// The rename keeps a crash from leaving a log without its last files.
			temporary := filepath.Join(d.directory, temporaryName)
			err = errors.Join(err, os.RemoveAll(temporary), os.Rename(directory, temporary), d.SyncDirectory(d.directory), os.RemoveAll(temporary))
		}
	}
	return err
}

func (d disk) hasServed() bool {
	_, err := os.Stat(filepath.Join(d.directory, servedMarker))
	return !errors.Is(err, fs.ErrNotExist)
}

func (d disk) markServed() error {
	return errors.Join(os.WriteFile(filepath.Join(d.directory, servedMarker), nil, fileutil.PrivateFileMode), d.SyncDirectory(d.directory))
}
