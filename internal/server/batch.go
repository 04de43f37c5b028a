package server

import (
	"cmp"
	"sync"

	"github.com/kobalt-grid/regiondb/internal/row"
	"github.com/kobalt-grid/regiondb/internal/rpc"
	"github.com/kobalt-grid/regiondb/internal/wire"
)

// mutationBatch submits every entry before it waits, so that they share syncs.
type mutationBatch struct {
	server  *Server
	from    caller
	request wire.MutateRequest
	pending sync.WaitGroup
	// latestWrites holds the last entry of each key. It is nil if keys are distinct.
	latestWrites map[string]*batchWrite
}

// batchWrite is one entry of a mutationBatch.
type batchWrite struct {
	region              *ownedRegion
	isLogged, isSkipped bool
	// result and err are valid once the batch has no pending write.
	result []byte
	err    error
}

func (s *Server) handleMutateBatch(call *rpc.Call) {
	s.enqueueCall(call, (&mutationBatch{server: s}).serveBatch)
}

func (s *Server) handleMutateSequence(call *rpc.Call) {
	s.enqueueCall(call, (&mutationBatch{server: s, latestWrites: map[string]*batchWrite{}}).serveBatch)
}

func (b *mutationBatch) serveBatch(from caller, payload []byte, responder rpc.Responder) {
	entries, err := wire.DecodeBatch(nil, payload)
	if err != nil {
		responder.ReplyError(err)
		return
	}
	b.from = from
	writes := make([]batchWrite, len(entries))
	for index, entry := range entries {
		b.submitEntry(&writes[index], entry)
	}
	b.pending.Wait()
	var reply []byte
	for index := range writes {
		reply = writes[index].appendOutcome(reply)
	}
	responder.Reply(reply)
}

func (b *mutationBatch) submitEntry(w *batchWrite, entry []byte) {
	request := &b.request
	if w.err = request.Decode(entry); w.err != nil {
		return
	}
	var previous *batchWrite
	if b.latestWrites != nil {
		previous = b.latestWrites[string(request.Target.Key)]
		b.latestWrites[string(request.Target.Key)] = w
	}
	if w.isSkipped = previous != nil && !b.waitUntilLogged(previous); w.isSkipped {
		return
	}
	if w.region, w.err = b.server.admitWrite(&b.from, &request.Target); w.err != nil {
		return
	}
	// A region that was opened again may have lost the previous write.
	if w.isSkipped = previous != nil && previous.region != w.region; w.isSkipped {
		return
	}
	b.pending.Add(1)
	w.isLogged = w.region.Mutate(request.ID, request.Target.Key, &request.Mutation, func(result row.Result, err error) {
		w.result, w.err = result.Append(nil), w.region.checkWriteOutcome(err)
		b.pending.Done()
	})
}

// waitUntilLogged reports false if w may never reach the log.
func (b *mutationBatch) waitUntilLogged(w *batchWrite) bool {
	if w.isLogged || w.isSkipped {
		return w.isLogged
	}
	b.pending.Wait()
	return w.err == nil
}

func (w *batchWrite) appendOutcome(reply []byte) []byte {
	if w.isSkipped {
		return wire.AppendSkippedOutcome(reply)
	}
	reply, mark := wire.BeginOutcome(reply)
	err := cmp.Or(w.err, checkResultFits(len(reply), w.result))
	if err == nil {
		reply = append(reply, w.result...)
	}
	return wire.EndOutcome(reply, mark, err)
}
