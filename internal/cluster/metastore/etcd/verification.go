package etcd

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// checkpointInterval bounds the part of the log that a seed applies again.
	checkpointInterval = time.Second
	// maxCheckpointInterval is below historyRetention, since a compaction must not pass the checkpoint.
	maxCheckpointInterval = historyRetention / 3
	// A checkpoint or a disk probe is followed by a pause of syncPauseFactor times its duration, which leaves a slow disk to the log.
	syncPauseFactor = 4
	// scrubInterval is below historyRetention, so a scrub sees an entry even if it is replaced.
	scrubInterval = historyRetention / 2
	// scrubValidityFactor times a scrub's duration is how long it answers requests for another.
	scrubValidityFactor = 20
)

// unverifiedDatabaseText describes an instance while awaitsChecksum is set.
const unverifiedDatabaseText = "its received metastore database is not verified: no coordinator that answers has the checksum"

var (
	errDatabaseReplaced = errors.New("a snapshot has replaced the database")
	errForeignDatabase  = errors.New("the leader has the metastore of another cluster")
)

// stopIfDamaged returns err. The member then passes the gate again, which verifies its directory.
func (i *instance) stopIfDamaged(err error) error {
	if errors.Is(err, errDamagedDatabase) || errors.Is(err, errForeignDatabase) {
		i.damage.CompareAndSwap(nil, &err)
		i.cancel()
	}
	return err
}

// getDamage returns the error for which stopIfDamaged has stopped the instance, or nil.
func (i *instance) getDamage() error {
	if damage := i.damage.Load(); damage != nil {
		return *damage
	}
	return nil
}

// trackChecksums keeps i.checksums current until the instance stops. checkpoint describes
// its database at the start, and has no revision if the leader has yet to send one.
func (m *Member) trackChecksums(i *instance, checkpoint *pb.MetastoreCheckpoint) {
	for ; i.ctx.Err() == nil; clock.Sleep(i.ctx, minPollInterval) {
		if checkpoint.Revision == 0 && i.server.AppliedIndex() == 0 {
			continue
		}
		database, maxRevision := i.server.Backend(), int64(latestRevision)
		if checkpoint.Revision != 0 {
			maxRevision = checkpoint.Revision
		}
		scan, err := i.scanOpenDatabase(database, maxRevision)
		switch {
		case err == nil && checkpoint.Revision != 0:
			err = scan.requireChecksum(checkpoint.Revision, checkpoint.Checksum)
		case err == nil:
			err = m.compareWithPeers(i, &scan.keySpace)
		}
		if clusterID := m.GetClusterID(); err == nil && clusterID != 0 && scan.identity.ClusterID != clusterID {
			err = fmt.Errorf("%s belongs to cluster %d, not to cluster %d; correct --data-dir or --members: %w",
				m.disk.directory, clusterID, scan.identity.ClusterID, errForeignDatabase)
		}
		if errors.Is(err, errDamagedDatabase) && checkpoint.Revision == 0 {
			err = errors.Join(err, i.discardCheckpoint(err))
		}
		if err == nil {
			checkpoint = &pb.MetastoreCheckpoint{}
			err = m.followChanges(i, database, scan.keySpace)
		}
		m.config.Logger.Debug("the metastore's checksums are not tracked", "error", i.stopIfDamaged(err))
	}
}

// followChanges starts the tracker from scanned, and returns when it needs another scan.
func (m *Member) followChanges(i *instance, database backend.Backend, scanned keySpace) error {
	m.clusterID.Store(scanned.identity.ClusterID)
	i.checksums.resetHistory(database, scanned)
	syncutil.SendSignal(i.checkpointRequests)
	return i.watchEvents(i.ctx, scanned.revision, func(events []metastore.Event) error {
		if i.server.Backend() != database {
			return errDatabaseReplaced
		}
		err := i.checksums.applyEvents(events, i.server.KV().FirstRev())
		if _, identity := i.checksums.getState(); m.clusterID.Swap(identity.ClusterID) != identity.ClusterID {
			syncutil.SendSignal(i.checkpointRequests)
		}
		return err
	})
}

