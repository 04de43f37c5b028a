package admission

import "time"

// roundRobin is a list of waiters in arrival order, or a rotation of roundRobins. It may hold
// waiters that have left their Queue.
type roundRobin struct {
	waiters  []*Waiter
	keys     []any
	children map[any]*roundRobin
}

func (r *roundRobin) pushWaiter(keys []any, waiter *Waiter) {
	if len(keys) == 0 {
		r.waiters = append(r.waiters, waiter)
		return
	}
	if r.children == nil {
		r.children = map[any]*roundRobin{}
	}
	if r.children[keys[0]] == nil {
		r.children[keys[0]], r.keys = &roundRobin{}, append(r.keys, keys[0])
	}
	r.children[keys[0]].pushWaiter(keys[1:], waiter)
}

// findOldest returns the first waiter of the list whose turn it is, or nil. It drops what precedes that one.
func (r *roundRobin) findOldest() *Waiter {
	for ; len(r.waiters) > 0; r.waiters[0], r.waiters = nil, r.waiters[1:] {
		if !r.waiters[0].hasLeft {
			return r.waiters[0]
		}
	}
	for ; len(r.keys) > 0; r.keys = r.keys[1:] {
		if waiter := r.children[r.keys[0]].findOldest(); waiter != nil {
			return waiter
		}
		delete(r.children, r.keys[0])
	}
	return nil
}

// skipKeyOf ends the turn of the first key, if other has that key too.
func (r *roundRobin) skipKeyOf(other *roundRobin) {
	if len(r.keys) > 1 && other.children[r.keys[0]] != nil {
		r.keys = append(r.keys[1:], r.keys[0])
	}
}

// popWaiter follows findOldest, and removes its result. If recentTime is not zero, it prefers
// the last waiter of that list, if that one has a timeout and has arrived since.
func (r *roundRobin) popWaiter(recentTime time.Time) (waiter *Waiter) {
	if last := len(r.waiters) - 1; last >= 0 {
		if waiter = r.waiters[last]; !recentTime.IsZero() && !waiter.hasLeft && waiter.terms.Timeout > 0 && waiter.arrivalTime.After(recentTime) {
			r.waiters[last], r.waiters = nil, r.waiters[:last]
		} else {
			waiter, r.waiters[0], r.waiters = r.waiters[0], nil, r.waiters[1:]
		}
		return waiter
	}
	key, child := r.keys[0], r.children[r.keys[0]]
	waiter, r.keys = child.popWaiter(recentTime), r.keys[1:]
	if child.findOldest() != nil {
		r.keys = append(r.keys, key)
	} else {
		delete(r.children, key)
	}
	return waiter
}
