package replicate

import (
	"context"
	"errors"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/frontend/consumer"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// Promotion describes a promoted copy.
type Promotion struct {
	// WasFollower is false for a table that was already writable.
	WasFollower bool
	// CompleteUntil is a position in the source's feed up to which the table has every change, or zero if unknown.
	// It is no cluster time: after a backward step, a later change can be of an earlier one.
	CompleteUntil time.Time
	// PartialKeys may hold a part of a later write, such as some of the rows of a range restore.
	PartialKeys []client.Range
	// MayHaveLostData is set if the copy's own cluster has accepted a data loss.
	MayHaveLostData bool
}

// Promote makes a copy an ordinary table. It returns when no server accepts a write of any
// replication process. It does not need the source.
func Promote(ctx context.Context, cluster *client.Client, tableName string) (Promotion, error) {
	for {
		info, err := cluster.Table(tableName).Describe(ctx)
		if err != nil {
			return Promotion{}, err
		}
		if !info.IsFollower { // Its promotion may have been interrupted.
			return Promotion{}, replaceToken(ctx, cluster, tableName, 0, 0)
		}
		if promotion, err := promoteFollower(ctx, cluster, tableName, extension.GetFollower(info)); !errors.Is(err, errTokenReplaced) {
			return promotion, err
		}
	}
}

var errTokenReplaced = errors.New("another process has replaced the writer token")

// promoteFollower fences the writer before it advances the clocks, so the table is never writable with earlier ones.
func promoteFollower(ctx context.Context, cluster *client.Client, tableName string, follower *pb.Follower) (Promotion, error) {
	swapToken := func(token, newToken uint64) error {
		err := replaceToken(ctx, cluster, tableName, token, newToken)
		if errors.Is(err, client.ErrInvalid) && token != 0 {
			if info, describeErr := cluster.Table(tableName).Describe(ctx); describeErr == nil && extension.GetFollower(info).GetWriterToken() != token {
				return errTokenReplaced
			}
		}
		return err
	}
	var ownToken uint64
	if !follower.MayHaveLostData { // Such a copy refuses every token.
		ownToken = drawNonzero()
		if err := swapToken(follower.WriterToken, ownToken); err != nil {
			return Promotion{}, err
		}
	}
	promotion, store := Promotion{WasFollower: true, MayHaveLostData: follower.MayHaveLostData}, newProgressStore(cluster, tableName, follower.Id)
	if _, err := adoptSourceClock(ctx, store, tableName, follower); err != nil {
		return Promotion{}, err
	}
	if err := swapToken(ownToken, 0); err != nil {
		return Promotion{}, err
	}
	stored, err := adoptSourceClock(ctx, store, tableName, follower)
	if stored != nil && !follower.MayHaveLostData {
		promotion.CompleteUntil, promotion.PartialKeys = time.UnixMicro(stored.Applied.GetWatermark()), stored.listPartialKeys()
	}
	_ = store.deleteProgress(ctx) // It only ends a process that has nothing to write.
	return promotion, err
}

// adoptSourceClock advances the copy's clocks past the server timestamps that it has received,
// which would otherwise hide later writes. It returns nil if the progress is missing or damaged.
func adoptSourceClock(ctx context.Context, store *progressStore, tableName string, follower *pb.Follower) (stored *progress, _ error) {
	var mark int64
	if loaded, err := store.loadProgress(ctx); err == nil {
		stored, mark = &loaded, loaded.getTimestampMark()
	} else if !errors.Is(err, client.ErrDiscontinuity) && !errors.Is(err, client.ErrCorrupt) {
		return nil, err
	}
	if stored == nil || follower.MayHaveLostData {
		mark = max(mark, follower.SourceClock)
	}
	if mark == 0 {
		return stored, nil
	}
	return stored, consumer.AdvanceClocks(ctx, store.cluster, tableName, &pb.ClockAdvance{MinTimestamp: mark})
}
