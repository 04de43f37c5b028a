package pointintime

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/frontend/consumer"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const renewalInterval = 2 * time.Second

// ReplayTimes are in the source's cluster time, in microseconds.
type ReplayTimes struct {
	// The base was cut at BaseTime, and the changes end at Instant.
	BaseTime, Instant int64
	// AttributeTime is that of pb.RestoreSnapshot.
	AttributeTime int64
	// ExpiryFreezes are those of consumer.ClusterTime.
	ExpiryFreezes []client.TimeRange
	// FrozenClocks are nil, or from another base that was cut during the freeze of expiry that contains Instant.
	// The leader supplies those of its own snapshots.
	FrozenClocks []*pb.FrozenClock
	// MaxExpiryTime, unless zero, bounds the TTL clocks at Instant. It is earlier if Instant is a watermark that a step has left ahead.
	MaxExpiryTime int64
	// MayLackFreezes is set unless the base and the changes are known to be from cluster version 3 or later.
	// Release 0.4.0 recorded no freeze, neither in ExpiryFreezes nor in a base.
	MayLackFreezes bool
	// OnUnknownExpiry, if set, is called instead of the refusal of cells that may have expired before the instant.
	OnUnknownExpiry func()
	// ErasureDeadline, unless nil, replaces that of the base. No change reports it.
	ErasureDeadline *time.Duration
	// IsLocal is set if the source is the restoring cluster.
	IsLocal bool
}

// Replay stages a snapshot with the changes of keys that follow it. batches may be iterated a
// second time during the first.
func Replay(ctx context.Context, cluster *client.Client, baseName string, keys client.Range, times ReplayTimes, batches iter.Seq2[[]client.Change, error]) (*Staging, error) {
	staging := &Staging{Name: fmt.Sprintf("restoring-%016x", rand.Uint64()), Keys: keys, times: times, cluster: cluster}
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
	restore := &pb.RestoreSnapshot{Name: baseName, IsTemporary: true, FreezesExpiry: true, AttributeTime: s.times.AttributeTime}
	freeze, isFrozen := consumer.FindExpiryFreeze(s.times.ExpiryFreezes, s.times.Instant)
	if s.times.IsLocal && !s.times.MayLackFreezes {
		restore.FreezeTime = freeze.Start
	}
	response, err := extension.CallAdmin(s.cluster, ctx, &pb.AdminRequest{Table: s.Name, Operation: &pb.AdminRequest_RestoreSnapshot{RestoreSnapshot: restore}})
	if err != nil {
		return fmt.Errorf("clone snapshot %q: %w", baseName, err)
	}
	if s.times.FrozenClocks == nil {
		s.times.FrozenClocks = response.RestoreResult.GetFrozenClocks()
	}
	// Only its date shows the freeze of a base that records none.
	baseFreezeTime := response.RestoreResult.GetSnapshotFreezeTime()
	s.hasFrozenClocks = isFrozen && (s.times.FrozenClocks != nil || baseFreezeTime == freeze.Start || baseFreezeTime == 0 && freeze.Contains(s.times.BaseTime))
	clone := s.cluster.Table(s.Name)
	info, err := clone.Describe(ctx)
	if err != nil {
		return err
	}
	s.families = info.Families
	if deadline := s.times.ErasureDeadline; deadline != nil && *deadline != info.ErasureDeadline {
		if err := clone.Alter(ctx, client.TableChange{ErasureDeadline: deadline}); err != nil {
			return err
		}
	}
	expiryTime, err := s.estimateExpiryTime(ctx)
	if err != nil {
		return err
	}
	reports := &reportReader{batches: batches, keys: s.Keys, unreported: consumer.FamilyReport{Time: s.times.Instant, ExpiryTime: expiryTime, HasExpiryTime: !s.times.MayLackFreezes}}
	for changes, err := range batches {
		if err != nil {
			return err
		}
		if err := s.applyChanges(ctx, changes, reports); err != nil {
			return err
		}
		s.ChangeCount, s.TimestampMark = s.ChangeCount+len(changes), consumer.RaiseTimestampMark(s.TimestampMark, changes)
	}
	// The TTL clock of a restored region would follow a mark with a small lead, and expire cells early.
	if _, err := s.waitForClusterTime(ctx, s.TimestampMark); err != nil {
		return err
	}
	if s.hasTTL() {
		if isAhead, err := s.waitForClusterTime(ctx, expiryTime); err != nil {
			return err
		} else if isAhead {
			s.unreachedExpiryTime = expiryTime
		}
		if err := s.applyFrozenClocks(ctx); err != nil {
			return err
		}
	}
	if s.times.MayLackFreezes {
		expiryTime = 0 // The instant may be in a freeze, so checkUnknownExpiry needs the cells that were due.
	}
	if err := consumer.AdvanceClocks(ctx, s.cluster, s.Name, &pb.ClockAdvance{MinTimestamp: s.TimestampMark, MinExpiryTime: expiryTime}); err != nil {
		return err
	}
	return clone.CreateSnapshot(ctx, s.Name)
}

