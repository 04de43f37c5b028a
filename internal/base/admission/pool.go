package admission

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// MaxSmallBytes and maxMediumBytes are the upper bounds of the first two size classes.
	MaxSmallBytes  = 256 << 10
	maxMediumBytes = 8 << 20
	classCount     = 3
	reserveCount   = 6 + classCount
	// bytesPerWaiter of a class's capacity permit one waiter.
	bytesPerWaiter = 64 << 10
	// bytesPerConnection of a budget permit one connection.
	bytesPerConnection = 8 << 10
	minConnectionCount = 8 << 10
	// A budget is lent in multiples of its capacity divided by loanStepCount.
	loanStepCount = 64
)

// A Reserve is memory beside the size classes of a Pool, for reservations that those would starve.
type Reserve int

// The reserves of Budget.Requests are for small requests that cannot wait, while their size class
// is full of others, and for slow uploads. That of Budget.Work is for replies that a slow connection is receiving.
const (
	ReadReserve Reserve = iota
	CallReserve
	SlowReplyReserve
	SlowUploadReserve
	// CompleteUploadReserve is for slow uploads that have arrived, while others occupy their size class.
	CompleteUploadReserve
	// inlineReserve is for NewInlineAllowance.
	inlineReserve
	// firstStalledReserve is followed by one reserve for each further size class; see WriteReservation.
	firstStalledReserve
)

// ErrExhausted means that the memory is not available now. A retry may succeed.
var ErrExhausted = errors.New("the memory budget for requests is exhausted")

// Budget is the memory that a process gives to requests.
type Budget struct {
	*Process
	// Requests is for payloads and goroutines, from their arrival to the reply.
	Requests Pool
	// Work is for working memory, and for replies until they are written.
	Work Pool
	// CapacityBytes is the capacity of the size classes of both pools together.
	CapacityBytes int64
	// MaxConnectionCount bounds the open connections of one port.
	MaxConnectionCount int
	// MaxWaiterCount bounds the waiters of one size class, so that their goroutines
	// leave room in Requests for other requests.
	MaxWaiterCount int
}

// NewBudget returns the only budget of a zero Process.
func NewBudget(capacityBytes int64) *Budget { return new(Process).NewBudget(capacityBytes) }

// NewBudget divides capacityBytes equally among the size classes of both pools.
func (p *Process) NewBudget(capacityBytes int64) *Budget {
	classBytes := int(capacityBytes / (2 * classCount))
	b := &Budget{
		Process:            p,
		CapacityBytes:      capacityBytes,
		MaxConnectionCount: max(int(capacityBytes/bytesPerConnection), minConnectionCount),
		MaxWaiterCount:     classBytes / bytesPerWaiter,
	}
	for _, pool := range []*Pool{&b.Requests, &b.Work} {
		for index := range classCount {
			pool.classes[index] = sizeClass{process: p, capacityBytes: classBytes, budgetedBytes: classBytes}
			*pool.getReserve(firstStalledReserve + Reserve(index)) = sizeClass{process: p, capacityBytes: classBytes}
		}
		*pool.getReserve(ReadReserve) = sizeClass{process: p, capacityBytes: classBytes / 4, budgetedBytes: classBytes / 4}
		*pool.getReserve(CallReserve) = sizeClass{process: p, capacityBytes: classBytes / 4, budgetedBytes: classBytes / 4}
		*pool.getReserve(inlineReserve) = sizeClass{process: p, capacityBytes: classBytes, budgetedBytes: classBytes}
		*pool.getReserve(SlowReplyReserve) = sizeClass{process: p, capacityBytes: 2 * classBytes} // The block cache gives that up.
		*pool.getReserve(SlowUploadReserve) = sizeClass{process: p, capacityBytes: classBytes}
		*pool.getReserve(CompleteUploadReserve) = sizeClass{process: p, capacityBytes: classBytes}
	}
	return b
}

// LendBytes shrinks all size classes and reserves of the process by the fraction byteCount / CapacityBytes, for memory that
// is held outside them. A negative byteCount reverses that. As a reservation, such memory could starve a size class.
func (b *Budget) LendBytes(byteCount int64) {
	totalBytes, stepBytes := b.lentBytes.Add(byteCount), b.CapacityBytes/loanStepCount
	stepCount := totalBytes/stepBytes - (totalBytes-byteCount)/stepBytes
	if b.lentStepCount.Add(stepCount); stepCount < 0 {
		for index := range b.Work.classes {
			b.Requests.classes[index].addBytes(0)
			b.Work.classes[index].addBytes(0)
		}
	}
}

// Pool grants reservations. It is safe for concurrent use.
type Pool struct {
	classes      [classCount + reserveCount]sizeClass
	refusalCount atomic.Uint64
}

// Counters describes a Pool. PeakBytes is the sum of its size classes' peaks.
type Counters struct{ ReservedBytes, PeakBytes, WaiterCount, RefusalCount uint64 }

// GetCounters returns the pool's current counters.
func (p *Pool) GetCounters() Counters {
	counters := Counters{RefusalCount: p.refusalCount.Load()}
	for index := range p.classes {
		class := &p.classes[index]
		class.mutex.Lock()
		counters.ReservedBytes += uint64(class.reservedBytes)
		counters.PeakBytes += uint64(class.peakBytes)
		counters.WaiterCount += uint64(class.countWaitersLocked() + len(class.lowPriorityWaiters))
		class.mutex.Unlock()
	}
	return counters
}

