package rpc

import (
	"cmp"
	"slices"
)

// replyHandler receives the payload of a call's reply, or its error.
type replyHandler = func(payload []byte, err error)

// callTable holds a connection's unanswered calls, each in the slot that the low bits of its id
// select. Unlike a map, it needs no memory outside of the connection for a few calls, which
// saves a mostly idle connection several cache misses a request. It must not be copied.
type callTable struct {
	// slots has a power of two as its length, and is at most half full.
	slots       []callSlot
	inlineSlots [4]callSlot
	callCount   int
	lastCallID  uint32
}

// callSlot is free if onReply is nil.
type callSlot struct {
	callID  uint32
	onReply replyHandler
}

func (t *callTable) getSlot(callID uint32) *callSlot {
	return &t.slots[callID&uint32(len(t.slots)-1)]
}

// addCall returns the next id whose slot is free, so ids repeat only after a wrap-around.
func (t *callTable) addCall(onReply replyHandler) (callID uint32) {
	if previous := t.slots; previous == nil {
		t.slots = t.inlineSlots[:]
	} else if 2*t.callCount == len(previous) {
		t.slots = make([]callSlot, 2*len(previous))
		for _, slot := range previous {
			if slot.onReply != nil {
				*t.getSlot(slot.callID) = slot
			}
		}
		clear(previous)
	}
	for t.lastCallID++; t.getSlot(t.lastCallID).onReply != nil; {
		t.lastCallID++
	}
	*t.getSlot(t.lastCallID) = callSlot{t.lastCallID, onReply}
	t.callCount++
	return t.lastCallID
}

func (t *callTable) containsCall(callID uint32) bool {
	return t.callCount > 0 && t.getSlot(callID).callID == callID && t.getSlot(callID).onReply != nil
}

// removeCall returns nil if the table lacks the call.
func (t *callTable) removeCall(callID uint32) (onReply replyHandler) {
	if t.containsCall(callID) {
		slot := t.getSlot(callID)
		onReply, slot.onReply = slot.onReply, nil
		t.callCount--
	}
	return onReply
}

// removeAllCalls returns the calls, oldest first.
func (t *callTable) removeAllCalls() []callSlot {
	calls := slices.DeleteFunc(slices.Clone(t.slots), func(slot callSlot) bool { return slot.onReply == nil })
	slices.SortFunc(calls, func(a, b callSlot) int { return cmp.Compare(t.lastCallID-b.callID, t.lastCallID-a.callID) })
	*t = callTable{}
	return calls
}
