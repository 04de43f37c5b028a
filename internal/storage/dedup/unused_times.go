package dedup

import (
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// minUnusedSpan bounds the number of unused ranges. A smaller step back stays within the window.
const minUnusedSpan = time.Minute

func roundUpToBucket(issueTime int64) int64 {
	return (issueTime + 1<<bucketTimeBits - 1) >> bucketTimeBits << bucketTimeBits
}

// findUnusedRange returns the index of the range that has issueTime, or -1.
func (h *Horizon) findUnusedRange(issueTime int64) int {
	return slices.IndexFunc(h.Unused, func(unused *pb.IssueTimeRange) bool { return unused.Start <= issueTime && issueTime < unused.End })
}

// isUnusedTime reports whether the table is complete for a current issueTime that is below its floor.
func (t *Table) isUnusedTime(issueTime, now int64, window time.Duration) bool {
	return issueTime >= now-window.Microseconds() && issueTime-now <= window.Microseconds() &&
		t.findUnusedRange(issueTime) >= 0 && t.findForgottenRange(issueTime) == nil
}

// listUsedTimes returns the issue times from start to the floor that are not unused.
func (h *Horizon) listUsedTimes(start int64) (used []*pb.IssueTimeRange) {
	for _, unused := range append(slices.Clip(h.Unused), &pb.IssueTimeRange{Start: h.Floor}) {
		if start < unused.Start {
			used = append(used, &pb.IssueTimeRange{Start: start, End: unused.Start})
		}
		start = max(start, unused.End)
	}
	return used
}

// removeUnusedTimes removes the unused times before end.
func (h *Horizon) removeUnusedTimes(end int64) {
	var remaining []*pb.IssueTimeRange
	for _, unused := range h.Unused {
		if start := max(unused.Start, roundUpToBucket(end)); start < unused.End {
			remaining = append(remaining, &pb.IssueTimeRange{Start: start, End: unused.End})
		}
	}
	h.Unused = remaining
}

// GetStorageFloor returns the issue time from which files must keep their ids.
func (h *Horizon) GetStorageFloor() int64 {
	if h.HasIDsBelowFloor && len(h.Unused) > 0 {
		return h.Unused[0].Start
	}
	return h.Floor
}

// AddHorizon makes h cover every issue time that other covers.
func (h *Horizon) AddHorizon(other Horizon) {
	floor := max(h.Floor, other.Floor)
	listCompleteTimes := func(source *Horizon) []*pb.IssueTimeRange {
		return append(slices.Clip(source.Unused), &pb.IssueTimeRange{Start: roundUpToBucket(source.Floor), End: floor})
	}
	var unused []*pb.IssueTimeRange
	for _, left := range listCompleteTimes(h) {
		for _, right := range listCompleteTimes(&other) {
			if start, end := max(left.Start, right.Start), min(left.End, right.End); start < end {
				unused = append(unused, &pb.IssueTimeRange{Start: start, End: end})
			}
		}
	}
	// The ids above the lower floor can be in a range of the other horizon.
	hasIDsBelowFloor := h.HasIDsBelowFloor || other.HasIDsBelowFloor || len(unused) > 0 && unused[len(unused)-1].End > min(h.Floor, other.Floor)
	*h = Horizon{floor, UniteIssueTimeRanges(h.Forgotten, other.Forgotten), unused, hasIDsBelowFloor}
}

// forgetBucket reports whether the horizon covers bucket, or could be made to.
func (t *Table) forgetBucket(bucket *timeBucket, now int64, window time.Duration) bool {
	start, end, previousFloor := bucket.number<<bucketTimeBits, (bucket.number+1)<<bucketTimeBits, t.Floor
	if end <= t.Floor {
		if index := t.findUnusedRange(start); index >= 0 {
			if bucket.idleTime <= window || end > now-window.Microseconds() {
				return false
			}
			t.Unused = slices.Clone(t.Unused)
			t.Unused[index] = &pb.IssueTimeRange{Start: end, End: t.Unused[index].End}
		}
		return true
	}
	if bucket.idleTime <= window || !t.forgetRange(start, end, now, window) {
		return false
	}
	if unusedStart := roundUpToBucket(previousFloor); t.Floor > previousFloor && start-unusedStart >= minUnusedSpan.Microseconds() {
		t.Unused = append(slices.Clip(t.Unused), &pb.IssueTimeRange{Start: unusedStart, End: start})
	}
	return true
}