// applyChanges lets the cells expire that had expired in the source before each raise of a TTL.
func (s *Staging) applyChanges(ctx context.Context, changes []client.Change, reports *reportReader) error {
	if slices.ContainsFunc(changes, consumer.IsWide) { // No reader sees the parts.
		var parts []client.Change
		for _, change := range changes {
			parts = consumer.DivideChange(parts, change)
		}
		changes = parts
	}
	clone, start := s.cluster.Table(s.Name), 0
	for index := range changes {
		next := &changes[index]
		if next.Kind != client.ChangeFamilies || slices.Equal(next.Families, s.families) {
			continue
		}
		if err := clone.ApplyChanges(ctx, changes[start:index]); err != nil {
			return err
		}
		if _, isRaised := consumer.FindRaisedTTL(s.families, next.Families); isRaised {
			expiries, err := reports.listReports(changes[index:])
			if err == nil {
				err = s.expireRanges(ctx, expiries)
			}
			if err != nil {
				return err
			}
		}
		s.families, start = next.Families, index
	}
	return clone.ApplyChanges(ctx, changes[start:])
}

// waitForClusterTime waits until cluster time has reached sourceTime, unless that is over pb.MaxClockLead ahead.
func (s *Staging) waitForClusterTime(ctx context.Context, sourceTime int64) (isAhead bool, _ error) {
	now, err := consumer.GetClusterTime(ctx, s.cluster, "")
	lead := time.UnixMicro(sourceTime).Sub(time.UnixMicro(now.UnixMicroseconds))
	if err == nil && lead > 0 && lead <= pb.MaxClockLead && !clock.Sleep(ctx, lead) {
		err = ctx.Err()
	}
	return lead > pb.MaxClockLead, err
}

func (s *Staging) hasTTL() bool {
	return slices.ContainsFunc(s.families, func(family client.Family) bool { return family.TTL > 0 })
}

// checkLateClock refuses a restore that would retain cells which had expired by a time of the source that cluster time has not reached.
func (s *Staging) checkLateClock(ctx context.Context) error {
	sourceTime := s.unreachedRaiseTime
	if sourceTime == 0 && s.unreachedExpiryTime != 0 {
		if key, err := s.findOverdueRow(ctx, s.unreachedExpiryTime); key == nil {
			return err
		}
		sourceTime = s.unreachedExpiryTime
	}
	if sourceTime == 0 || s.acceptUnknownExpiry() {
		return nil
	}
	return fmt.Errorf("%w: cluster time has not reached %s, so the table could have cells that had expired by then; "+
		"correct the clocks, repeat this after that time, or restore a backup's latest state with --no-ttl --accept-expired-cells", ErrNotCovered, consumer.FormatTime(sourceTime))
}

// CheckTarget refuses a restore into target that would lack cells of the instant.
func (s *Staging) CheckTarget(ctx context.Context, target *client.Table, options client.RestoreOptions) error {
	var families []client.Family
	if options.Keys != nil {
		info, err := target.Describe(ctx)
		if err != nil {
			return err
		}
		families = info.Families
	} else if options.ShouldRemoveTTL {
		for _, family := range s.families {
			families = append(families, client.Family{Name: family.Name})
		}
	}
	_, isRaised := consumer.FindRaisedTTL(s.families, families)
	if err := s.checkLateClock(ctx); err != nil {
		return err
	}
	return s.checkUnknownExpiry(ctx, isRaised)
}

// RestoreTable restores the staged snapshot, and counts the cells that have expired since the instant.
func (s *Staging) RestoreTable(ctx context.Context, target *client.Table, options client.RestoreOptions) (client.RestoreResult, error) {
	if err := s.CheckTarget(ctx, target, options); err != nil {
		return client.RestoreResult{}, err
	}
	options.Snapshot = s.Name
	result, err := target.Restore(ctx, options)
	if s.isExpiryUnknown(false) && result.ExpiredCellCount > 0 { // Some may have expired before the instant.
		result.ExpiredCellCount, result.IsCountPartial = 0, true
	}
	return result, err
}
