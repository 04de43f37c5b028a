// Package pointintime restores a table, or a key range, as it was at an instant within its change
// retention. It clones the last snapshot before that instant, applies the changes since to the
// clone, and snapshots the result, which is then restored like any other snapshot.
//
// Invariants:
//   - The result has every change with a time up to the instant, and no later one.
//   - Its TTL clock is the source's at the instant, so the restore decides which cells have expired since.
//     If that clock is unknown it is earlier, and CheckTarget refuses a restore that depends on it.
//   - No table but the clone is written before the result is complete.
package pointintime

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"reflect"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/frontend/consumer"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// ErrNotCovered marks an instant to which a table cannot be restored.
var ErrNotCovered = errors.New("the time is not covered")

// cleanupTimeout bounds the removal of a Staging, which must outlast a canceled restore.
const cleanupTimeout = time.Minute

// maxInstantLead tolerates an instant that was read from a clock ahead of cluster time.
const maxInstantLead = 2 * time.Second

// Staging is a table and a snapshot of it, both named Name, whose rows in Keys are those of
// the instant. The caller must Discard it. Otherwise the cluster does, a minute after the end
// of the process or of the context that created it.
type Staging struct {
	Name string
	Keys client.Range
	// TimestampMark is the clock that the changes have given the regions.
	TimestampMark int64
	// ChangeCount changes were applied to the snapshot before the instant.
	ChangeCount int
	times       ReplayTimes
	// No region advances its TTL clock beyond cluster time. Unless zero, these are the source's TTL clocks
	// that it has therefore not reached: at the instant, and at the last raise of a TTL.
	unreachedExpiryTime, unreachedRaiseTime int64
	// hasFrozenClocks is set if expiry was frozen at the instant, and the clone has the source's TTL clocks of that freeze.
	hasFrozenClocks bool
	// families are the clone's.
	families     []client.Family
	cluster      *client.Client
	stopRenewals func()
}

// Stage waits until the changes of source are complete up to instant.
func Stage(ctx context.Context, cluster *client.Client, source string, keys client.Range, instant time.Time) (*Staging, error) {
	return stageInstant(ctx, cluster, source, keys, instant, instant.UnixMicro())
}

// StageRows is Stage for a restore into an existing table, which needs no attributes. The result has those of its base.
func StageRows(ctx context.Context, cluster *client.Client, source string, keys client.Range, instant time.Time) (*Staging, error) {
	return stageInstant(ctx, cluster, source, keys, instant, 0)
}

func stageInstant(ctx context.Context, cluster *client.Client, source string, keys client.Range, instant time.Time, attributeTime int64) (*Staging, error) {
	staging, err := replayFromAnyBase(ctx, cluster, source, keys, instant.UnixMicro(), attributeTime)
	if consumer.IsGap(err) {
		err = fmt.Errorf("%w: %w", ErrNotCovered, err)
	}
	if err != nil {
		return nil, fmt.Errorf("restore table %q to %s: %w", source, instant.UTC().Format(time.RFC3339Nano), err)
	}
	return staging, nil
}

// replayFromAnyBase selects another base if one is dropped before it is cloned.
func replayFromAnyBase(ctx context.Context, cluster *client.Client, source string, keys client.Range, instant, attributeTime int64) (*Staging, error) {
	if err := checkInstant(ctx, cluster, source, instant); err != nil {
		return nil, err
	}
	now, err := consumer.GetClusterTime(ctx, cluster, source)
	if err != nil {
		return nil, err
	}
	info, err := cluster.Table(source).Describe(ctx)
	if err != nil {
		return nil, err
	}
	for droppedNames := []string{}; ; {
		base, cursor, err := selectBase(ctx, cluster, source, keys, instant, droppedNames)
		if err != nil {
			return nil, err
		}
		times := ReplayTimes{
			BaseTime: base.UnixMicroseconds, Instant: instant, AttributeTime: attributeTime, ExpiryFreezes: now.ExpiryFreezes, MayLackFreezes: !now.FollowsV3(base.Id), IsLocal: true,
			ErasureDeadline: &info.ErasureDeadline,
		}
		staging, err := Replay(ctx, cluster, base.Name, keys, times, readChanges(ctx, cluster, source, base.Name, keys, cursor, instant))
		if !errors.Is(err, client.ErrNotFound) {
			return staging, err
		}
		droppedNames = append(droppedNames, base.Name)
	}
}

// confirmBase follows the cloning, which finds the base by a name that another snapshot may have taken.
func confirmBase(ctx context.Context, source *client.Table, baseName string, keys client.Range, expected client.ChangeCursor) error {
	actual, err := source.GetSnapshotCursor(ctx, baseName)
	if errors.Is(err, client.ErrChangesExpired) || err == nil && !reflect.DeepEqual(actual.Clip(keys), expected) {
		return fmt.Errorf("snapshot %q was replaced: %w", baseName, client.ErrNotFound)
	}
	return err
}

