package etcd

import (
	"context"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// A member that joins a group deletes its own database. This file keeps it from joining one that lacks writes
// that the member has served. See journal/bug-L3041-older-group-overwrites-current-disks.md.

const (
	positionName     = "v1-position"
	positionInterval = time.Second
)

// servedPosition is the content of the file positionName.
type servedPosition struct {
	ClusterID uint64
	metastore.Position
}

func (p servedPosition) encodeRecord() []byte {
	content, _ := binary.Append(nil, binary.LittleEndian, p) // Its size is fixed.
	return binary.LittleEndian.AppendUint64(content, xxhash.Sum64(content))
}

// decodePosition returns the zero value unless record is intact.
func decodePosition(record []byte) (position servedPosition) {
	if _, err := binary.Decode(record, binary.LittleEndian, &position); err != nil || string(position.encodeRecord()) != string(record) {
		return servedPosition{}
	}
	return position
}

// readServedPosition returns the latest position that log has and that a serving group has acknowledged, or the zero value.
// The log's own end would not do: a group that never served may have written it.
func (d disk) readServedPosition(log verifiedLog) metastore.Position {
	record, _ := os.ReadFile(filepath.Join(d.directory, positionName)) // Earlier releases store none.
	stored := decodePosition(record)
	if stored.ClusterID == 0 || stored.ClusterID != log.identity.ClusterID {
		return metastore.Position{}
	}
	stored.Revision = min(stored.Revision, log.checkpoint.GetRevision())
	return stored.Position
}

// storePositions runs while voter does. It keeps the file open, so a disk that is mounted meanwhile keeps its own.
// It does not sync, which would delay the commits of a slow disk: an earlier position only protects fewer writes.
func (m *Member) storePositions(ctx context.Context, voter *instance) {
	file, err := os.OpenFile(filepath.Join(m.disk.directory, positionName), os.O_WRONLY|os.O_CREATE, fileutil.PrivateFileMode)
	if err != nil {
		m.config.Logger.Warn("the position of the metastore is not stored", "error", err)
		return
	}
	defer file.Close()
	for isActive := true; isActive; isActive = clock.WaitForTick(ctx, positionInterval) {
		guard := metastore.NewHistoryGuard(m, metastore.Position{})
		if _, err := guard.Txn(ctx, &metastore.Txn{}); err == nil {
			_, identity := voter.checksums.getState()
			_, _ = file.WriteAt(servedPosition{identity.ClusterID, guard.GetPosition()}.encodeRecord(), 0) // The disk's probe reports a failure.
		}
	}
}

// checkServedPosition fails with rpc.CodePermissionDenied, which ends the caller, if the history of leader lacks its position.
func checkServedPosition(ctx context.Context, leader *instance, request *pb.GateRequest) error {
	if request.ServedRevision == 0 {
		return nil
	}
	guard := metastore.NewHistoryGuard(leader, metastore.Position{EpochID: request.ServedEpochId, Revision: request.ServedRevision})
	_, err := guard.Txn(ctx, &metastore.Txn{})
	if errors.Is(err, metastore.ErrRolledBack) {
		return rpc.Errorf(rpc.CodePermissionDenied, "the leader's history lacks revision %d of epoch %d, which joining would delete from the disk of %s; "+
			"one of the two runs on an older copy of its disk; see \"Older coordinator disks\" in docs/operations.md",
			request.ServedRevision, request.ServedEpochId, request.Coordinators[request.Slot].Name)
	}
	return err
}
