package rpc

import (
	"context"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kobalt-grid/regiondb/internal/network/transport"
)

const (
	// passBytes bounds the quanta in one pass over the run queue to a few milliseconds of work.
	// With much less, a scan or a compaction, which runs for 10 ms a pass, would starve them.
	passBytes = 16 << 10
	// quantumOverheadBytes is the weight of a quantum's system calls.
	quantumOverheadBytes = 64
	// A frame that is only copied to a goroutine weighs about as much as a get. Bulk work therefore waits
	// at its limiter, and not in the socket, where the connection's gets would wait behind it.
	copiedBytesPerQuantumByte = 32
	// One quantum in samplingPeriod yields although none waits, and so finds a long run queue.
	samplingPeriod = 256
)

// fairScheduler keeps client work out of the runtime's run queue, which has no priorities.
// Replication and leases pass that queue several times for each message, and so does a
// goroutine that was preempted with a mutex locked. See journal/overload.md.
//
// While one goroutine yields, so do all others that want a quantum, and those beyond passBytes are
// parked in FIFO order. The queue therefore lasts as long as the backlog. A quantum holds nothing.
type fairScheduler struct {
	yieldingBytes *semaphore.Weighted
	waitingCount  atomic.Int64
	// lastWait is the time.Duration for which the latest quantum has waited.
	lastWait atomic.Int64
}

func newFairScheduler() *fairScheduler {
	return &fairScheduler{yieldingBytes: semaphore.NewWeighted(passBytes)}
}

func (f *fairScheduler) shouldYield() bool {
	return f.waitingCount.Load() > 0 || rand.N(samplingPeriod) == 0
}

// waitForQuantum lets the earlier callers and the other runnable goroutines run.
func (f *fairScheduler) waitForQuantum(expectedBytes int) {
	weight := int64(quantumOverheadBytes + min(expectedBytes, quantumBytes))
	f.waitingCount.Add(1)
	startTime := time.Now()
	_ = f.yieldingBytes.Acquire(context.Background(), weight) // fails only with its context
	runtime.Gosched()
	f.lastWait.Store(int64(time.Since(startTime)))
	f.yieldingBytes.Release(weight)
	f.waitingCount.Add(-1)
}

// GetReadDelay returns a lower bound of how long the requests of a fair server now wait in their sockets.
func (s *Server) GetReadDelay() time.Duration {
	delay := transport.GetLoopDelay()
	if s.scheduler.waitingCount.Load() > 0 {
		delay = max(delay, time.Duration(s.scheduler.lastWait.Load()))
	}
	return delay
}

// WaitForQuantum precedes work for a detached call of a fair server that may have been
// resumed together with many others. It returns at once unless the server has a backlog.
func (s *Server) WaitForQuantum() {
	if s.scheduler.shouldYield() {
		s.scheduler.waitForQuantum(quantumOverheadBytes)
	}
}
