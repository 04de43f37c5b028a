package rpc

import (
	"cmp"
	"maps"
	"slices"
)

type replyCallback = func(payload []byte, err error)

// pendingCalls maps the ids of a connection's unanswered calls to their callbacks. Most connections
// have few, which inline holds without the cache misses of a map. The zero value is empty.
type pendingCalls struct {
	inline [4]struct {
		callID  uint32
		onReply replyCallback
	}
	count  int
	others map[uint32]replyCallback
}

// findCall returns nil if callID is absent.
func (p *pendingCalls) findCall(callID uint32) replyCallback {
	if slot := &p.inline[callID%uint32(len(p.inline))]; slot.onReply != nil && slot.callID == callID {
		return slot.onReply
	}
	return p.others[callID]
}

// addCall requires an absent callID.
func (p *pendingCalls) addCall(callID uint32, onReply replyCallback) {
	p.count++
	if slot := &p.inline[callID%uint32(len(p.inline))]; slot.onReply == nil {
		slot.callID, slot.onReply = callID, onReply
	} else if p.others == nil {
		p.others = map[uint32]replyCallback{callID: onReply}
	} else {
		p.others[callID] = onReply
	}
}

// removeCall returns nil if callID is absent.
func (p *pendingCalls) removeCall(callID uint32) (onReply replyCallback) {
	if slot := &p.inline[callID%uint32(len(p.inline))]; slot.onReply != nil && slot.callID == callID {
		onReply, slot.onReply = slot.onReply, nil
	} else if onReply = p.others[callID]; onReply != nil {
		delete(p.others, callID)
	}
	if onReply != nil {
		p.count--
	}
	return onReply
}

// listCallIDs returns the oldest call first.
func (p *pendingCalls) listCallIDs(lastCallID uint32) []uint32 {
	callIDs := slices.Collect(maps.Keys(p.others))
	for _, slot := range p.inline {
		if slot.onReply != nil {
			callIDs = append(callIDs, slot.callID)
		}
	}
	slices.SortFunc(callIDs, func(a, b uint32) int { return cmp.Compare(lastCallID-b, lastCallID-a) })
	return callIDs
}
