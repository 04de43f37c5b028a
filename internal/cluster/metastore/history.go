package metastore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// Coordinators that all start on older disks cannot notice it, and soon reach the lost revisions again.
// So each start of a Raft group begins an epoch, and the metastore keeps the revision at which each has ended.
const (
	// epochKey holds the random id of the current epoch. Before the first one, the id is zero.
	epochKey = "cluster/epoch"
	// endedEpochPrefix has a key for each earlier epoch, whose revision is the first of the next one.
	endedEpochPrefix = "ended-epoch/"
	// forcedStartKey has the revision of the last start for which an operator accepted a loss.
	forcedStartKey = "cluster/forced-start"
)

// ErrRolledBack reports a metastore that lacks changes that a HistoryGuard has seen.
var ErrRolledBack = errors.New("the coordinators run on older copies of their disks")

// StartEpoch must precede the other writes of a new Raft group.
func (s *Store) StartEpoch(ctx context.Context) error {
	epoch := &pb.Counter{}
	revision, err := ReadRecord(ctx, s.kv, epochKey, epoch)
	if err == nil {
		_, err = CommitTxn(ctx, s.kv, &Txn{
			Conditions: []*Condition{RequireRevision(epochKey, revision)},
			Puts:       []*Entry{NewPut(epochKey, &pb.Counter{Value: drawRandomID()}), NewPut(FormatKey(endedEpochPrefix, epoch.Value), &pb.Empty{})},
		})
	}
	return err
}

// RecordForcedStart makes every HistoryGuard accept the loss of lower revisions.
func (s *Store) RecordForcedStart(ctx context.Context) error {
	_, err := CommitTxn(ctx, s.kv, &Txn{Puts: []*Entry{NewPut(forcedStartKey, &pb.Empty{})}})
	return err
}

// Position is a point in the history of a metastore. Every history contains the zero value.
type Position struct {
	EpochID  uint64 `json:"epoch_id,string"`
	Revision int64  `json:"revision,string"`
}

// HistoryGuard is a KV that returns no result of a metastore whose history lacks the latest position
// that it has seen. From then on, each call fails with ErrRolledBack, as if its outcome were unknown.
type HistoryGuard struct {
	kv KV
	// rolledBack ends at the detection.
	rolledBack     context.Context
	reportRollback context.CancelCauseFunc

	mutex    sync.Mutex
	position Position
}

// NewHistoryGuard returns a guard that has seen position.
func NewHistoryGuard(kv KV, position Position) *HistoryGuard {
	g := &HistoryGuard{kv: kv, position: position}
	g.rolledBack, g.reportRollback = context.WithCancelCause(context.Background())
	return g
}

// GetPosition returns the latest position that the guard has seen.
func (g *HistoryGuard) GetPosition() Position {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.position
}

// GetContext returns a context that ends when the guard finds a rollback, which its cause describes.
func (g *HistoryGuard) GetContext() context.Context { return g.rolledBack }

// Verify checks the present history, and retries until ctx ends or it finds a rollback.
func (g *HistoryGuard) Verify(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(g.rolledBack, cancel)()
	_, err := CommitTxn(ctx, g, &Txn{})
	if g.rolledBack.Err() != nil {
		return context.Cause(g.rolledBack)
	}
	return err
}

// Txn implements KV. It reads the epoch in the same transaction, or after one of the maximum size.
func (g *HistoryGuard) Txn(ctx context.Context, txn *Txn) (*TxnResult, error) {
	if g.rolledBack.Err() != nil {
		return nil, context.Cause(g.rolledBack)
	}
	if len(txn.Conditions)+len(txn.Puts)+len(txn.Deletes)+len(txn.Reads) >= MaxTxnOperationCount {
		result, err := g.kv.Txn(ctx, txn)
		return verifyResult(ctx, g, result, err)
	}
	seen := g.GetPosition() // A concurrent call may see a later epoch than this one.
	result, err := g.kv.Txn(ctx, &Txn{
		Conditions: txn.Conditions, Puts: txn.Puts, Deletes: txn.Deletes, Reads: append(slices.Clip(txn.Reads), epochKey), Background: txn.Background,
	})
	if err != nil {
		return nil, err
	}
	epoch := &pb.Counter{}
	if entry := result.Entries[len(txn.Reads)]; entry.Revision != 0 {
		if err := DecodeValue(entry, epoch); err != nil {
			return nil, err
		}
	}
	if seen.Revision != 0 && seen.EpochID != epoch.Value {
		if err := g.checkEndedEpoch(ctx, seen); err != nil {
			return nil, err
		}
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if result.Revision > g.position.Revision {
		g.position = Position{epoch.Value, result.Revision}
	}
	return &TxnResult{Committed: result.Committed, Revision: result.Revision, Entries: result.Entries[:len(txn.Reads)]}, nil
}

// ListPage implements KV.
func (g *HistoryGuard) ListPage(ctx context.Context, request *PageRequest) (*Page, error) {
	page, err := g.kv.ListPage(ctx, request)
	return verifyResult(ctx, g, page, err)
}

func verifyResult[Result any](ctx context.Context, g *HistoryGuard, result *Result, err error) (*Result, error) {
	if err == nil {
		_, err = g.Txn(ctx, &Txn{})
	}
	if err != nil {
		return nil, err
	}
	return result, nil
}

func (g *HistoryGuard) checkEndedEpoch(ctx context.Context, seen Position) error {
	result, err := g.kv.Txn(ctx, &Txn{Reads: []string{FormatKey(endedEpochPrefix, seen.EpochID), forcedStartKey}})
	if err != nil || seen.Revision < max(result.Entries[0].Revision, result.Entries[1].Revision) {
		return err
	}
	g.reportRollback(fmt.Errorf("%w: they lack revision %d of epoch %d", ErrRolledBack, seen.Revision, seen.EpochID))
	return context.Cause(g.rolledBack)
}
