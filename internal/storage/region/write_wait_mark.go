package region

import (
	"bytes"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/dedup"
	"github.com/kobalt-grid/regiondb/internal/storage/regionclock"
)

// waitMarkInterval is far below dedup.MinWindow, so a region with a rounding caller always remembers a wait mark.
const waitMarkInterval = 1000 * microsecondsPerMillisecond

// markResult adds a wait mark to the result of mutation if one is due. It reaches the next owner with the request ids.
func (m *millisecondState) markResult(result dedup.Result, mutation *row.Mutation, now regionclock.WriteTime) dedup.Result {
	interval := now.ClusterTime / waitMarkInterval
	if !m.hasRoundingCaller || mutation.Flags&row.HasRoundingCaller == 0 || interval == m.markedInterval {
		return result
	}
	m.maxEarlyTimestamp = min(m.maxEarlyTimestamp, now.Timestamp) // A clock repair lowers the region's clock.
	marked, isMarked := result.AppendWaitMark(m.maxEarlyTimestamp)
	if isMarked {
		m.markedInterval = interval
	}
	return marked
}

// inheritWaitMark continues the waits of the previous owners, whose last record has lastTimestamp.
func (m *millisecondState) inheritWaitMark(markedTimestamp, lastTimestamp int64) {
	m.hasRoundingCaller, m.maxEarlyTimestamp = markedTimestamp != 0, lastTimestamp
	if m.hasRoundingCaller {
		m.maxEarlyTimestamp = min(markedTimestamp, lastTimestamp)
	}
}

// raiseCoalescedMarks wraps visit for the request ids of f. The wait marks of a file that covers only
// a part of keys say nothing about the other part's writes, so they rise to the clock of manifest.
func (f *file) raiseCoalescedMarks(keys row.Range, manifest *pb.Manifest, visit func(dedup.Entry)) func(dedup.Entry) {
	if bytes.Equal(f.reference.StartKey, keys.Start) && bytes.Equal(f.reference.EndKey, keys.End) {
		return visit
	}
	return func(entry dedup.Entry) { visit(entry.RaiseWaitMark(manifest.TimestampMark)) }
}
