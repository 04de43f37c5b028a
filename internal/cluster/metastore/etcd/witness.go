package etcd

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const defaultExclusionLease = 20 * time.Second

// stoppedVoter is what a process knows about a log that it wrote itself.
type stoppedVoter struct {
	raftClusterID       uint64
	lastTerm, lastIndex uint64
	// blockExpiry is the uptime at which every lease that it supported has expired.
	blockExpiry time.Duration
	// exclusions holds the applied record, and then those in the rest of the log.
	exclusions     []*pb.Exclusion
	isProofDropped bool
	// memberIDs is keyed by name. It is empty if the log has an unapplied change of the members.
	memberIDs map[string]uint64
}

// renewExclusionLease records that a majority of the slots voted after startUptime.
// It gives up 5% for the drift between clocks.
func (m *Member) renewExclusionLease(startUptime time.Duration) {
	m.exclusionLeaseExpiry.Store(int64(startUptime + m.config.ExclusionLease*95/100))
}

func (m *Member) hasExclusionLease() bool {
	return int64(clock.GetUptime()) < m.exclusionLeaseExpiry.Load()
}

// getProof returns the exclusion that holds from the applied entry to the end of
// the log, if it still binds the other voters.
func (v *stoppedVoter) getProof(hasLease bool) *pb.ExclusionProof {
	applied := v.exclusions[0]
	isChanged := slices.ContainsFunc(v.exclusions, func(exclusion *pb.Exclusion) bool { return !excludesSlot(exclusion, int(applied.GetSlot())) })
	if v.isProofDropped || isChanged || !applied.IsPermanent && !hasLease {
		return nil
	}
	return &pb.ExclusionProof{RaftClusterId: v.raftClusterID, Slot: applied.GetSlot()}
}

func (v *stoppedVoter) dropProof() {
	if v != nil {
		v.isProofDropped = true
	}
}

// listBlockedSlots returns the slots for whose exclusion another voter may hold a proof.
func (v *stoppedVoter) listBlockedSlots(slotCount int) (slots []uint32) {
	for slot := range slotCount {
		isPermanent := func(exclusion *pb.Exclusion) bool { return exclusion.IsPermanent && excludesSlot(exclusion, slot) }
		if clock.GetUptime() < v.blockExpiry || slices.ContainsFunc(v.exclusions, isPermanent) {
			slots = append(slots, uint32(slot))
		}
	}
	return slots
}

// readStoppedVoter reads the member directory of voter, which has just stopped.
func (d disk) readStoppedVoter(voter *instance, exclusionLease time.Duration) (*stoppedVoter, error) {
	log, err := d.readLog(voter.directory)
	if err != nil {
		return nil, err
	}
	appliedValue, appliedIndex, err := d.readAppliedExclusion(voter.directory)
	if err != nil {
		return nil, err
	}
	if log.lastIndex < voter.server.AppliedIndex() || appliedIndex < log.snapshotIndex {
		return nil, fmt.Errorf("the log holds entries %d to %d, expected %d to %d",
			log.snapshotIndex, log.lastIndex, appliedIndex, voter.server.AppliedIndex())
	}
	stopped := &stoppedVoter{
		raftClusterID: uint64(voter.server.Cluster().ID()), lastTerm: log.lastTerm, lastIndex: log.lastIndex,
		blockExpiry: clock.GetUptime() + exclusionLease, memberIDs: map[string]uint64{},
	}
	isUnappliedChange := func(entry *raftpb.Entry) bool {
		return entry.GetIndex() > voter.server.AppliedIndex() && entry.GetType() != raftpb.EntryNormal
	}
	if !slices.ContainsFunc(log.entries, isUnappliedChange) {
		for _, member := range voter.server.Cluster().Members() {
			stopped.memberIDs[member.Name] = uint64(member.ID)
		}
	}
	laterValues := listExclusionPuts(selectWrites(log.entries, appliedIndex))
	// loadLog verifies the database only up to its checkpoint, so the log must confirm a later exclusion.
	unverifiedValues := listExclusionPuts(selectWrites(log.entries, voter.checkpointIndex.Load()))
	if appliedCount := len(unverifiedValues) - len(laterValues); appliedCount > 0 && !bytes.Equal(unverifiedValues[appliedCount-1], appliedValue) {
		stopped.isProofDropped, laterValues = true, unverifiedValues
	}
	for _, value := range append([][]byte{appliedValue}, laterValues...) {
		exclusion := &pb.Exclusion{}
		if err := metastore.DecodeValue(&metastore.Entry{Key: exclusionKey, Value: value, Revision: 1}, exclusion); err != nil {
			return nil, err
		}
		stopped.exclusions = append(stopped.exclusions, exclusion)
	}
	return stopped, nil
}

// readAppliedExclusion returns the value of exclusionKey in a closed database,
// and the index of the last entry that the database has applied.
func (d disk) readAppliedExclusion(directory string) (value []byte, appliedIndex uint64, err error) {
	database, err := openDatabase(datadir.ToBackendFileName(directory))
	if err != nil {
		return nil, 0, err
	}
	defer database.file.Close()
	value = metastore.EncodeValue(&pb.Exclusion{})
	var scan databaseScan
	err = database.visitEntries(func(bucket string, key, encoded []byte) error { // in the order of revisions
		if bucket != schema.Key.String() {
			return scan.applyInternalEntry(bucket, string(key), encoded)
		}
		if !bytes.Contains(encoded, []byte(exclusionKey)) {
			return nil
		}
		event, err := decodeChange(key, encoded)
		if event.Entry.GetKey() == exclusionKey {
			value = event.Entry.Value
		}
		return err
	})
	return value, scan.appliedIndex, err
}

// listExclusionPuts returns the values that entries may store at exclusionKey.
func listExclusionPuts(entries []*raftpb.Entry) (values [][]byte) {
	for _, request := range decodeRequests(entries) {
		for _, operation := range request.Txn.GetSuccess() {
			if put := operation.GetRequestPut(); string(put.GetKey()) == exclusionKey {
				values = append(values, put.Value)
			}
		}
	}
	return values
}
