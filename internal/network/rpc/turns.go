package rpc

import (
	"math/rand/v2"
	"runtime"
	"sync/atomic"
)

const (
	// maxYieldingCount bounds the goroutines of a turnQueue in the run queue.
	maxYieldingCount = 4
	// One turn in samplingPeriod yields although none waits, and so finds a long run queue.
	samplingPeriod = 64
)

// turnQueue keeps client work out of the runtime's run queue, which has no priorities.
// Replication and leases pass that queue several times for each message, and so does a
// goroutine that was preempted with a mutex locked. See journal/overload.md.
//
// While one goroutine yields, all others that want a turn are parked in FIFO order. The
// queue therefore lasts exactly as long as the backlog. No slot is held during a turn.
type turnQueue struct {
	slots        chan struct{}
	waitingCount atomic.Int64
}

func newTurnQueue() *turnQueue { return &turnQueue{slots: make(chan struct{}, maxYieldingCount)} }

func (q *turnQueue) shouldYield() bool {
	return q.waitingCount.Load() > 0 || rand.N(samplingPeriod) == 0
}

// waitForTurn lets the earlier callers and the other runnable goroutines run.
func (q *turnQueue) waitForTurn() {
	q.waitingCount.Add(1)
	q.slots <- struct{}{}
	runtime.Gosched()
	<-q.slots
	q.waitingCount.Add(-1)
}

// WaitForTurn precedes work for a detached call of a fair server that may have been
// resumed together with many others. It returns at once unless the server has a backlog.
func (s *Server) WaitForTurn() {
	if s.turns.shouldYield() {
		s.turns.waitForTurn()
	}
}
