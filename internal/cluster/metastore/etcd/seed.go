package etcd

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"

	"github.com/coreos/go-semver/semver"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// maxUncommittedBytes bounds the memory of the copy of a database.
const maxUncommittedBytes = 16 << 20

// errDamagedDatabase marks a database that is missing, unreadable or altered.
var errDamagedDatabase = errors.New("metastore database is damaged")

// createSeed writes the member directory of a new Raft group whose only member
// is self. The group starts at term with the state of source, including its
// entries that are not known to be committed. It begins with a snapshot, so
// that learners receive the database.
func (d disk) createSeed(source verifiedLog, self *pb.RaftMember, term uint64, kind seedKind) (string, error) {
	admission := &pb.Admission{RaftClusterId: drawID(), MemberId: self.Id, Members: []*pb.RaftMember{self}}
	checkpoint, index := &pb.MetastoreCheckpoint{Revision: 1, AppliedIndex: 1}, uint64(1)
	if source.lastIndex != 0 {
		checkpoint, index = source.checkpoint, source.checkpoint.AppliedIndex
	}
	if kind != seedComplete {
		index = source.lastIndex
	}
	snapshotTerm := max(1, source.getTerm(index))
	return d.createMember(func(directory string) error {
		err := d.createDatabase(directory, admission.Members, index, snapshotTerm, func(database backend.Backend) error {
			if err := d.copyEntries(source, database); err != nil || kind == seedComplete {
				return err
			}
			database.ForceCommit()
			return d.applyForcedStart(database, source, kind)
		})
		if err == nil && kind != seedComplete {
			checkpoint, err = computeCheckpoint(datadir.ToBackendFileName(directory))
		}
		if err == nil {
			err = d.writeCheckpoint(directory, checkpoint)
		}
		if err != nil {
			return err
		}
		entries := selectWrites(source.entries, index)
		snapshot := &walpb.Snapshot{Index: &index, Term: &snapshotTerm, ConfState: &raftpb.ConfState{Voters: []uint64{self.Id}}}
		state := &raftpb.HardState{Term: &term, Commit: new(index + uint64(len(entries)))}
		return d.writeLog(directory, admission, func(log *wal.WAL) error {
			return errors.Join(log.SaveSnapshot(snapshot), log.Save(state, entries))
		})
	})
}

// createLearner writes the member directory of an admitted, empty learner.
// Given none, etcd would query every member and wait seconds for a silent one.
func (d disk) createLearner(admission *pb.Admission) (string, error) {
	return d.createMember(func(directory string) error {
		err := d.createDatabase(directory, admission.Members, 0, 0, func(backend.Backend) error { return nil })
		if err = errors.Join(err, d.writeCheckpoint(directory, &pb.MetastoreCheckpoint{})); err != nil {
			return err
		}
		return d.writeLog(directory, admission, (*wal.WAL).Sync)
	})
}

func drawID() uint64 {
	return rand.Uint64()>>1 | 1
}

func computeCheckpoint(databasePath string) (*pb.MetastoreCheckpoint, error) {
	scan, err := scanClosedDatabase(databasePath, latestRevision)
	if err != nil {
		return nil, err
	}
	return scan.getCheckpoint(), nil
}

