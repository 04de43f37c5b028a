package dedup

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// An id that is at most maxRetainedLead ahead of cluster time is remembered until
	// the floor passes it. One that is further ahead enters a forgotten range.
	maxRetainedLead = 10 * time.Minute
	// A forgotten range refuses no id within correctClockLead of cluster time, so
	// it has lapsed when the clients with correct clocks reach it.
	correctClockLead       = time.Minute
	maxForgottenRangeCount = 8
)

// Horizon holds the issue times whose ids a region may have forgotten. The
// floor stays behind cluster time, so no id makes the region refuse a current one.
type Horizon struct {
	Floor int64
	// Forgotten is sorted and disjoint. It is replaced, never modified.
	Forgotten []*pb.IssueTimeRange
}

// GetHorizon returns the horizon that manifest stores.
func GetHorizon(manifest *pb.Manifest) Horizon {
	return Horizon{manifest.RequestFloor, manifest.ForgottenRequests}
}

func (h *Horizon) findForgottenRange(issueTime int64) *pb.IssueTimeRange {
	for _, forgotten := range h.Forgotten {
		if issueTime >= forgotten.Start && issueTime < forgotten.End {
			return forgotten
		}
	}
	return nil
}

// checkIssueTime returns a StaleRequestError if an id of issueTime may be forgotten.
func (h *Horizon) checkIssueTime(issueTime, now int64) error {
	forgotten := h.findForgottenRange(issueTime)
	switch {
	case issueTime < max(h.Floor, 1) || forgotten.GetEnd() > maxIssueTime:
		return &StaleRequestError{RegionTime: max(h.Floor, now, 1)}
	case forgotten != nil && issueTime-now > correctClockLead.Microseconds():
		// A client of release 0.2.0 moves its id clock only forward.
		return &StaleRequestError{RegionTime: forgotten.End}
	}
	return nil
}

// SkipForgotten returns a visitor that omits the entries in forgotten ranges.
func (h *Horizon) SkipForgotten(visit func(Entry)) func(Entry) {
	return func(entry Entry) {
		if h.findForgottenRange(entry.group.issueTime) == nil {
			visit(entry)
		}
	}
}

// forgetRange covers the issue times [start, end) if they are at least window in the
// past or far in the future, and reports whether it did.
func (h *Horizon) forgetRange(start, end, now int64, window time.Duration) bool {
	switch {
	case end <= now-window.Microseconds():
		h.Floor = max(h.Floor, end)
	case start-now > maxRetainedLead.Microseconds():
		h.Forgotten = UniteIssueTimeRanges(h.Forgotten, []*pb.IssueTimeRange{{Start: start, End: end}})
	default:
		return false
	}
	return true
}

// FollowTime drops a forgotten range that has lapsed, and lowers a floor that
// release 0.2.0 or a step of cluster time has left in the future.
func (h *Horizon) FollowTime(now int64) {
	if lead := maxRetainedLead.Microseconds(); now != 0 && h.Floor-now > lead {
		h.Forgotten = UniteIssueTimeRanges(h.Forgotten, []*pb.IssueTimeRange{{Start: h.Floor - lead, End: h.Floor}})
		h.Floor = now >> bucketTimeBits << bucketTimeBits
	}
	if len(h.Forgotten) > 0 && h.Forgotten[0].End <= now {
		h.Forgotten = h.Forgotten[1:]
	}
}

// UniteIssueTimeRanges closes the smallest gaps until maxForgottenRangeCount ranges remain.
func UniteIssueTimeRanges(left, right []*pb.IssueTimeRange) []*pb.IssueTimeRange {
	united := slices.Concat(left, right)
	slices.SortFunc(united, func(a, b *pb.IssueTimeRange) int { return cmp.Compare(a.Start, b.Start) })
	getGap := func(index int) int64 { return united[index+1].Start - united[index].End }
	for len(united) > 1 {
		closest := 0
		for index := range len(united) - 1 {
			if getGap(index) < getGap(closest) {
				closest = index
			}
		}
		if getGap(closest) > 0 && len(united) <= maxForgottenRangeCount {
			break
		}
		joined := &pb.IssueTimeRange{Start: united[closest].Start, End: max(united[closest].End, united[closest+1].End)}
		united = slices.Replace(united, closest, closest+2, joined)
	}
	return united
}

// StaleRequestError refuses a request id that is too old to tell whether an
// earlier attempt applied it.
type StaleRequestError struct {
	// RegionTime is an issue time, in microseconds, that the region accepts.
	RegionTime int64
}

func (e *StaleRequestError) Error() string {
	return fmt.Sprintf("request id is older than the retry window: regionTime=%d", e.RegionTime)
}