func (p *Pool) getClass(byteCount int) *sizeClass { return &p.classes[getClassIndex(byteCount)] }

func getClassIndex(byteCount int) int {
	switch {
	case byteCount <= MaxSmallBytes:
		return 0
	case byteCount <= maxMediumBytes:
		return 1
	default:
		return 2
	}
}

func (p *Pool) getReserve(reserve Reserve) *sizeClass { return &p.classes[classCount+reserve] }

func (p *Pool) refuseBytes(byteCount int) error {
	p.refusalCount.Add(1)
	return fmt.Errorf("reserve %d bytes of the %d for requests of that size: %w",
		byteCount, p.getClass(byteCount).capacityBytes, ErrExhausted)
}

// sizeClass is a weighted semaphore. Unlike semaphore.Weighted, it can be
// overdrawn, and a reservation can grow ahead of the waiters.
type sizeClass struct {
	process       *Process
	capacityBytes int
	// budgetedBytes is the part of capacityBytes above which the class counts as overdrawn.
	budgetedBytes int

	mutex                    sync.Mutex
	reservedBytes, peakBytes int
	// next is nil, or has left waiters and is the next to get memory.
	waiters Queue
	next    *Waiter
	// lowPriorityWaiters get memory in arrival order, while next is nil.
	lowPriorityWaiters []*Waiter
}

func (c *sizeClass) countWaitersLocked() int {
	if c.next == nil {
		return 0
	}
	return 1 + c.waiters.GetLength()
}

// hasRoom reports whether a reservation of heldBytes may have byteCount instead.
func (c *sizeClass) hasRoom(heldBytes, byteCount int) bool {
	otherBytes := c.reservedBytes - heldBytes
	return otherBytes == 0 || otherBytes+byteCount <= c.capacityBytes-c.capacityBytes*int(c.process.lentStepCount.Load())/loanStepCount
}

func (c *sizeClass) addBytesLocked(byteCount int) {
	if growth := max(c.reservedBytes+byteCount, c.budgetedBytes) - max(c.reservedBytes, c.budgetedBytes); growth != 0 {
		c.process.addOverdrawnBytes(growth)
	}
	c.reservedBytes += byteCount
	c.peakBytes = max(c.peakBytes, c.reservedBytes)
}

// tryGrow raises heldBytes, which may be zero, to byteCount.
func (c *sizeClass) tryGrow(heldBytes, byteCount int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if heldBytes == 0 && c.next != nil || !c.hasRoom(heldBytes, byteCount) {
		return false
	}
	c.addBytesLocked(byteCount - heldBytes)
	return true
}

// addBytes ignores the capacity. A negative byteCount releases memory.
func (c *sizeClass) addBytes(byteCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addBytesLocked(byteCount)
	c.grantWaitersLocked()
}

func (c *sizeClass) grantWaitersLocked() {
	for {
		if c.next == nil {
			c.next = c.waiters.admitWaiter()
		}
		waiter := c.next
		if waiter == nil && len(c.lowPriorityWaiters) > 0 {
			waiter = c.lowPriorityWaiters[0]
		}
		if waiter == nil || !c.hasRoom(0, waiter.byteCount) {
			return
		}
		c.addBytesLocked(waiter.byteCount)
		close(waiter.granted)
		if c.next == nil {
			c.lowPriorityWaiters = slices.Delete(c.lowPriorityWaiters, 0, 1)
		}
		c.next = nil
	}
}

// waitForBytes reports false if ctx has ended, the class has too many waiters, or the request cannot meet terms.
func (c *sizeClass) waitForBytes(ctx context.Context, byteCount int, terms Terms, hasLowPriority bool) bool {
	c.mutex.Lock()
	waiterCount := c.countWaitersLocked()
	if hasLowPriority {
		waiterCount += len(c.lowPriorityWaiters)
	}
	if waiterCount > c.capacityBytes/bytesPerWaiter && !terms.HasBegun {
		c.mutex.Unlock()
		return false
	}
	var waiter *Waiter
	if hasLowPriority {
		waiter = new(Waiter)
		c.lowPriorityWaiters = append(c.lowPriorityWaiters, waiter)
	} else {
		waiter = c.waiters.AddWaiter(terms, terms.Timeout > 0 && byteCount > freeBytes) // Single rows take turns with bulk work.
	}
	waiter.byteCount, waiter.granted = byteCount, make(chan struct{})
	c.grantWaitersLocked()
	c.mutex.Unlock()
	select {
	case <-waiter.granted:
	case <-waiter.Decided: // It is nil with hasLowPriority.
		if waiter.Err == nil {
			select {
			case <-waiter.granted:
			case <-ctx.Done():
			}
		}
	case <-ctx.Done():
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	select {
	case <-waiter.granted:
		return true
	default:
		if hasLowPriority {
			c.lowPriorityWaiters = slices.DeleteFunc(c.lowPriorityWaiters, func(other *Waiter) bool { return other == waiter })
		} else if c.waiters.RemoveWaiter(waiter); c.next == waiter {
			c.next = nil
		}
		c.grantWaitersLocked()
		return false
	}
}
