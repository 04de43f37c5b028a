package consumer

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// ClusterTime is the time of a table's cluster, and its discontinuities since the table's creation.
type ClusterTime struct {
	UnixMicroseconds int64
	// ClockSteps are as in client.ChangeBatch. SkippedTimes were passed by forward steps.
	ClockSteps, SkippedTimes []client.TimeRange
	// ExpiryFreezes are the intervals in which the TTL clocks did not advance. A current one ends at math.MaxInt64.
	ExpiryFreezes []client.TimeRange
	ExpiryBound   ExpiryBound
	v3Revision    uint64
}

// ExpiryBound bounds the TTL clocks that a table's regions have reached since a snapshot. Servers that outlive
// the coordinators pass the recorded start of a step or a freeze, so it holds only for some snapshots.
type ExpiryBound struct {
	MaxExpiryTime int64 `json:"max_expiry_time"`
	// StepID and FreezeTime are those of the last backward step. StepID is math.MaxUint64 until that is stored.
	StepID     uint64 `json:"step_id,omitempty"`
	FreezeTime int64  `json:"freeze_time,omitempty"`
}

// GetMaxExpiryTime returns zero unless the snapshot of part follows the step, or was cut in the freeze before it.
func (b ExpiryBound) GetMaxExpiryTime(part *pb.SnapshotPart) int64 {
	if part.SnapshotId > b.StepID || b.FreezeTime != 0 && part.Manifest.FreezeTime == b.FreezeTime {
		return b.MaxExpiryTime
	}
	return 0
}

// FollowsV3 reports whether the cluster's snapshot with snapshotID is known to be from cluster version 3 or later.
// The cluster has then recorded every freeze of expiry since that snapshot.
func (t ClusterTime) FollowsV3(snapshotID uint64) bool {
	return t.v3Revision != 0 && snapshotID > t.v3Revision
}

// GetClusterTime asks the leader. tableName may be empty.
func GetClusterTime(ctx context.Context, cluster *client.Client, tableName string) (ClusterTime, error) {
	response, err := extension.CallAdmin(cluster, ctx, &pb.AdminRequest{Table: tableName, Operation: &pb.AdminRequest_GetClusterTime{GetClusterTime: &pb.Empty{}}})
	result := ClusterTime{UnixMicroseconds: response.GetClusterTime().GetUnixMicroseconds(), v3Revision: response.GetClusterTime().GetV3Revision()}
	tolerance := pb.TimeStepTolerance.Microseconds()
	result.ExpiryBound.MaxExpiryTime = result.UnixMicroseconds
	for _, step := range response.GetClusterTime().GetSteps() {
		if step.IsBackward() {
			maxExpiryTime := max(result.ExpiryBound.MaxExpiryTime, cmp.Or(step.FreezeTime, step.FromMicroseconds)+tolerance)
			result.ExpiryBound = ExpiryBound{maxExpiryTime, cmp.Or(step.Id, math.MaxUint64), step.FreezeTime}
			result.ClockSteps = append(result.ClockSteps, client.TimeRange{Start: step.ToMicroseconds - tolerance, End: step.FromMicroseconds + tolerance})
		} else if start, end := step.FromMicroseconds+tolerance, step.ToMicroseconds-tolerance; start < end {
			result.SkippedTimes = append(result.SkippedTimes, client.TimeRange{Start: start, End: end})
		}
	}
	for _, freeze := range response.GetClusterTime().GetExpiryFreezes() {
		result.ExpiryFreezes = append(result.ExpiryFreezes, client.TimeRange{Start: freeze.FromMicroseconds, End: freeze.ToMicroseconds})
	}
	return result, err
}

// FindExpiryFreeze returns the one of expiryFreezes that contains instant.
func FindExpiryFreeze(expiryFreezes []client.TimeRange, instant int64) (_ client.TimeRange, isFound bool) {
	for _, freeze := range expiryFreezes {
		if freeze.Contains(instant) {
			return freeze, true
		}
	}
	return client.TimeRange{}, false
}

// RaiseTimestampMark returns the highest of mark and the timestamps in changes that their
// region's clock may have assigned. Repeated cells have explicit timestamps, which advance no
// clock, so a table that has received changes needs AdvanceClocks before it accepts other writes.
func RaiseTimestampMark(mark int64, changes []client.Change) int64 {
	for index := range changes {
		maxTimestamp := extension.GetRegionClock(&changes[index]) + pb.MaxClockLead.Microseconds()
		for _, cell := range changes[index].Cells {
			if cell.Timestamp > mark && cell.Timestamp <= maxTimestamp {
				mark = cell.Timestamp
			}
		}
	}
	return mark
}

// AdvanceClocks applies advance to the regions of a table in its key range.
func AdvanceClocks(ctx context.Context, cluster *client.Client, tableName string, advance *pb.ClockAdvance) error {
	maintain := &pb.MaintainRegions{ClockAdvance: advance}
	_, err := extension.CallAdmin(cluster, ctx, &pb.AdminRequest{Table: tableName, Operation: &pb.AdminRequest_MaintainRegions{MaintainRegions: maintain}})
	return err
}

// UniteTimeRanges sorts ranges, and returns their union as sorted, disjoint ranges.
func UniteTimeRanges(ranges []client.TimeRange) (united []client.TimeRange) {
	slices.SortFunc(ranges, func(a, b client.TimeRange) int { return cmp.Compare(a.Start, b.Start) })
	for _, next := range ranges {
		if last := len(united) - 1; last >= 0 && next.Start <= united[last].End {
			united[last].End = max(united[last].End, next.End)
		} else {
			united = append(united, next)
		}
	}
	return united
}