// copyEntries adds to database the entries that exist at the checkpoint of source. It
// copies nothing else, because the checksum covers nothing else.
func (d disk) copyEntries(source verifiedLog, database backend.Backend) error {
	if source.lastIndex == 0 {
		return nil
	}
	file, err := openDatabase(source.databasePath)
	if err != nil {
		return err
	}
	defer file.file.Close()
	checkpoint, tx := source.checkpoint, database.BatchTx()
	setCompactedRevision(database, checkpoint.Revision)
	for _, memberID := range checkpoint.AlarmMemberIds {
		schema.NewAlarmBackend(d.zapLogger, database).MustPutAlarm(&etcdserverpb.AlarmMember{MemberID: memberID, Alarm: etcdserverpb.AlarmType_NOSPACE})
	}
	pendingBytes, copied := 0, keySpace{revision: checkpoint.Revision}
	err = file.visitEntries(func(bucket string, key, value []byte) error {
		if bucket != schema.Key.String() {
			return nil
		}
		event, err := decodeChange(key, value)
		if err != nil {
			return err
		}
		hash := hashChange(event)
		if hash != source.hashByKey[event.Entry.Key] {
			return nil
		}
		copied.checksum += hash
		tx.LockOutsideApply()
		tx.UnsafeSeqPut(schema.Key, key, value)
		tx.Unlock()
		if pendingBytes += len(value); pendingBytes > maxUncommittedBytes {
			database.ForceCommit()
			pendingBytes = 0
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("%w: %s: %w", errDamagedDatabase, source.databasePath, err)
	}
	return copied.requireChecksum(checkpoint.Revision, checkpoint.Checksum) // The file may have changed since its verification.
}

// setCompactedRevision also raises the current revision to revision, when etcd next opens database.
func setCompactedRevision(database backend.Backend, revision int64) {
	mvcc.SetScheduledCompact(database.BatchTx(), revision)
	mvcc.SetFinishedCompact(database.BatchTx(), revision)
	database.ForceCommit()
}

// createDatabase writes a database that has applied the log up to index, and whose entries come from fill.
func (d disk) createDatabase(directory string, members []*pb.RaftMember, index, term uint64, fill func(backend.Backend) error) (err error) {
	defer convertPanic(&err)
	database := backend.NewDefaultBackend(d.zapLogger, datadir.ToBackendFileName(directory))
	ownVersion, tx := semver.New(getEtcdVersion()), database.BatchTx()
	tx.LockOutsideApply()
	for _, bucket := range schema.AllBuckets {
		tx.UnsafeCreateBucket(bucket)
	}
	schema.UnsafeUpdateConsistentIndex(tx, index, term)
	schema.UnsafeSetStorageVersion(tx, ownVersion)
	tx.Unlock()
	stored := schema.NewMembershipBackend(d.zapLogger, database)
	stored.MustSaveClusterVersionToBackend(ownVersion)
	for _, member := range members {
		stored.MustSaveMemberToBackend(convertMember(member))
	}
	database.ForceCommit()
	return errors.Join(fill(database), database.Close())
}

func convertMember(member *pb.RaftMember) *membership.Member {
	return &membership.Member{
		ID:             types.ID(member.Id),
		RaftAttributes: membership.RaftAttributes{PeerURLs: []string{member.Url}, IsLearner: member.IsLearner},
		Attributes:     membership.Attributes{Name: member.Name},
	}
}

// selectWrites returns the entries above afterIndex. Those that concern the old
// group's membership or history, not the keys, are emptied.
func selectWrites(entries []*raftpb.Entry, afterIndex uint64) []*raftpb.Entry {
	var selected []*raftpb.Entry
	for _, entry := range entries {
		if entry.GetIndex() <= afterIndex {
			continue
		}
		var request etcdserverpb.InternalRaftRequest
		if entry.GetType() != raftpb.EntryNormal || proto.Unmarshal(entry.Data, &request) != nil ||
			request.Txn == nil && request.Alarm == nil {
			entry = &raftpb.Entry{Term: entry.Term, Index: entry.Index, Type: raftpb.EntryNormal.Enum()}
		}
		selected = append(selected, entry)
	}
	return selected
}

func (d disk) writeLog(directory string, admission *pb.Admission, fill func(*wal.WAL) error) error {
	metadata, err := proto.Marshal(&etcdserverpb.Metadata{NodeID: &admission.MemberId, ClusterID: &admission.RaftClusterId})
	if err != nil {
		return err
	}
	// A child process would share the file's lock until its exec, and etcd exits if the log is locked.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	log, err := wal.Create(d.zapLogger, datadir.ToWALDir(directory), metadata)
	if err != nil {
		return err
	}
	return errors.Join(fill(log), log.Close())
}
