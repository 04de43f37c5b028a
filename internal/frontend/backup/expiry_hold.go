package backup

import (
	"cmp"
	"context"

	"github.com/kobalt-grid/regiondb/internal/frontend/consumer"
)

// inferExpiryHolds adds the cluster's own holds of expiry to a backup and to segments that record
// none, as those of release 0.4.0 do. The holds of another cluster are unknown.
func (j *restoreJob) inferExpiryHolds(ctx context.Context) error {
	if j.manifest.ClusterId != j.clusterID || !j.manifest.Table.Schema.HasTTL() {
		return nil
	}
	now, err := consumer.GetClusterTime(ctx, j.cluster, "")
	if err != nil {
		return err
	}
	backupTime := j.manifest.UnixMicroseconds
	// A backup that is dated ahead of its snapshot can precede the hold that contains its date.
	if backupTime > now.UnixMicroseconds || isDatedByCursor(j.manifest) {
		return nil
	}
	if hold, isHeld := consumer.FindExpiryHold(now.ExpiryHolds, backupTime); isHeld {
		for _, part := range j.manifest.Parts {
			part.Manifest.HoldTime = cmp.Or(part.Manifest.HoldTime, hold.Start)
		}
	}
	if j.replay != nil && j.replay.definition == nil && len(j.replay.expiryHolds) == 0 {
		j.replay.expiryHolds = now.ExpiryHolds
	}
	return nil
}
