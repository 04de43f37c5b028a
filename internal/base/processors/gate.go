package processors

import (
	"runtime"
	"sync"
)

// Gate limits one kind of bulk work to half of the processors. The Go scheduler
// polls the network promptly only while a processor has nothing to run.
type Gate struct {
	mutex                      sync.Mutex
	released                   sync.Cond
	runningCount, waitingCount int
}

// NewGate returns an idle gate.
func NewGate() *Gate {
	g := &Gate{}
	g.released.L = &g.mutex
	return g
}

// Acquire waits for a slot.
func (g *Gate) Acquire() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.waitingCount++
	for !g.hasFreeSlot() {
		g.released.Wait()
	}
	g.waitingCount--
	g.runningCount++
	if g.hasFreeSlot() { // the number of processors may have grown
		g.released.Signal()
	}
}

func (g *Gate) hasFreeSlot() bool { return g.runningCount < max(1, runtime.GOMAXPROCS(0)/2) }

// Release frees the slot of an Acquire.
func (g *Gate) Release() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.runningCount--
	g.released.Signal()
}

// HasBacklog reports whether more work waits than runs.
func (g *Gate) HasBacklog() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.waitingCount > g.runningCount
}
