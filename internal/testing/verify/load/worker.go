package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/testing/verify/history"
)

const (
	// One operation in shortTimeoutPeriod has a timeout of up to maxShortTimeout,
	// so that failovers leave writes with unknown outcomes.
	shortTimeoutPeriod = 16
	maxShortTimeout    = 500 * time.Millisecond

	maxRowsPerRequest  = 8
	maxDeletedKeyCount = 8
	maxScannedKeyCount = 150
	maxPageRows        = 10
)

// weightedActions lists each action in proportion to its frequency.
var weightedActions = []history.Action{
	history.ActionPut, history.ActionPut, history.ActionPut, history.ActionReplace,
	history.ActionIncrement, history.ActionIncrement, history.ActionIncrement,
	history.ActionAppend, history.ActionAppend, history.ActionAppend,
	history.ActionCompareAndSet, history.ActionCompareAndSet, history.ActionCompareAndSet,
	history.ActionDeleteRow, history.ActionDeleteFamily, history.ActionDeleteRegister,
}

// worker issues random operations, one at a time.
type worker struct {
	session
	load   *Load
	random *rand.Rand
	// ranks makes a few rows contended, and leaves most rows unchanged for long
	// enough to be read from files.
	ranks      *rand.Zipf
	valueCount int
}

func newWorker(load *Load, session session, random *rand.Rand) *worker {
	return &worker{session: session, load: load, random: random, ranks: rand.NewZipf(random, 1.2, 8, uint64(len(load.popularKeys)-load.timedKeyCount-1))}
}

func (w *worker) runOperations(ctx context.Context) {
	for clock.Sleep(ctx, drawPause(w.random, w.load.options.ThinkTime)) {
		timeout := operationTimeout
		if w.random.IntN(shortTimeoutPeriod) == 0 {
			timeout = drawPause(w.random, maxShortTimeout/2)
		}
		operationCtx, cancel := context.WithTimeout(ctx, timeout)
		_ = w.issueOperation(operationCtx) // The history holds the error.
		cancel()
	}
}

func (w *worker) issueOperation(ctx context.Context) error {
	switch permille := w.random.IntN(1000); {
	case permille < 350:
		return w.readRows(ctx, w.drawReadKey())
	case permille < 420:
		return w.readRows(ctx, drawSeveral(w.random, w.drawReadKey)...)
	case permille < 450:
		return w.writeThroughTwoClients(ctx)
	case permille < 820:
		return w.writeRows(ctx, w.drawWrite())
	case permille < 880:
		return w.writeRows(ctx, w.drawWritesOfOneRow()...)
	case permille < 930:
		return w.writeRows(ctx, drawSeveral(w.random, w.drawWrite)...)
	case permille < 935:
		return w.deleteRange(ctx, w.drawRange(maxDeletedKeyCount))
	case permille < 997:
		return w.scanRange(ctx, w.drawScan(), 0)
	default:
		return w.scanRange(ctx, w.drawScan(), w.load.options.ThinkTime/2)
	}
}

func drawSeveral[T any](random *rand.Rand, draw func() T) []T {
	drawn := make([]T, 2+random.IntN(maxRowsPerRequest-1))
	for index := range drawn {
		drawn[index] = draw()
	}
	return drawn
}

func (w *worker) drawReadKey() string {
	if w.random.IntN(3) == 0 {
		return w.load.popularKeys[w.random.IntN(len(w.load.popularKeys))]
	}
	return w.getRecentKey(w.random.Int())
}

// drawWritesOfOneRow returns a batch of which some entries may be refused.
func (w *worker) drawWritesOfOneRow() []Write {
	key := w.drawWriteKey()
	return drawSeveral(w.random, func() Write {
		write := w.drawWriteOf(key)
		write.NamesUnusedFamily = write.Action == history.ActionPut || write.Action == history.ActionAppend && w.random.IntN(2) == 0
		return write
	})
}

func (w *worker) drawWriteKey() string { return w.load.popularKeys[w.ranks.Uint64()] }

func (w *worker) drawWrite() Write { return w.drawWriteOf(w.drawWriteKey()) }

func (w *worker) drawWriteOf(key string) Write {
	write := Write{Key: key, Mutation: history.Mutation{Action: weightedActions[w.random.IntN(len(weightedActions))]}}
	if write.Action == history.ActionReplace {
		if choice := w.random.IntN(4); choice == 0 && w.load.hasTTL {
			write.Action, write.Timestamp = history.ActionReplaceExpired, w.load.getTimestamp(expiredAge)
		} else if choice == 1 {
			write.Timestamp = w.load.getTimestamp(liveAge)
		}
	}
	switch write.Action {
	case history.ActionIncrement:
		write.Delta = 1 + w.random.Int64N(1000)
	case history.ActionCompareAndSet:
		write.Expected = w.getRegister(write.Key)
		fallthrough
	case history.ActionPut, history.ActionReplace, history.ActionReplaceExpired, history.ActionAppend:
		w.valueCount++
		write.Value = fmt.Sprintf("%s-%d;", w.name, w.valueCount)
	}
	return write
}

// drawRange returns up to maxKeyCount keys, open-ended at the ends of the table.
func (w *worker) drawRange(maxKeyCount int) history.Range {
	keys := w.history.Keys
	length := 1 + w.random.IntN(min(maxKeyCount, len(keys)))
	end := 1 + w.random.IntN(len(keys)+length-1)
	var drawn history.Range
	if end > length {
		drawn.Start = keys[end-length]
	}
	if end < len(keys) {
		drawn.End = keys[end]
	}
	return drawn
}

func (w *worker) drawScan() history.Range {
	drawn := w.drawRange(maxScannedKeyCount)
	drawn.Reverse, drawn.PageRows = w.random.IntN(2) == 0, w.random.IntN(maxPageRows+1)
	if w.random.IntN(2) == 0 {
		drawn.Limit = 1 + w.random.IntN(2*maxPageRows)
	}
	return drawn
}
