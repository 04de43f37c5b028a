package region

import (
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
	marked, isMarked := result.AppendWaitMark(now.Timestamp)
	if isMarked {
		m.markedInterval = interval
	}
	return marked
}