// compareWithPeers verifies a received database, also that of a leader: its sender may have had damage.
func (m *Member) compareWithPeers(i *instance, received *keySpace) error {
	isMatch := func(report *pb.GateReport) bool {
		return i.isSameGroup(report) && report.Checksum != nil && *report.Checksum == received.checksum
	}
	request := m.newRequest()
	request.ChecksumRevision = received.revision
	answers := m.pollSlotsWith(i.ctx, request, isMatch)
	isVerified := answers.countSlots(isMatch) > 0
	if i.awaitsChecksum.Store(!isVerified); isVerified {
		return nil
	}
	for _, answer := range answers {
		if i.isSameGroup(answer.report) && answer.report.Checksum != nil {
			return fmt.Errorf("the received database differs from that of %s: %w", answer.coordinator.Name,
				received.requireChecksum(received.revision, *answer.report.Checksum))
		}
	}
	return fmt.Errorf("no coordinator has the checksum of revision %d", received.revision)
}

// commitDatabase commits etcd's pending batch, and requires i.calls. The store excludes the
// installation of a snapshot meanwhile, after which a backend's own ForceCommit and Snapshot panic.
func (i *instance) commitDatabase() {
	i.server.KV().Commit()
}

// scanOpenDatabase reads the pages that etcd would send to a learner.
func (i *instance) scanOpenDatabase(database backend.Backend, maxRevision int64) (*databaseScan, error) {
	i.calls.RLock()
	defer i.calls.RUnlock()
	if i.ctx.Err() != nil || database == nil {
		return nil, errDatabaseReplaced
	}
	i.commitDatabase()
	scan, err := scanLastCommit(database, datadir.ToBackendFileName(i.directory), maxRevision)
	// Backend waits for a defragmentation, which waits for the scan's transaction.
	if i.server.Backend() != database {
		return nil, errDatabaseReplaced
	}
	return scan, err
}

// scanLastCommit uses only the methods of database that are safe after its Close.
// The result is invalid if path has become the file of another database.
func scanLastCommit(database backend.Backend, path string, maxRevision int64) (*databaseScan, error) {
	// The lock excludes commits, so the transaction, the file and its meta page match.
	batch := database.BatchTx()
	batch.LockOutsideApply()
	unlockBatch := sync.OnceFunc(batch.Unlock)
	defer unlockBatch()
	// The open transaction keeps its pages from being reused, and delays a defragmentation.
	transaction := database.ConcurrentReadTx()
	defer transaction.RUnlock()
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", errDamagedDatabase, err)
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	meta, err := readBoltMeta(file)
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", errDamagedDatabase, path, err)
	}
	unlockBatch()
	return scanDatabase(boltFile{file, meta}, maxRevision)
}

// runScrubber verifies the database periodically, and for waitForScrub.
func (i *instance) runScrubber() {
	for clock.WaitForSignal(i.ctx, i.scrubRequests, scrubInterval) {
		duration, err := i.scrubDatabase()
		if errors.Is(err, errDamagedDatabase) && clock.Sleep(i.ctx, maxPollInterval) {
			duration, err = i.scrubDatabase() // etcd loads the members shortly after it has installed a snapshot.
		}
		if i.stopIfDamaged(err) == nil {
			i.scrubExpiry.Store(int64(clock.GetUptime() + scrubValidityFactor*duration))
			i.scrubbed.NotifyAll()
		} else if clock.Sleep(i.ctx, maxPollInterval) {
			syncutil.SendSignal(i.scrubRequests)
		}
	}
}

// scrubDatabase compares the database file with the state in memory. It returns the duration of the scan.
func (i *instance) scrubDatabase() (time.Duration, error) {
	database, _ := i.checksums.getState()
	members, minRevision := describeMembers(i.server.Cluster().Members()), i.server.KV().Rev()
	scan, err := i.scanOpenDatabase(database, latestRevision)
	if err != nil {
		return 0, err
	}
	if maxRevision, compactedRevision := i.server.KV().Rev(), max(0, i.server.KV().FirstRev()); scan.revision < minRevision || scan.revision > maxRevision || scan.compactedRevision > compactedRevision {
		return 0, fmt.Errorf("%w: it has revision %d and is compacted at %d, expected %d to %d and %d",
			errDamagedDatabase, scan.revision, scan.compactedRevision, minRevision, maxRevision, compactedRevision)
	}
	storedMembers := make([]*membership.Member, len(scan.members))
	for index, encoded := range scan.members {
		storedMembers[index] = &membership.Member{}
		if err := json.Unmarshal(encoded, storedMembers[index]); err != nil {
			return 0, fmt.Errorf("%w: decode a Raft member: %w", errDamagedDatabase, err)
		}
	}
	if stored := describeMembers(storedMembers); !slices.Equal(stored, members) && slices.Equal(members, describeMembers(i.server.Cluster().Members())) {
		return 0, fmt.Errorf("%w: it has the Raft members %q, expected %q", errDamagedDatabase, stored, members)
	}
	ctx, cancel := context.WithTimeout(i.ctx, callTimeout)
	defer cancel()
	checksum, err := i.checksums.getChecksum(ctx, scan.revision)
	if err != nil {
		return 0, err
	}
	return scan.duration, scan.requireChecksum(scan.revision, checksum)
}

