package backup

import (
	"cmp"
	"context"
	"fmt"
	"math"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/consumer"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// inferExpiryHolds sets j.mayLackHolds. It adds the cluster's own holds of expiry to a backup and to
// segments that record none, as those of release 0.4.0 do. The holds of another cluster are unknown.
func (j *restoreJob) inferExpiryHolds(ctx context.Context) error {
	hasVersion3 := clusterversion.Version(j.manifest.ClusterVersion) >= clusterversion.V3
	if j.manifest.ClusterId != j.clusterID {
		j.mayLackHolds = j.replay != nil && (j.replay.lacksDefinition || !hasVersion3)
		return nil
	}
	now, err := consumer.GetClusterTime(ctx, j.cluster, "")
	if err != nil {
		return err
	}
	j.mayLackHolds = !hasVersion3 && !now.FollowsV3(j.manifest.Parts[0].SnapshotId)
	if !j.manifest.Table.Schema.HasTTL() {
		return nil
	}
	backupTime := j.manifest.UnixMicroseconds
	// A backup that is dated ahead of its snapshot can precede the hold that contains its date.
	if backupTime > now.UnixMicroseconds || isDatedByCursor(j.manifest) {
		return nil
	}
	if hold, isHeld := consumer.FindExpiryHold(now.ExpiryHolds, backupTime); isHeld {
		for _, part := range j.manifest.Parts {
			if mayPrecedeHold(part.Manifest, hold) {
				j.ambiguousHold = &hold
			} else {
				part.Manifest.HoldTime = cmp.Or(part.Manifest.HoldTime, hold.Start)
			}
		}
	}
	if j.replay != nil && j.replay.lacksDefinition && len(j.replay.expiryHolds) == 0 {
		j.replay.expiryHolds = now.ExpiryHolds
	}
	return nil
}

// mayPrecedeHold reports whether a part that is dated into hold could be from an earlier hold whose clocks
// were ahead. Its TTL clock then precedes the last checkpoint of cluster time before hold. So does that
// of a part of hold whose region was empty or unavailable at that checkpoint.
func mayPrecedeHold(part *pb.Manifest, hold client.TimeRange) bool {
	expiryTime := min(part.TimestampMark, cmp.Or(part.ExpiryLimit, part.TimestampMark))
	return part.HoldTime == 0 && len(part.Files) > 0 && expiryTime < hold.Start-pb.TimeCheckpointInterval.Microseconds()
}

// getBaseTime returns pointintime.ReplayTimes.BaseTime. A backup that may precede a hold is no base of that hold.
func (j *restoreJob) getBaseTime() int64 {
	if j.ambiguousHold != nil {
		return j.ambiguousHold.Start - 1
	}
	return j.manifest.UnixMicroseconds
}

// checkAmbiguousExpiry follows the import. It refuses a backup with cells that exist only if it is from the current hold.
func (j *restoreJob) checkAmbiguousExpiry() error {
	cellCount := j.expiredCellCount.Load()
	if j.ambiguousHold == nil || j.ambiguousHold.End != math.MaxInt64 || cellCount == 0 {
		return nil
	}
	return fmt.Errorf("backup %s does not record whether it is from the current hold of expiry, so %d of its cells may have expired before that hold; "+
		"pass --no-ttl to keep them, or repeat this after `regiondb clock confirm`; no table was changed", formatID(j.manifest), cellCount)
}

// findFrozenClocks precedes the import. If the replay ends in a freeze of expiry that the backup precedes, it
// returns the TTL clocks in the first later backup of that freeze, if any, and marks the parts as of that freeze.
func (j *restoreJob) findFrozenClocks(ctx context.Context) ([]*pb.FrozenClock, error) {
	if j.replay == nil || j.mayLackHolds {
		return nil, nil
	}
	freeze, isFrozen := consumer.FindExpiryHold(j.replay.expiryHolds, j.replay.instant)
	if !isFrozen || pb.ListFrozenClocks(j.manifest.Parts, freeze.Start) != nil {
		return nil, nil
	}
	manifests, err := listManifests(ctx, j.store, completeDirectory)
	for _, stored := range manifests {
		if stored.source != formatSource(j.manifest.ClusterId, j.manifest.Table.Name) || stored.id <= formatID(j.manifest) {
			continue
		}
		later, err := readManifest(ctx, j.store, stored.Object)
		if err != nil || later.Table.Id != j.manifest.Table.Id {
			continue // Without the clocks, the replay refuses what depends on them.
		}
		if clocks := pb.ListFrozenClocks(later.Parts, freeze.Start); clocks != nil {
			for _, part := range j.manifest.Parts {
				part.Manifest.HoldTime = freeze.Start
			}
			return clocks, nil
		}
	}
	return nil, err
}
