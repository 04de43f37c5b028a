package region

import (
	"bytes"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/dedup"
	"github.com/kobalt-grid/regiondb/internal/storage/regionclock"
)

// holdMarkInterval is far below dedup.MinWindow, so a region with a rounding caller always remembers a hold mark.
const holdMarkInterval = 1000 * microsecondsPerMillisecond

// markResult adds a hold mark to the result of mutation if one is due. It reaches the next owner with the request ids.
func (m *millisecondState) markResult(result encodedResult, mutation *row.Mutation, now regionclock.WriteTime) encodedResult {
	interval := now.ClusterTime / holdMarkInterval
	if !m.hasRoundingCaller || mutation.Flags&row.HasRoundingCaller == 0 || interval == m.markedInterval {
		return result
	}
	m.lastUnheldTimestamp = min(m.lastUnheldTimestamp, now.Timestamp) // A clock repair lowers the region's clock.
	marked, isMarked := dedup.AppendHoldMark(result, m.lastUnheldTimestamp)
	if isMarked {
		m.markedInterval = interval
	}
	return marked
}

// inheritMillisecondState continues the holds of the previous owners. The caller holds the mutex.
func (r *Region) inheritMillisecondState() {
	markedTimestamp := r.requestIDs.GetLastUnheldTimestamp()
	r.milliseconds.hasRoundingCaller, r.milliseconds.lastUnheldTimestamp = markedTimestamp != 0, r.clock.GetLastTime().Timestamp
	if markedTimestamp != 0 {
		r.milliseconds.lastUnheldTimestamp = min(markedTimestamp, r.clock.GetLastTime().Timestamp)
	}
}

// raiseCoalescedMarks wraps visit for the request ids of f. The hold marks of a file that covers only
// a part of keys say nothing about the other part's writes, so they rise to the clock of manifest.
func (f *file) raiseCoalescedMarks(keys row.Range, manifest *pb.Manifest, visit func(dedup.Entry)) func(dedup.Entry) {
	if bytes.Equal(f.reference.StartKey, keys.Start) && bytes.Equal(f.reference.EndKey, keys.End) {
		return visit
	}
	return func(entry dedup.Entry) {
		visit(entry.MapResult(func(result []byte) []byte { return dedup.RaiseHoldMark(result, manifest.TimestampMark) }))
	}
}
