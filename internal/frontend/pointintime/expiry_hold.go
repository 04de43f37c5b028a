package pointintime

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/consumer"
)

// In a hold of expiry, each region's TTL clock stops at a time of its own. Only a base that was
// cut during the hold has those times.

// loadLocalHold sets localHoldTime. Another cluster's TTL clocks have not stopped with those of this one.
func (s *Staging) loadLocalHold(ctx context.Context) error {
	if !s.times.IsLocal {
		return nil
	}
	now, err := consumer.GetClusterTime(ctx, s.cluster, "")
	hold, _ := consumer.FindExpiryHold(now.ExpiryHolds, now.UnixMicroseconds)
	s.localHoldTime = hold.Start
	return err
}

// estimateExpiryTime returns the source's TTL clock at a changeTime for which nothing records it. The
// changes and segments of releases up to 0.4.0 show no hold, and neither do segments that were written without a leader.
func (s *Staging) estimateExpiryTime(changeTime int64) int64 {
	if hold, isHeld := consumer.FindExpiryHold(s.times.ExpiryHolds, changeTime); isHeld && hold.Contains(s.times.BaseTime) {
		return 0 // Each region keeps the TTL clock of its base.
	}
	return min(changeTime, cmp.Or(s.localHoldTime, changeTime))
}

// findHoldAfterBase returns the hold that contains the instant but not the base, if a family has a TTL.
func (s *Staging) findHoldAfterBase() (_ client.TimeRange, isFound bool) {
	hold, isHeld := consumer.FindExpiryHold(s.times.ExpiryHolds, s.times.Instant)
	return hold, isHeld && !hold.Contains(s.times.BaseTime) && s.hasTTL()
}

// checkUnknownExpiry refuses a restore whose rows depend on a TTL clock that the base lacks.
// isTTLRaised is set if the target retains cells for longer than the source did.
func (s *Staging) checkUnknownExpiry(ctx context.Context, isTTLRaised bool) error {
	hold, isFound := s.findHoldAfterBase()
	if !isFound {
		return nil
	}
	now, err := consumer.GetClusterTime(ctx, s.cluster, s.Name)
	if _, isHeld := consumer.FindExpiryHold(now.ExpiryHolds, now.UnixMicroseconds); err != nil || !isHeld && !isTTLRaised {
		return err // The target expires every cell that was due at the instant.
	}
	if err := s.requireHeldExpiry("expiry was held at that time"); err != nil {
		return err
	}
	key, err := s.findOverdueRow(ctx)
	if err != nil || key == nil {
		return err
	}
	if s.OnUnknownExpiry != nil {
		s.OnUnknownExpiry()
		return nil
	}
	return fmt.Errorf("%w: expiry was held at that time, and no earlier snapshot or backup records whether a cell of row %.64q had expired before the hold; "+
		"choose a time before %s, from the first snapshot or backup after that time on, or after `regiondb clock confirm`; "+
		"or restore this time with its own TTLs into a cluster that does not hold expiry, or a backup's latest state with --no-ttl --accept-expired-cells", ErrNotCovered, key, consumer.FormatTime(hold.Start))
}

// findOverdueRow returns the key of a staged row with a cell whose TTL had ended at the instant, or nil.
func (s *Staging) findOverdueRow(ctx context.Context) ([]byte, error) {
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
				if newerIndex >= 0 && staged.Cells[newerIndex].GetColumn().Compare(cell.GetColumn()) == 0 && cell.Timestamp <= s.times.Instant-family.TTL.Microseconds() {
					return slices.Clone(staged.Key), nil
				}
			}
		}
	}
	return nil, nil
}
