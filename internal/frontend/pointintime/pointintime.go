// Package pointintime restores a table, or a key range, as it was at an instant within its change
// retention. It clones the last snapshot before that instant, applies the changes since to the
// clone, and snapshots the result, which is then restored like any other snapshot.
//
// Invariants:
//   - The result has every change with a time up to the instant, and no later one.
//   - No table but the clone is written before the result is complete.
package pointintime

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/frontend/consumer"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// ErrNotCovered marks an instant to which a table cannot be restored.
var ErrNotCovered = errors.New("the time is not covered")

// cleanupTimeout bounds the removal of a Staging, which must outlast a canceled restore.
const cleanupTimeout = time.Minute

const renewalInterval = 2 * time.Second

// Staging is a table and a snapshot of it, both named Name, whose rows in Keys are those of
// the instant. The caller must Discard it. Otherwise the cluster does, a minute after the end
// of the process or of the context that created it.
type Staging struct {
	Name string
	Keys client.Range
	// BaseResult describes the cells of the snapshot before the instant that have expired by now.
	BaseResult client.RestoreResult
	// ChangeCount changes were applied to that snapshot.
	ChangeCount  int
	cluster      *client.Client
	stopRenewals func()
}

// Stage waits until the changes of source are complete up to instant.
func Stage(ctx context.Context, cluster *client.Client, source string, keys client.Range, instant time.Time) (*Staging, error) {
	staging, err := replayFromAnyBase(ctx, cluster, source, keys, instant.UnixMicro())
	if consumer.IsGap(err) {
		err = fmt.Errorf("%w: %w", ErrNotCovered, err)
	}
	if err != nil {
		return nil, fmt.Errorf("restore table %q to %s: %w", source, instant.UTC().Format(time.RFC3339Nano), err)
	}
	return staging, nil
}

// replayFromAnyBase selects another base if one is dropped before it is cloned.
func replayFromAnyBase(ctx context.Context, cluster *client.Client, source string, keys client.Range, instant int64) (*Staging, error) {
	for droppedNames := []string{}; ; {
		baseName, cursor, err := selectBase(ctx, cluster, source, keys, instant, droppedNames)
		if err != nil {
			return nil, err
		}
		staging, err := Replay(ctx, cluster, baseName, keys, readChanges(ctx, cluster.Table(source), baseName, keys, cursor, instant))
		if !errors.Is(err, client.ErrNotFound) {
			return staging, err
		}
		droppedNames = append(droppedNames, baseName)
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
func selectBase(ctx context.Context, cluster *client.Client, source string, keys client.Range, instant int64, excludedNames []string) (string, client.ChangeCursor, error) {
	table := cluster.Table(source)
	if err := checkRetention(ctx, table, keys, instant); err != nil {
		return "", client.ChangeCursor{}, err
	}
	snapshots, err := cluster.ListSnapshots(ctx)
	if err != nil {
		return "", client.ChangeCursor{}, err
	}
	snapshots = slices.DeleteFunc(snapshots, func(snapshot client.SnapshotInfo) bool { return slices.Contains(excludedNames, snapshot.Name) })
	slices.SortFunc(snapshots, func(left, right client.SnapshotInfo) int { return right.Time.Compare(left.Time) })
	for _, snapshot := range snapshots {
		if snapshot.Table != source || snapshot.State != "ready" || snapshot.IsTemporary || snapshot.LostFileCount > 0 || snapshot.Time.UnixMicro() > instant {
			continue
		}
		cursor, err := table.GetSnapshotCursor(ctx, snapshot.Name)
		if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrChangesExpired) {
			continue // It is of an earlier table with that name, or precedes the retention.
		}
		cursor = cursor.Clip(keys)
		if err != nil || !slices.ContainsFunc(cursor.Positions, func(position client.ChangePosition) bool { return position.Time > instant }) {
			return snapshot.Name, cursor, err
		}
	}
	return "", client.ChangeCursor{}, fmt.Errorf("%w: the table had no change retention then, or no snapshot was complete yet", ErrNotCovered)
}

// checkRetention has the owner of the first key judge instant, by cluster time.
func checkRetention(ctx context.Context, table *client.Table, keys client.Range, instant int64) error {
	for _, err := range table.ReadChanges(ctx, client.NewChangeCursor(keys, max(instant, 1)), client.ChangeOptions{}) {
		return err
	}
	return nil
}

func readChanges(
	ctx context.Context, source *client.Table, baseName string, keys client.Range, cursor client.ChangeCursor, instant int64,
) iter.Seq2[[]client.Change, error] {
	return func(yield func([]client.Change, error) bool) {
		if err := confirmBase(ctx, source, baseName, keys, cursor); err != nil {
			yield(nil, err)
			return
		}
		for batch, err := range source.ReadChanges(ctx, cursor, client.ChangeOptions{Until: instant, IgnoresRetention: true}) {
			if err == nil {
				err = checkBatch(batch, instant)
			}
			if err != nil {
				yield(nil, err)
			}
			if err != nil || !yield(batch.Changes, nil) {
				return
			}
		}
	}
}

// Replay stages a snapshot with the changes of keys that follow it.
func Replay(ctx context.Context, cluster *client.Client, baseName string, keys client.Range, batches iter.Seq2[[]client.Change, error]) (*Staging, error) {
	staging := &Staging{Name: fmt.Sprintf("restoring-%016x", rand.Uint64()), Keys: keys, cluster: cluster}
	staging.stopRenewals = clock.StartRepeating(ctx, renewalInterval, func(ctx context.Context) {
		// If the table expires, its next use fails.
		_, _ = extension.CallAdmin(cluster, ctx, &pb.AdminRequest{Table: staging.Name, Operation: &pb.AdminRequest_RenewTable{RenewTable: &pb.Empty{}}})
	})
	if err := staging.buildRows(ctx, baseName, batches); err != nil {
		return nil, errors.Join(err, staging.Discard(ctx))
	}
	return staging, nil
}

func (s *Staging) buildRows(ctx context.Context, baseName string, batches iter.Seq2[[]client.Change, error]) error {
	restore := &pb.RestoreSnapshot{Name: baseName, IsTemporary: true}
	response, err := extension.CallAdmin(s.cluster, ctx, &pb.AdminRequest{Table: s.Name, Operation: &pb.AdminRequest_RestoreSnapshot{RestoreSnapshot: restore}})
	if err != nil {
		return fmt.Errorf("clone snapshot %q: %w", baseName, err)
	}
	clone, result := s.cluster.Table(s.Name), response.RestoreResult
	s.BaseResult = client.RestoreResult{Snapshot: result.GetSnapshotName(), ExpiredCellCount: result.GetExpiredCellCount(), IsCountPartial: result.GetIsCountPartial()}
	for changes, err := range batches {
		if err != nil {
			return err
		}
		if err := clone.ApplyChanges(ctx, changes); err != nil {
			return err
		}
		s.ChangeCount += len(changes)
	}
	return clone.CreateSnapshot(ctx, s.Name)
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

func checkBatch(batch *client.ChangeBatch, instant int64) error {
	if err := CheckClockSteps(batch.ClockSteps, instant); err != nil {
		return err
	}
	// The clone would apply the earlier TTL at today's clock. A snapshot follows each such change.
	if index := slices.IndexFunc(batch.Changes, func(change client.Change) bool { return change.Kind == client.ChangeFamilies }); index >= 0 {
		return fmt.Errorf("%w: the change of families at %s was still in progress", ErrNotCovered, consumer.FormatTime(batch.Changes[index].Time))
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
