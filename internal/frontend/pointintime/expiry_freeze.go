package pointintime

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/consumer"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// In a freeze of expiry, each region's TTL clock stops at a time of its own. Only a snapshot or
// backup that was cut during the freeze has those times.

// estimateExpiryTime returns the source's TTL clock at the instant, or zero if each region keeps that of its base.
func (s *Staging) estimateExpiryTime(ctx context.Context) (int64, error) {
	if _, isFrozen := consumer.FindExpiryFreeze(s.times.ExpiryFreezes, s.times.Instant); isFrozen {
		return 0, nil
	}
	expiryTime := min(s.times.Instant, cmp.Or(s.times.MaxExpiryTime, s.times.Instant))
	if !s.times.IsLocal { // Another cluster's TTL clocks have not stopped with those of this one.
		return expiryTime, nil
	}
	// A segment that was written without a leader does not show the current freeze.
	now, err := consumer.GetClusterTime(ctx, s.cluster, "")
	freeze, _ := consumer.FindExpiryFreeze(now.ExpiryFreezes, now.UnixMicroseconds)
	return min(expiryTime, cmp.Or(freeze.Start, expiryTime)), err
}

// applyFrozenClocks advances each key range to its frozen TTL clock, or to the instant if its server was still running then.
func (s *Staging) applyFrozenClocks(ctx context.Context) error {
	var reports []consumer.FamilyReport
	for _, frozen := range s.times.FrozenClocks {
		if keys := row.Range(s.Keys).Intersect(row.Range{Start: frozen.StartKey, End: frozen.EndKey}); !keys.IsEmpty() {
			reports = append(reports, consumer.FamilyReport{Keys: keys, ExpiryTime: min(frozen.ExpiryTime, s.times.Instant), HasExpiryTime: true})
		}
	}
	if reports == nil {
		return nil
	}
	return s.expireRanges(ctx, reports)
}

// isExpiryUnknown reports whether the clone may have cells that had expired at the instant.
// isTTLRaised is set if the target retains cells for longer than the source did.
func (s *Staging) isExpiryUnknown(isTTLRaised bool) bool {
	_, isFrozen := consumer.FindExpiryFreeze(s.times.ExpiryFreezes, s.times.Instant)
	if s.hasFrozenClocks {
		// A base without a recorded freeze may be from an earlier one whose clocks were ahead. The target's TTL then expires its cells.
		return s.hasTTL() && s.times.MayLackFreezes && isTTLRaised
	}
	return s.hasTTL() && (isFrozen || s.times.MayLackFreezes)
}

// acceptUnknownExpiry reports whether the caller accepts cells that may have expired, and notifies it.
func (s *Staging) acceptUnknownExpiry() bool {
	if s.times.OnUnknownExpiry != nil {
		s.times.OnUnknownExpiry()
	}
	return s.times.OnUnknownExpiry != nil
}

// checkUnknownExpiry refuses a restore whose rows depend on a TTL clock that the base lacks.
func (s *Staging) checkUnknownExpiry(ctx context.Context, isTTLRaised bool) error {
	if !s.isExpiryUnknown(isTTLRaised) {
		return nil
	}
	now, err := consumer.GetClusterTime(ctx, s.cluster, s.Name)
	if _, isFrozen := consumer.FindExpiryFreeze(now.ExpiryFreezes, now.UnixMicroseconds); err != nil || !isFrozen && !isTTLRaised {
		return err // The target expires every cell that was due at the instant.
	}
	key, err := s.findOverdueRow(ctx, s.times.Instant)
	if key == nil || s.acceptUnknownExpiry() {
		return err
	}
	const remedy = "restore this time with its own TTLs into a cluster that does not freeze expiry, or a backup's latest state with --no-ttl --accept-expired-cells"
	if s.times.MayLackFreezes {
		return fmt.Errorf("%w: the snapshot or backup before that time may be of a release up to 0.4.0, which recorded no freeze of expiry, "+
			"so it is unknown whether a cell of row %.64q had expired; restore a snapshot or backup itself; or %s", ErrNotCovered, key, remedy)
	}
	freeze, _ := consumer.FindExpiryFreeze(s.times.ExpiryFreezes, s.times.Instant)
	return fmt.Errorf("%w: expiry was frozen at that time, and no snapshot or backup records whether a cell of row %.64q had expired before the freeze; "+
		"choose a time before %s, or after `regiondb clock confirm`; or %s", ErrNotCovered, key, consumer.FormatTime(freeze.Start), remedy)
}

// checkUnrecordedRaise refuses a raise of a TTL at raiseTime whose TTL clock is unknown, if a cell depends on that.
func (s *Staging) checkUnrecordedRaise(ctx context.Context, raiseTime int64) error {
	key, err := s.findOverdueRow(ctx, raiseTime)
	if key == nil || s.acceptUnknownExpiry() {
		return err
	}
	return fmt.Errorf("%w: a TTL was raised at %s without a record of whether expiry was frozen, as by release 0.4.0, so it is unknown whether a cell of row %.64q had expired; "+
		"choose a time before that, or from the next snapshot or backup on; or restore a backup's latest state with --no-ttl --accept-expired-cells",
		ErrNotCovered, consumer.FormatTime(raiseTime), key)
}

// findOverdueRow returns the key of a staged row with a cell whose TTL had ended at expiryTime, or nil.
func (s *Staging) findOverdueRow(ctx context.Context, expiryTime int64) ([]byte, error) {
	for _, family := range s.families {
		if family.TTL == 0 {
			continue
		}
		selection := &client.Selection{Families: [][]byte{[]byte(family.Name)}, OmitValues: true}
		for staged, err := range s.cluster.Table(s.Name).Scan(ctx, s.Keys, client.ScanOptions{Selection: selection}) {
			if err != nil {
				return nil, err
			}
			for index, cell := range staged.Cells {
				newerIndex := index - family.MinVersions
				if newerIndex >= 0 && staged.Cells[newerIndex].GetColumn().Compare(cell.GetColumn()) == 0 && cell.Timestamp <= expiryTime-family.TTL.Microseconds() {
					return slices.Clone(staged.Key), nil
				}
			}
		}
	}
	return nil, nil
}
