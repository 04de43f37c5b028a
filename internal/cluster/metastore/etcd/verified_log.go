package etcd

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/snap"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// verifiedLog is a log whose database matches checkpoint, and whose entries continue it. The
// database's later revisions have no checksum, so a seed computes them again from the entries.
// The zero value is an empty log.
type verifiedLog struct {
	raftLog
	databasePath string
	checkpoint   *pb.MetastoreCheckpoint
	identity     metastore.Identity
	// hashByKey is that of the database at checkpoint.
	hashByKey map[string]uint64
}

// openDatabase opens a database that etcd has closed.
func openDatabase(path string) (boltFile, error) {
	file, err := os.Open(path)
	if err != nil {
		return boltFile{}, fmt.Errorf("%w: %w", errDamagedDatabase, err)
	}
	meta, err := readBoltMeta(file)
	if err != nil {
		return boltFile{}, errors.Join(fmt.Errorf("%w: %s: %w", errDamagedDatabase, path, err), file.Close())
	}
	return boltFile{file, meta}, nil
}

func scanClosedDatabase(path string, maxRevision int64) (*databaseScan, error) {
	database, err := openDatabase(path)
	if err != nil {
		return nil, err
	}
	defer database.file.Close()
	return scanDatabase(database, maxRevision)
}

// verifyLog fails with errDamagedDatabase unless a group can start from log, and with
// another error if the directory belongs to another coordinator.
func (d disk) verifyLog(log raftLog) (verifiedLog, error) {
	if log.lastIndex == 0 {
		return verifiedLog{}, nil
	}
	checkpoint, err := readCheckpoint(log.directory)
	if err != nil {
		return verifiedLog{}, err
	}
	if checkpoint == nil {
		return d.verifyStructure(log)
	}
	if checkpoint.CoordinatorName != d.coordinatorName {
		return verifiedLog{}, fmt.Errorf("%s belongs to coordinator %q, not %q; correct --name or --data-dir", d.directory, checkpoint.CoordinatorName, d.coordinatorName)
	}
	if checkpoint.AppliedIndex < log.snapshotIndex {
		extended, err := d.readLogFrom(log.directory, checkpoint.AppliedIndex)
		if err != nil || extended.lastIndex != log.lastIndex || extended.getTerm(log.snapshotIndex) != log.snapshotTerm {
			return verifiedLog{}, staleCheckpointError{log, "a received snapshot"}
		}
		log.snapshotIndex, log.snapshotTerm, log.entries = extended.snapshotIndex, extended.snapshotTerm, extended.entries
	}
	path := datadir.ToBackendFileName(log.directory)
	scan, err := scanClosedDatabase(path, checkpoint.Revision)
	if err != nil {
		return verifiedLog{}, err
	}
	if appliedIndex := max(scan.appliedIndex, checkpoint.AppliedIndex); appliedIndex > log.lastIndex {
		return verifiedLog{}, fmt.Errorf("%w: the log of %s ends at index %d, expected at least %d", errDamagedDatabase, log.directory, log.lastIndex, appliedIndex)
	}
	if err := scan.requireChecksum(checkpoint.Revision, checkpoint.Checksum); err != nil {
		isCompaction := func(request *etcdserverpb.InternalRaftRequest) bool {
			return request.Compaction.GetRevision() > checkpoint.Revision
		}
		if scan.compactedRevision > checkpoint.Revision && slices.ContainsFunc(decodeRequests(log.entries), isCompaction) {
			return verifiedLog{}, staleCheckpointError{log, "a compaction"}
		}
		return verifiedLog{}, fmt.Errorf("%s: %w", log.directory, err)
	}
	return verifiedLog{log, path, checkpoint, scan.identity, scan.hashByKey}, nil
}

// staleCheckpointError describes a member that stopped between cause and its next checkpoint.
// Its values may be intact, but nothing proves that, and a seed's values replace all other copies.
type staleCheckpointError struct {
	log   raftLog
	cause string
}

func (e staleCheckpointError) Error() string {
	return fmt.Sprintf("%v, or cannot be verified: the checkpoint of %s precedes %s", errDamagedDatabase, e.log.directory, e.cause)
}

func (staleCheckpointError) Unwrap() error { return errDamagedDatabase }

// findLastWrite returns the position of the last write in the log, or else of its snapshot. A barrier
// and an exclusion are none: they concern only the Raft group, which a seed replaces.
func (l raftLog) findLastWrite() (term, index uint64) {
	isWrite := func(operation *etcdserverpb.RequestOp) bool {
		key := cmp.Or(string(operation.GetRequestPut().GetKey()), string(operation.GetRequestDeleteRange().GetKey()))
		return key != "" && key != barrierKey && key != exclusionKey
	}
	for _, entry := range slices.Backward(l.entries) {
		if requests := decodeRequests([]*raftpb.Entry{entry}); len(requests) > 0 && slices.ContainsFunc(requests[0].Txn.GetSuccess(), isWrite) {
			return entry.GetTerm(), entry.GetIndex()
		}
	}
	return l.snapshotTerm, l.snapshotIndex
}

// verifyStructure is verifyLog for a database without a checkpoint, whose values it has to trust.
func (d disk) verifyStructure(log raftLog) (verifiedLog, error) {
	// A received snapshot has a file of its own until etcd has applied it.
	path, err := snap.New(d.zapLogger, datadir.ToSnapDir(log.directory)).DBFilePath(log.snapshotIndex)
	if err != nil {
		path = datadir.ToBackendFileName(log.directory)
	}
	scan, err := scanClosedDatabase(path, latestRevision)
	if err != nil {
		return verifiedLog{}, err
	}
	if scan.appliedIndex < log.snapshotIndex || scan.appliedIndex > log.lastIndex {
		return verifiedLog{}, fmt.Errorf("%w: %s has consistentIndex=%d, expected %d to %d",
			errDamagedDatabase, log.directory, scan.appliedIndex, log.snapshotIndex, log.lastIndex)
	}
	return verifiedLog{log, path, scan.getCheckpoint(), scan.identity, scan.hashByKey}, nil
}

// getClusterID returns nil if only an entry that may not be committed stores the id.
func (l verifiedLog) getClusterID() *uint64 {
	identity := l.identity
	for _, request := range decodeRequests(selectWrites(l.entries, l.checkpoint.GetAppliedIndex())) {
		for _, operation := range request.Txn.GetSuccess() {
			put := operation.GetRequestPut()
			if identity.ApplyPut(string(put.GetKey()), put.GetValue()) == nil && l.identity.ClusterID == 0 && identity.ClusterID != 0 {
				return nil
			}
		}
	}
	return &l.identity.ClusterID
}

// decodeRequests omits the entries that hold no request.
func decodeRequests(entries []*raftpb.Entry) (requests []*etcdserverpb.InternalRaftRequest) {
	for _, entry := range entries {
		request := &etcdserverpb.InternalRaftRequest{}
		if entry.GetType() == raftpb.EntryNormal && proto.Unmarshal(entry.Data, request) == nil {
			requests = append(requests, request)
		}
	}
	return requests
}