func describeMembers(members []*membership.Member) (descriptions []string) {
	for _, member := range members {
		descriptions = append(descriptions, fmt.Sprint(member.ID, " ", member.Name, member.PeerURLs, member.IsLearner))
	}
	slices.Sort(descriptions)
	return descriptions
}

// waitForScrub returns nil once a recent scrub has found the database intact.
func (i *instance) waitForScrub(ctx context.Context) error {
	ctx, cancel := syncutil.LinkContexts(ctx, i.ctx)
	defer cancel()
	startUptime := int64(clock.GetUptime())
	isScrubbed := func() bool { return i.scrubExpiry.Load() >= startUptime }
	if !isScrubbed() {
		syncutil.SendSignal(i.scrubRequests)
	}
	if err := i.scrubbed.WaitUntil(ctx, isScrubbed); err != nil {
		return rpc.Errorf(rpc.CodeUnavailable, "the metastore's database is not verified: %w", cmp.Or(i.getDamage(), err))
	}
	return nil
}

// VerifyDatabase returns nil once a recent scan of the member's whole database has found no damage.
func (m *Member) VerifyDatabase(ctx context.Context) error {
	serving, err := m.getServing()
	if err != nil {
		return err
	}
	return serving.waitForScrub(ctx)
}

// runCheckpointer keeps the directory's checkpoint close to the applied revision.
func (i *instance) runCheckpointer() {
	for interval := checkpointInterval; clock.WaitForSignal(i.ctx, i.checkpointRequests, interval); {
		startTime := time.Now()
		if err := i.updateCheckpoint(i.ctx); err != nil && i.ctx.Err() == nil {
			i.disk.logger.Debug("the metastore's checkpoint was not written", "error", err)
		}
		interval = min(max(checkpointInterval, syncPauseFactor*time.Since(startTime)), maxCheckpointInterval)
	}
}

// updateCheckpoint stores the checksum of a revision that is not older than the call.
func (i *instance) updateCheckpoint(ctx context.Context) error {
	i.checkpointMutex.Lock()
	defer i.checkpointMutex.Unlock()
	var checkpoint *pb.MetastoreCheckpoint
	err := i.callLocal(ctx, callTimeout, func(ctx context.Context) (err error) {
		database, _ := i.checksums.getState()
		if checkpoint, err = i.sampleAppliedState(ctx); err != nil || checkpoint.AppliedIndex == i.checkpointIndex.Load() {
			return err
		}
		if checkpoint.Checksum, err = i.checksums.getChecksum(ctx, checkpoint.Revision); err != nil {
			return err
		}
		if database != i.server.Backend() {
			return errDatabaseReplaced
		}
		i.commitDatabase()
		return nil
	})
	if err != nil || checkpoint.AppliedIndex == i.checkpointIndex.Load() {
		return err
	}
	if err := i.disk.writeCheckpointInto(i.root, checkpoint); err != nil {
		return err
	}
	i.checkpointIndex.Store(checkpoint.AppliedIndex)
	return nil
}

// sampleAppliedState waits for an instant at which etcd applies no entry. The result has no checksum.
func (i *instance) sampleAppliedState(ctx context.Context) (*pb.MetastoreCheckpoint, error) {
	for {
		checkpoint := &pb.MetastoreCheckpoint{AppliedIndex: i.server.AppliedIndex()}
		checkpoint.Revision = i.server.KV().Rev()
		for _, alarm := range i.server.Alarms() {
			checkpoint.AlarmMemberIds = append(checkpoint.AlarmMemberIds, alarm.MemberID)
		}
		if checkpoint.AppliedIndex != 0 && checkpoint.AppliedIndex == i.server.CommittedIndex() {
			return checkpoint, nil
		}
		if !clock.Sleep(ctx, time.Millisecond) {
			return nil, ctx.Err()
		}
	}
}

// discardCheckpoint marks the directory as unverified, and stops the instance with damage.
func (i *instance) discardCheckpoint(damage error) error {
	_ = i.stopIfDamaged(damage)
	i.checkpointMutex.Lock()
	defer i.checkpointMutex.Unlock()
	return i.disk.writeCheckpointInto(i.root, &pb.MetastoreCheckpoint{})
}
