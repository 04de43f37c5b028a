package region

import (
	"cmp"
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

// requestHorizon holds the issue times whose ids a region may have forgotten. The
// floor stays behind cluster time, so no id makes the region refuse a current one.
type requestHorizon struct {
	floor int64
	// forgotten is sorted and disjoint. It is replaced, never modified.
	forgotten []*pb.IssueTimeRange
}

func getRequestHorizon(manifest *pb.Manifest) requestHorizon {
	return requestHorizon{manifest.RequestFloor, manifest.ForgottenRequests}
}

func (h *requestHorizon) findForgottenRange(issueTime int64) *pb.IssueTimeRange {
	for _, forgotten := range h.forgotten {
		if issueTime >= forgotten.Start && issueTime < forgotten.End {
			return forgotten
		}
	}
	return nil
}

// checkIssueTime returns a StaleRequestError if an id of issueTime may be forgotten.
func (h *requestHorizon) checkIssueTime(issueTime, now int64) error {
	forgotten := h.findForgottenRange(issueTime)
	switch {
	case issueTime < max(h.floor, 1) || forgotten.GetEnd() > maxIssueTime:
		return &StaleRequestError{RegionTime: max(h.floor, now, 1)}
	case forgotten != nil && issueTime-now > correctClockLead.Microseconds():
		// A client of release 0.2.0 moves its id clock only forward.
		return &StaleRequestError{RegionTime: forgotten.End}
	}
	return nil
}

// skipForgotten returns a visitor that omits the entries in forgotten ranges.
func (h *requestHorizon) skipForgotten(visit func(requestEntry)) func(requestEntry) {
	return func(entry requestEntry) {
		if h.findForgottenRange(entry.group.issueTime) == nil {
			visit(entry)
		}
	}
}

// forgetRange covers the issue times [start, end) if they are at least window in the
// past or far in the future, and reports whether it did.
func (h *requestHorizon) forgetRange(start, end, now int64, window time.Duration) bool {
	switch {
	case end <= now-window.Microseconds():
		h.floor = max(h.floor, end)
	case start-now > maxRetainedLead.Microseconds():
		h.forgotten = uniteIssueTimeRanges(h.forgotten, []*pb.IssueTimeRange{{Start: start, End: end}})
	default:
		return false
	}
	return true
}

// followTime drops a forgotten range that has lapsed, and lowers a floor that
// release 0.2.0 or a step of cluster time has left in the future.
func (h *requestHorizon) followTime(now int64) {
	if lead := maxRetainedLead.Microseconds(); now != 0 && h.floor-now > lead {
		h.forgotten = uniteIssueTimeRanges(h.forgotten, []*pb.IssueTimeRange{{Start: h.floor - lead, End: h.floor}})
		h.floor = now >> bucketTimeBits << bucketTimeBits
	}
	if len(h.forgotten) > 0 && h.forgotten[0].End <= now {
		h.forgotten = h.forgotten[1:]
	}
}

// uniteIssueTimeRanges closes the smallest gaps until maxForgottenRangeCount ranges remain.
func uniteIssueTimeRanges(left, right []*pb.IssueTimeRange) []*pb.IssueTimeRange {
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
