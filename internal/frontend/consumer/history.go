package consumer

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// historyTimeout bounds how long a cluster without a leader delays a consumer's output.
const historyTimeout = time.Second

// ErrOtherHistory reports a cluster that has never passed through a HistoryPosition.
var ErrOtherHistory = errors.New("is from a state that this cluster has never had: one of the two runs on a copy of the other's disks, or on older disks")

// HistoryPosition is a pb.HistoryPosition in a consumer's output. A copy of a cluster's disks has the
// same cluster and table ids, but passes through no position that the original reaches later.
type HistoryPosition struct {
	EpochID  uint64 `json:"epoch_id,string"`
	Revision int64  `json:"revision,string"`
	// LaterChange is nil, or the newest change that was read after Revision. A copy of the disks
	// can have that revision and lack this change, and lacks it if it lacks any that was read.
	LaterChange *ChangeMark `json:"later_change,omitempty"`
}

// ChangeMark identifies a change of a table.
type ChangeMark struct {
	TableName string `json:"table_name"`
	TableID   uint64 `json:"table_id,string"`
	Key       []byte `json:"key"`
	Time      int64  `json:"time"`
}

// checkExists accepts a nil mark, and one that the feed can no longer read, which the consumer's cursor then reports.
func (m *ChangeMark) checkExists(ctx context.Context, cluster *client.Client) error {
	if m == nil {
		return nil
	}
	cursor := client.NewChangeCursor(client.Range{Start: m.Key, End: append(slices.Clip(m.Key), 0)}, m.Time-1)
	cursor.TableID = m.TableID
	for batch, err := range cluster.Table(m.TableName).ReadChanges(ctx, cursor, client.ChangeOptions{IgnoresRetention: true}) {
		switch {
		case IsGap(err) || errors.Is(err, client.ErrTableNotFound):
			return nil
		case err != nil:
			return err
		case slices.ContainsFunc(batch.Changes, func(change client.Change) bool { return change.Time == m.Time }):
			return nil
		case batch.Cursor.GetWatermark() >= m.Time:
			return ErrOtherHistory
		}
	}
	return ErrOtherHistory
}

// Advance sets p to a new position, which follows every change that was read before the call, or fails with
// ErrOtherHistory. It keeps p if the cluster's leader has a release up to 0.6.0.
func (p *HistoryPosition) Advance(ctx context.Context, cluster *client.Client) error {
	request := &pb.HistoryPosition{EpochId: p.EpochID, Revision: p.Revision}
	response, err := extension.CallAdmin(cluster, ctx, &pb.AdminRequest{Operation: &pb.AdminRequest_CheckHistory{CheckHistory: request}})
	check := response.GetHistoryCheck()
	switch {
	case errors.Is(err, client.ErrInvalid):
		return nil
	case err != nil:
		return err
	case !check.GetIsInHistory():
		return ErrOtherHistory
	case check.Current.GetEpochId() != p.EpochID:
		if err := p.LaterChange.checkExists(ctx, cluster); err != nil {
			return err
		}
	}
	*p = HistoryPosition{EpochID: check.Current.GetEpochId(), Revision: check.Current.GetRevision()}
	return nil
}

// HistoryGuard keeps the replies of a reverted cluster from a consumer's output. The start of such a cluster begins
// an epoch of the metastore, which each server reports before its first reply on a connection.
type HistoryGuard struct {
	cluster      *client.Client
	listEpochIDs func() []uint64
	// acceptedEpochIDs has, as keys, the epochs that are known to continue the output.
	acceptedEpochIDs sync.Map
}

// NewHistoryGuard returns the guard of one output.
func NewHistoryGuard(cluster *client.Client) *HistoryGuard {
	return &HistoryGuard{cluster: cluster, listEpochIDs: extension.WatchEpochs(cluster)}
}

// HasUncheckedEpoch reports whether a reply may be from an epoch that CheckReplies has not accepted.
func (g *HistoryGuard) HasUncheckedEpoch() bool {
	return slices.ContainsFunc(g.listEpochIDs(), func(epochID uint64) bool {
		_, isAccepted := g.acceptedEpochIDs.Load(epochID)
		return !isAccepted
	})
}

// RecordBatch sets the LaterChange of position. It precedes the CheckReplies of batch.
func (g *HistoryGuard) RecordBatch(position *HistoryPosition, tableName string, batch *client.ChangeBatch) {
	if len(batch.Changes) == 0 || g.HasUncheckedEpoch() {
		return
	}
	newest := slices.MaxFunc(batch.Changes, func(left, right client.Change) int { return cmp.Compare(left.Time, right.Time) })
	if position.LaterChange == nil || position.LaterChange.Time < newest.Time {
		position.LaterChange = &ChangeMark{tableName, batch.Cursor.TableID, slices.Concat(newest.Key, newest.Keys.Start), newest.Time}
	}
}

// CheckReplies must follow each read and precede its output, whose position is given. If a server is in
// a new epoch, it advances position, and fails without a leader. Otherwise it makes no call.
func (g *HistoryGuard) CheckReplies(ctx context.Context, position *HistoryPosition) error {
	g.acceptedEpochIDs.Store(position.EpochID, nil)
	epochIDs := g.listEpochIDs()
	if !g.HasUncheckedEpoch() {
		return nil
	}
	if err := position.Advance(ctx, g.cluster); err != nil {
		return err
	}
	for _, epochID := range epochIDs {
		g.acceptedEpochIDs.Store(epochID, nil)
	}
	return nil
}

// RenewPosition is CheckReplies that also advances position within an epoch if the cluster has a leader,
// so that a later revert to the present disks is found. Changes are copied without a leader too.
func (g *HistoryGuard) RenewPosition(ctx context.Context, position *HistoryPosition) error {
	earlier := *position
	if err := g.CheckReplies(ctx, position); err != nil || *position != earlier {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, historyTimeout)
	defer cancel()
	if err := position.Advance(ctx, g.cluster); errors.Is(err, ErrOtherHistory) {
		return err
	}
	return nil
}
