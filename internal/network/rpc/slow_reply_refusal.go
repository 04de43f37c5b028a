package rpc

import (
	"errors"
	"time"
)

var (
	errSlowReply = Errorf(CodeOverloaded, "the connection is slow, and other reads wait for the memory of its replies")
	errSlowLink  = errors.New("the connection is slow, and other reads wait for the memory of the reply that it is receiving")
)

// spillOrRefuseReplies frees the size classes of the replies for which the reserve has no room. If the disk has none
// either, their callers retry, because otherwise all other reads of that size would wait. An error ends the connection.
func (w *frameWriter) spillOrRefuseReplies(batch *buffer, offset int, state *backlog) error {
	if time.Now().After(state.spillRetryTime) {
		if w.spillReplies(batch, offset, state) == nil {
			return nil
		}
		state.spillRetryTime = time.Now().Add(stallTimeout)
	}
	// A fast connection can have a backlog for as long as its caller goes on reading.
	duration := time.Since(state.startTime)
	if duration <= slowBacklogDuration || float64(w.unwrittenBytes.Load()) < float64(state.writtenBytes)/duration.Seconds()*slowBacklogDuration.Seconds() {
		return nil
	}
	hasRefused, err := w.refuseAwaitedReplies(batch)
	if hasRefused {
		w.slowHosts.addPeer(w.conn)
	}
	return err
}

func (b *buffer) holdsAwaitedMemory() bool { return b.endsReply && b.reservations[0].HasWaiters() }

// refuseAwaitedReplies replaces each reply whose memory has waiters by errSlowReply, or fails if one has begun.
// A reply in the reserve has no waiters, so some slow connections always finish.
func (w *frameWriter) refuseAwaitedReplies(batch *buffer) (hasRefused bool, err error) {
	if batch.holdsAwaitedMemory() {
		return true, errSlowLink
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	first := w.first
	w.first, w.last = nil, nil
	for first != nil {
		last := first
		for first.startsReply && !last.endsReply {
			last = last.next
		}
		rest, isAwaited := last.next, last.holdsAwaitedMemory()
		hasRefused = hasRefused || isAwaited
		if last.next = nil; isAwaited && first.startsReply {
			code, payload := encodeError(errSlowReply)
			w.appendFrameLocked(header{callID: decodeHeader(first.data).callID, kind: uint8(code)}, payload, false)
			w.releaseBuffers(first)
		} else {
			w.linkBufferLocked(first)
			if w.last = last; isAwaited {
				err = errSlowLink
			}
		}
		first = rest
	}
	return hasRefused, err
}
