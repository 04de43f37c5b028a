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

// inferExpiryFreezes sets j.mayLackFreezes. It adds the cluster's own freezes of expiry to a backup and to
// segments that record none, as those of release 0.4.0 do. The freezes of another cluster are unknown.
func (j *restoreJob) inferExpiryFreezes(ctx context.Context) error {
	hasVersion3 := clusterversion.Version(j.manifest.ClusterVersion) >= clusterversion.V3
	if j.manifest.ClusterId != j.clusterID {
		j.mayLackFreezes = j.replay != nil && (j.replay.lacksDefinition || !hasVersion3)
		return nil
	}
	now, err := consumer.GetClusterTime(ctx, j.cluster, "")
	if err != nil {
		return err
	}
	j.mayLackFreezes = !hasVersion3 && !now.FollowsV3(j.manifest.Parts[0].SnapshotId)
	if !j.manifest.Table.Schema.HasTTL() {
		return nil
	}
	backupTime := j.manifest.UnixMicroseconds
	// A backup that is dated ahead of its snapshot can precede the freeze that contains its date.
	if backupTime > now.UnixMicroseconds || isDatedByCursor(j.manifest) {
		return nil
	}
	if freeze, isFrozen := consumer.FindExpiryFreeze(now.ExpiryFreezes, backupTime); isFrozen {
		for _, part := range j.manifest.Parts {
			if mayPrecedeFreeze(part.Manifest, freeze) {
				j.ambiguousFreeze = &freeze
			} else {
				part.Manifest.FreezeTime = cmp.Or(part.Manifest.FreezeTime, freeze.Start)
			}
		}
	}
	if j.replay != nil && j.replay.lacksDefinition && len(j.replay.expiryFreezes) == 0 {
		j.replay.expiryFreezes = now.ExpiryFreezes
	}
	return nil
}

// mayPrecedeFreeze reports whether a part that is dated into freeze could be from an earlier freeze whose clocks
// were ahead. Its TTL clock then precedes the last checkpoint of cluster time before freeze. So does that
// of a part of freeze whose region was empty or unavailable at that checkpoint.
func mayPrecedeFreeze(part *pb.Manifest, freeze client.TimeRange) bool {
	expiryTime := min(part.TimestampMark, cmp.Or(part.ExpiryLimit, part.TimestampMark))
	return part.FreezeTime == 0 && len(part.Files) > 0 && expiryTime < freeze.Start-pb.TimeCheckpointInterval.Microseconds()
}

// getBaseTime returns pointintime.ReplayTimes.BaseTime. A backup that may precede a freeze is no base of that freeze.
func (j *restoreJob) getBaseTime() int64 {
	if j.ambiguousFreeze != nil {
		return j.ambiguousFreeze.Start - 1
	}
	return j.manifest.UnixMicroseconds
}

// checkAmbiguousExpiry follows the import. It refuses a backup with cells that exist only if it is from the current freeze.
func (j *restoreJob) checkAmbiguousExpiry() error {
	cellCount := j.expiredCellCount.Load()
	if j.ambiguousFreeze == nil || j.ambiguousFreeze.End != math.MaxInt64 || cellCount == 0 {
		return nil
	}
	return fmt.Errorf("backup %s does not record whether it is from the current freeze of expiry, so %d of its cells may have expired before that freeze; "+
		"pass --no-ttl to keep them, or repeat this after `regiondb clock confirm`; no table was changed", formatID(j.manifest), cellCount)
}

// findFrozenClocks precedes the import. If the replay ends in a freeze of expiry that the backup precedes, it
// returns the TTL clocks in the first later backup of that freeze, if any, and marks the parts as of that freeze.
func (j *restoreJob) findFrozenClocks(ctx context.Context) ([]*pb.FrozenClock, error) {
	if j.replay == nil || j.mayLackFreezes {
		return nil, nil
	}
	freeze, isFrozen := consumer.FindExpiryFreeze(j.replay.expiryFreezes, j.replay.instant)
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
				part.Manifest.FreezeTime = freeze.Start
			}
			return clocks, nil
		}
	}
	return nil, err
}
