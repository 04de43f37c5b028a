package dedup

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// An id that is over maxRetainedLead ahead of cluster time is refused, and any other is
	// remembered until the floor passes it. Only a step back of cluster time, or a release
	// before 0.5.0, leaves ids further ahead.
	maxRetainedLead = 10 * time.Minute
	// maxStepLead exceeds each step that cluster time follows without an operator. Ids that are
	// further ahead, or over maxRetainedLead while memory is short, enter a forgotten range.
	maxStepLead = 16 * time.Minute
	// A forgotten range whose end is too far ahead to be an issue time refuses no id within correctClockLead of cluster time.
	correctClockLead       = time.Minute
	maxForgottenRangeCount = 8
)

// Horizon holds the issue times whose ids a region may have forgotten. The
// floor stays behind cluster time, so no id makes the region refuse a current one.
type Horizon struct {
	Floor int64
	// Forgotten is sorted and disjoint. It is replaced, never modified.
	Forgotten []*pb.IssueTimeRange
	// Unused has the issue times below Floor, in whole buckets, of which no id is forgotten. They become
	// current again when cluster time steps forwards and back. It is sorted, and replaced like Forgotten.
	Unused []*pb.IssueTimeRange
	// HasIDsBelowFloor is false only if no applied id is in Unused.
	HasIDsBelowFloor bool
}

// GetHorizon returns the horizon that manifest stores.
func GetHorizon(manifest *pb.Manifest) Horizon {
	return Horizon{manifest.RequestFloor, manifest.ForgottenRequests, manifest.UnusedRequestTimes, manifest.HasRequestsBelowFloor}
}

// StoreInManifest is the inverse of GetHorizon.
func (h *Horizon) StoreInManifest(manifest *pb.Manifest) {
	manifest.RequestFloor, manifest.ForgottenRequests = h.Floor, h.Forgotten
	manifest.UnusedRequestTimes, manifest.HasRequestsBelowFloor = h.Unused, h.HasIDsBelowFloor && len(h.Unused) > 0
}

func (h *Horizon) findForgottenRange(issueTime int64) *pb.IssueTimeRange {
	for _, forgotten := range h.Forgotten {
		if issueTime >= forgotten.Start && issueTime < forgotten.End {
			return forgotten
		}
	}
	return nil
}

// getAcceptedTime returns an issue time that is not refused.
func (h *Horizon) getAcceptedTime(now int64) int64 {
	acceptedTime := max(h.Floor, now, 1)
	if forgotten := h.findForgottenRange(acceptedTime); forgotten != nil && isWithinRetainedLead(forgotten.End, now) {
		return forgotten.End
	}
	return acceptedTime
}

func isWithinRetainedLead(issueTime, now int64) bool {
	return issueTime-now <= maxRetainedLead.Microseconds()
}

// hasLapsed reports whether an id of issueTime is accepted although it is in forgotten, because no client could write otherwise.
func (h *Horizon) hasLapsed(forgotten *pb.IssueTimeRange, issueTime, now int64) bool {
	return !isWithinRetainedLead(forgotten.End, now) && issueTime-h.getAcceptedTime(now) <= correctClockLead.Microseconds()
}

// checkIssueTime returns a StaleRequestError if an id of issueTime may be forgotten, or could not be retained.
func (h *Horizon) checkIssueTime(issueTime, now int64) error {
	switch forgotten := h.findForgottenRange(issueTime); {
	case issueTime < max(h.Floor, 1) || forgotten.GetEnd() > maxIssueTime:
	case forgotten != nil && !h.hasLapsed(forgotten, issueTime, now):
	default:
		return h.checkLead(issueTime, now, maxRetainedLead)
	}
	return &StaleRequestError{RegionTime: h.getAcceptedTime(now)}
}

// checkLead returns a StaleRequestError if issueTime is over maxLead ahead of now, unless that is zero.
func (h *Horizon) checkLead(issueTime, now int64, maxLead time.Duration) error {
	if acceptedTime := h.getAcceptedTime(now); now != 0 && issueTime-acceptedTime > maxLead.Microseconds() {
		return &StaleRequestError{RegionTime: acceptedTime}
	}
	return nil
}

// SkipForgotten returns a visitor that omits the entries that are refused as forgotten at
// now. It omits none if now is zero, because any range may have lapsed.
func (h *Horizon) SkipForgotten(now int64, visit func(Entry)) func(Entry) {
	return func(entry Entry) {
		issueTime := entry.group.issueTime
		if forgotten := h.findForgottenRange(issueTime); forgotten == nil || now == 0 || h.hasLapsed(forgotten, issueTime, now) {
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
	case start-now > maxStepLead.Microseconds(), window == MinWindow && !isWithinRetainedLead(start, now):
		h.Forgotten = UniteIssueTimeRanges(h.Forgotten, []*pb.IssueTimeRange{{Start: start, End: end}})
	default:
		return false
	}
	return true
}

// RaiseFloor refuses every id up to the end of the bucket of issueTime, within which bindToRow moves an id.
func (h *Horizon) RaiseFloor(issueTime int64) {
	h.Floor = max(h.Floor, (issueTime>>bucketTimeBits+1)<<bucketTimeBits)
	h.Unused = nil
}

// FollowTime lowers a floor that release 0.2.0 or a step of cluster time has left in
// the future, and raises the floor over each forgotten range that has left the window.
func (h *Horizon) FollowTime(now int64) {
	if now != 0 && !isWithinRetainedLead(h.Floor, now) {
		h.Forgotten = UniteIssueTimeRanges(h.Forgotten, h.listUsedTimes((h.Floor-maxRetainedLead.Microseconds())>>bucketTimeBits<<bucketTimeBits))
		h.Floor = now >> bucketTimeBits << bucketTimeBits
		h.Unused = nil
	}
	for len(h.Forgotten) > 0 && h.Forgotten[0].End <= now-Window.Microseconds() {
		h.Floor = max(h.Floor, h.Forgotten[0].End)
		h.removeUnusedTimes(h.Forgotten[0].End)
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
// earlier attempt applied it, or too far in the future to be retained.
type StaleRequestError struct {
	// RegionTime is an issue time, in microseconds, that the region accepts.
	RegionTime int64
}

func (e *StaleRequestError) Error() string {
	return fmt.Sprintf("request id is outside the retry window: regionTime=%d", e.RegionTime)
}