// selectBase returns the newest snapshot of source whose keys hold no change after instant.
func selectBase(ctx context.Context, cluster *client.Client, source string, keys client.Range, instant int64, excludedNames []string) (*pb.Snapshot, client.ChangeCursor, error) {
	table := cluster.Table(source)
	if err := checkRetention(ctx, table, keys, instant); err != nil {
		return nil, client.ChangeCursor{}, err
	}
	response, err := extension.CallAdmin(cluster, ctx, &pb.AdminRequest{Operation: &pb.AdminRequest_ListSnapshots{ListSnapshots: &pb.Empty{}}})
	if err != nil {
		return nil, client.ChangeCursor{}, err
	}
	slices.SortFunc(response.Snapshots, func(left, right *pb.SnapshotStatus) int {
		return cmp.Compare(right.Snapshot.GetUnixMicroseconds(), left.Snapshot.GetUnixMicroseconds())
	})
	for _, status := range response.Snapshots {
		snapshot := status.Snapshot
		isUsable := snapshot.GetState() == pb.Snapshot_STATE_READY && !snapshot.IsTemporary && status.LostFileCount == 0
		if !isUsable || snapshot.Table.GetName() != source || snapshot.UnixMicroseconds > instant || slices.Contains(excludedNames, snapshot.Name) {
			continue
		}
		cursor, err := table.GetSnapshotCursor(ctx, snapshot.Name)
		if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrChangesExpired) {
			continue // It is of an earlier table with that name, or precedes the retention.
		}
		cursor = cursor.Clip(keys)
		if err != nil || !slices.ContainsFunc(cursor.Positions, func(position client.ChangePosition) bool { return position.Time > instant }) {
			return snapshot, cursor, err
		}
	}
	return nil, client.ChangeCursor{}, fmt.Errorf("%w: the table had no change retention then, or no snapshot was complete yet", ErrNotCovered)
}

// checkRetention has the owner of the first key judge instant, by cluster time.
func checkRetention(ctx context.Context, table *client.Table, keys client.Range, instant int64) error {
	for _, err := range table.ReadChanges(ctx, client.NewChangeCursor(keys, max(instant, 1)), client.ChangeOptions{}) {
		return err
	}
	return nil
}

func readChanges(
	ctx context.Context, cluster *client.Client, sourceName, baseName string, keys client.Range, cursor client.ChangeCursor, instant int64,
) iter.Seq2[[]client.Change, error] {
	return func(yield func([]client.Change, error) bool) {
		source := cluster.Table(sourceName)
		if err := confirmBase(ctx, source, baseName, keys, cursor); err != nil {
			yield(nil, err)
			return
		}
		familyReports := consumer.FamilyReports{}
		for batch, err := range source.ReadChanges(ctx, cursor, client.ChangeOptions{Until: instant, IgnoresFamilyOrder: true, IgnoresRetention: true}) {
			if err == nil {
				familyReports.AddChanges(batch.Changes)
				err = CheckClockSteps(batch.ClockSteps, instant)
			}
			if err != nil {
				yield(nil, err)
			}
			if err != nil || !yield(batch.Changes, nil) {
				return
			}
		}
		// Cluster time may have stepped back before an idle region reached the instant.
		if err := cmp.Or(CheckFamilyReports(familyReports, keys), checkInstant(ctx, cluster, sourceName, instant)); err != nil {
			yield(nil, err)
		}
	}
}

// checkInstant refuses an instant that cluster time has not passed exactly once.
func checkInstant(ctx context.Context, cluster *client.Client, source string, instant int64) error {
	now, err := consumer.GetClusterTime(ctx, cluster, source)
	err = cmp.Or(err, CheckClockSteps(now.ClockSteps, instant), CheckSkippedTimes(now.SkippedTimes, instant))
	if err == nil && instant-now.UnixMicroseconds > maxInstantLead.Microseconds() {
		err = fmt.Errorf("%w: it is in the future; cluster time is %s", ErrNotCovered, consumer.FormatTime(now.UnixMicroseconds))
	}
	return err
}

// CheckSkippedTimes refuses an instant that cluster time has stepped over. It was read from
// another clock, so the writes that precede it are unknown.
func CheckSkippedTimes(skippedTimes []client.TimeRange, instant int64) error {
	if index := slices.IndexFunc(skippedTimes, func(skipped client.TimeRange) bool { return skipped.Contains(instant) }); index >= 0 {
		return fmt.Errorf("%w: cluster time has skipped %s to %s; pass a time by the cluster's clock, which `regiondb status` prints",
			ErrNotCovered, consumer.FormatTime(skippedTimes[index].Start), consumer.FormatTime(skippedTimes[index].End))
	}
	return nil
}

// CheckClockSteps refuses an instant that cluster time has passed twice.
func CheckClockSteps(steps []client.TimeRange, instant int64) error {
	for _, step := range steps {
		if step.Contains(instant) {
			return fmt.Errorf("%w: cluster time has passed %s to %s twice", ErrNotCovered, consumer.FormatTime(step.Start), consumer.FormatTime(step.End))
		}
	}
	return nil
}

// CheckFamilyReports refuses an instant at which only some regions of keys had changed their families.
func CheckFamilyReports(familyReports consumer.FamilyReports, keys client.Range) error {
	for schemaVersion, reports := range familyReports {
		if !familyReports.CoversKeys(schemaVersion, keys) {
			return fmt.Errorf("%w: the change of families at %s was still in progress", ErrNotCovered, consumer.FormatTime(reports[0].Time))
		}
	}
	return nil
}

// Discard deletes the table and the snapshot, even if ctx has ended.
func (s *Staging) Discard(ctx context.Context) error {
	s.stopRenewals()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	var failure error
	for _, err := range []error{s.cluster.DropSnapshot(ctx, s.Name), s.cluster.Table(s.Name).Purge(ctx)} {
		if !errors.Is(err, client.ErrNotFound) {
			failure = cmp.Or(failure, err)
		}
	}
	if failure != nil {
		return fmt.Errorf("the table and the snapshot %q may remain for a minute: %w", s.Name, failure)
	}
	return nil
}
