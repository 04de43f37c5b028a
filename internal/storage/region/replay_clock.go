package region

import (
	"bytes"
	"context"
	"fmt"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/regionclock"
)

// SetReplayRules takes the region's table, or nil. A copy and the table of a restore repeat
// the writes that another table has accepted, so they refuse no timestamp for its lead or granularity.
func (r *Region) SetReplayRules(table *pb.Table) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.clock.SetReplayRules(table)
	r.sourceClock = table.GetFollower().GetSourceClock()
}

// AdvanceClocks raises the region's clock, and its TTL clock if that stands still. Writes pause
// for one flush and one commit, unless both clocks have passed their bounds or will with the next record.
func (r *Region) AdvanceClocks(ctx context.Context, advance *pb.ClockAdvance) error {
	if keys := r.keys.Intersect(row.Range{Start: advance.StartKey, End: advance.EndKey}); !bytes.Equal(keys.Start, r.keys.Start) || !bytes.Equal(keys.End, r.keys.End) {
		return fmt.Errorf("advance the clocks of region %d: it has keys outside start_key=%.64q to end_key=%.64q: %w", r.id, advance.StartKey, advance.EndKey, ErrInvalid)
	}
	if _, isNeeded := r.getAdvancedTime(advance); !isNeeded {
		return nil
	}
	if err := r.pauseWrites(ctx, true); err != nil {
		return err
	}
	defer r.resumeWrites()
	now, _ := r.getAdvancedTime(advance)
	if now.ClusterTime == 0 {
		return fmt.Errorf("advance the clocks of region %d: %w", r.id, errNoClusterTime)
	}
	return r.commitChange(ctx, manifestUpdate{setsClock: true, datesCells: true, update: func(manifest *pb.Manifest) {
		now.StoreInManifest(manifest)
	}})
}

func (r *Region) getAdvancedTime(advance *pb.ClockAdvance) (advanced regionclock.WriteTime, isNeeded bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := r.clock.GetWriteTime()
	advanced = now.AdvanceTo(row.RoundUp(advance.MinTimestamp, now.Granularity))
	if advanced.ExpiryLimit != 0 {
		advanced.ExpiryLimit = max(advanced.ExpiryLimit, min(advance.MinExpiryTime, now.ClusterTime))
	}
	return advanced, now.ClusterTime == 0 || advanced.Timestamp != now.Timestamp || advanced.ExpiryLimit != now.ExpiryLimit && r.manifest.Schema.HasTTL()
}
