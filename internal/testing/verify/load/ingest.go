package load

import (
	"context"
	"iter"
	"slices"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/testing/verify/history"
)

const (
	// An ingestion flushes its regions. It is rare, so that failovers still replay logs.
	ingestionPauseFactor = 60
	// A run has up to maxRowsPerRequest of maxIngestedKeyCount adjacent rows.
	maxIngestedKeyCount = 100
	// fillerBytes make an upload take several steps.
	fillerBytes = 256 << 10
)

// ingestedActions have the same effect at any timestamp, as that of an ingested cell
// precedes its commit.
var ingestedActions = []history.Action{
	history.ActionReplace, history.ActionReplaceExpired, history.ActionDeleteRow, history.ActionDeleteFamily, history.ActionDeleteRegister,
}

// runIngestions does nothing unless the worker has the native client.
func (w *worker) runIngestions(ctx context.Context) {
	store, isNative := w.store.(nativeStore)
	for isNative && clock.Sleep(ctx, drawPause(w.random, ingestionPauseFactor*w.load.options.ThinkTime)) {
		operationCtx, cancel := context.WithTimeout(ctx, operationTimeout)
		writes := w.drawSortedRun()
		w.ingestRows(operationCtx, store.table, writes)
		_ = w.readRows(operationCtx, writes[0].Key, writes[len(writes)-1].Key) // The history holds the error.
		cancel()
	}
}

// drawSortedRun begins by replacing a contended row.
func (w *worker) drawSortedRun() (writes []Write) {
	keys := w.history.Keys
	index, _ := slices.BinarySearch(keys, w.drawWriteKey())
	timedKeys := w.load.popularKeys[len(keys)-w.load.timedKeyCount:]
	for actions := ingestedActions[:1]; index < len(keys) && len(writes) < maxRowsPerRequest; {
		if slices.Contains(timedKeys, keys[index]) {
			index++
		} else if write := w.drawWriteOf(keys[index]); slices.Contains(actions, write.Action) {
			writes, actions = append(writes, write), ingestedActions
			index += 1 + w.random.IntN(maxIngestedKeyCount/maxRowsPerRequest)
		}
	}
	return writes
}

// ingestRows records each write when its file is committed. It deletes rows by range tombstones.
func (w *worker) ingestRows(ctx context.Context, table *client.Table, writes []Write) {
	var run client.SortedRun
	var mutations []*client.Mutation
	for _, write := range writes {
		if write.Action == history.ActionDeleteRow {
			run.DeletedRanges = append(run.DeletedRanges, encodeRange(history.Range{Start: write.Key, End: write.Key + "\x00"}))
		} else {
			mutations = append(mutations, w.drawIngestedForm(write)...)
		}
	}
	run.Rows = func([]byte) iter.Seq2[*client.Mutation, error] {
		return func(yield func(*client.Mutation, error) bool) {
			for _, mutation := range mutations {
				if !yield(mutation, nil) {
					return
				}
			}
		}
	}
	call := w.getTime()
	recordWrites := func(endKey []byte, err error) {
		for ; len(writes) > 0 && (history.Range{End: string(endKey)}).Contains(writes[0].Key); writes = writes[1:] {
			w.recordOperation(history.Operation{Kind: history.KindMutate, Client: w.name, Call: call, Key: writes[0].Key, Mutation: writes[0].Mutation}, err)
		}
	}
	run.OnCommit = func(endKey []byte, _ int) { recordWrites(endKey, nil) }
	recordWrites(nil, w.checkDeadlineError(ctx, call, table.Ingest(ctx, run)))
}

// drawIngestedForm sends some replacements as a wide row that spans two steps.
func (w *worker) drawIngestedForm(write Write) []*client.Mutation {
	if write.Action != history.ActionReplace || write.Timestamp != 0 || w.random.IntN(4) > 0 {
		return []*client.Mutation{buildMutation(write)}
	}
	key, value := []byte(write.Key), padValue(write.Value)
	return []*client.Mutation{
		client.NewMutation(key).Set(leftFamily, "filler", make([]byte, fillerBytes)).DeleteRow().Set(leftFamily, pairQualifier, value),
		client.NewMutation(key).Set(rightFamily, pairQualifier, value).Set(stateFamily, registerQualifier, value),
	}
}
