package replicate

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/frontend/consumer"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// Promotion describes a promoted copy.
type Promotion struct {
	// WasFollower is false for a table that was already writable.
	WasFollower bool
	// CompleteUntil is a time of the source up to which the table has every change, or zero if unknown.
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
	swapToken := func(token, newToken uint64, families ...*pb.Family) error {
		err := replaceToken(ctx, cluster, tableName, token, newToken, families...)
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
	families, err := selectUnchangedFamily(ctx, cluster.Table(tableName), ownToken)
	if err == nil {
		err = swapToken(ownToken, 0, families...)
	}
	if err != nil {
		return Promotion{}, err
	}
	stored, err := adoptSourceClock(ctx, store, tableName, follower)
	if stored != nil && !follower.MayHaveLostData {
		// A source whose time was ahead may have stepped back since the last store.
		promotion.CompleteUntil, promotion.PartialKeys = time.UnixMicro(min(stored.getCompleteTime(), store.loadedStoreTime)), stored.listPartialKeys()
	}
	_ = store.deleteProgress(ctx) // It only ends a process that has nothing to write.
	return promotion, err
}

// selectUnchangedFamily returns one family as the table has it while its writer token is ownToken, or none.
// A leader of release 0.4.0 checks the token of a promotion only if that also sets a family.
func selectUnchangedFamily(ctx context.Context, table *client.Table, ownToken uint64) ([]*pb.Family, error) {
	info, err := table.Describe(ctx)
	if err != nil || ownToken == 0 {
		return nil, err
	} else if extension.GetFollower(info).WriterToken != ownToken {
		return nil, errTokenReplaced
	} else if len(info.Families) == 0 {
		return nil, nil
	}
	family := info.Families[0]
	return []*pb.Family{{Name: family.Name, MaxVersions: uint32(family.MaxVersions), TtlMicroseconds: family.TTL.Microseconds()}}, nil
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
	if err := waitForUnsupportedAdvance(ctx, store.cluster, mark); err != nil {
		return stored, err
	}
	return stored, consumer.AdvanceClocks(ctx, store.cluster, tableName, &pb.ClockAdvance{MinTimestamp: mark})
}

// waitForUnsupportedAdvance waits until cluster time has passed mark, if a node may ignore a pb.ClockAdvance.
func waitForUnsupportedAdvance(ctx context.Context, cluster *client.Client, mark int64) error {
	// maxClockError exceeds the difference between the cluster times of two nodes.
	const maxClockError = 100 * time.Millisecond
	const maxWaitDuration = 30 * time.Second
	for {
		response, cause := extension.CallAdmin(cluster, ctx, &pb.AdminRequest{Operation: &pb.AdminRequest_GetStatus{GetStatus: &pb.Empty{}}})
		now := time.Now()
		if cause == nil {
			cause = checkAdvanceSupport(response.GetStatus())
		} else if !errors.Is(cause, client.ErrPermissionDenied) {
			return cause
		}
		if clusterTime := response.GetStatus().GetClusterMicroseconds(); clusterTime != 0 {
			now = time.UnixMicro(clusterTime)
		}
		lead := time.UnixMicro(mark).Add(maxClockError).Sub(now)
		if cause == nil || lead <= 0 {
			return nil
		}
		if lead > maxWaitDuration || !clock.Sleep(ctx, lead) {
			return fmt.Errorf("the copy has server timestamps up to %s, which would hide later writes, and its clocks cannot be advanced (%s); "+
				"promote it after that time, or with an admin certificate once every node is upgraded: %w", consumer.FormatTime(mark), cause.Error(), client.ErrUnavailable)
		}
	}
}

func checkAdvanceSupport(status *pb.ClusterStatus) error {
	for _, coordinator := range status.GetCoordinators() {
		if coordinator.Version == nil { // It is unreachable.
			continue
		}
		if err := clusterversion.CheckSupport(coordinator.Name, coordinator.Version, clusterversion.V3); err != nil {
			return err
		}
	}
	for _, server := range status.GetServers() {
		if err := clusterversion.CheckSupport(server.GetServer().GetName(), clusterversion.GetServerVersion(server.GetServer()), clusterversion.V3); err != nil {
			return err
		}
	}
	return nil
}
