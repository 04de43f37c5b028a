// Package background paces all background bytes of a server with one budget: rows that
// flushes, compactions and ingestions process, and bytes that are copied or scrubbed.
//
// While the server has reads, the budget's rate follows their latency (control.go), and the
// classes that are active divide it by weight. See journal/background-budget.md.
//
// Invariants:
//   - The classes together receive at most the rate, and none is starved. Only the argument of
//     SetMinRepairRate may add to it.
//   - The rate is at least FloorBytesPerSecond, and lastCopyFloorFactor times that while a
//     last copy is repaired.
//   - Without reads, each class receives the maximum rate.
package background

import (
	"cmp"
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
)

// Class is a kind of background work.
type Class int

// The classes. Nobody waits for those from ClassCompaction on, so they never raise the rate.
const (
	// ClassLastCopy is the repair of a file or log segment with one copy.
	ClassLastCopy Class = iota
	ClassRepair
	ClassFlush
	ClassMove
	// ClassBulk is a backup, a restore, an ingestion, or a requested or urgent compaction.
	ClassBulk
	ClassCompaction
	ClassScrub
	classCount
)

var weights = [classCount]float64{
	ClassLastCopy: 256, ClassRepair: 16, ClassFlush: 16, ClassMove: 4, ClassBulk: 4, ClassCompaction: 1, ClassScrub: 1,
}

const (
	// FloorBytesPerSecond bounds the duration of a repair on a machine that is always noisy.
	FloorBytesPerSecond = 16 << 20
	lastCopyFloorFactor = 4
	// MaxBytesPerSecond is the default of the highest rate.
	MaxBytesPerSecond = 1 << 30
	// compactionBytesPerProcessor bounds the rate of the classes that nobody waits for. The number
	// of processors follows the load, and with it the bytes to compact.
	compactionBytesPerProcessor = 2 << 20
	// stepBytes take about as long to compact as a small flush takes for its file and its commit.
	stepBytes = 256 << 10
	// maxCredit is the unused time that a class may catch up on. It covers a late timer.
	maxCredit = 2 * time.Millisecond
)

// Budget is safe for concurrent use.
type Budget struct {
	maxRate float64
	// hasNewReads is set by each read, and Run derives hasReads from it.
	hasNewReads, hasReads atomic.Bool
	diskReads             diskMeter
	// demands is signaled by each grant that may justify a higher rate.
	demands chan struct{}

	mutex   sync.Mutex
	rate    float64
	classes [classCount]classState
	// minRepairRate is in bytes per second.
	minRepairRate float64
	// windowBytes is the part of grantedBytes since the rate was last adjusted.
	grantedBytes, windowBytes uint64
}

type classState struct {
	// waiterSlot admits one waiter, so that no grant is scheduled far ahead at an old rate.
	waiterSlot chan struct{}
	// nextTime is when the previous grant is paid for.
	nextTime time.Time
	// busyTime is what the grants of the current window cost.
	busyTime time.Duration
}

// NewBudget returns a budget whose rate is maxBytesPerSecond, or the default for zero,
// until Run is called.
func NewBudget(maxBytesPerSecond int) *Budget {
	b := &Budget{maxRate: float64(cmp.Or(maxBytesPerSecond, MaxBytesPerSecond)), rate: initialBytesPerSecond, demands: make(chan struct{}, 1)}
	for class := range b.classes {
		b.classes[class].waiterSlot = make(chan struct{}, 1)
	}
	return b
}

// AcquireBytes returns when class may process byteCount bytes, or with the error of ctx.
// A nil budget is unlimited.
func (b *Budget) AcquireBytes(ctx context.Context, class Class, byteCount int) error {
	if b == nil {
		return ctx.Err()
	}
	state := &b.classes[class]
	select {
	case state.waiterSlot <- struct{}{}:
		defer func() { <-state.waiterSlot }()
	case <-ctx.Done():
		return ctx.Err()
	}
	// Only the goroutine in waiterSlot writes nextTime.
	if delay := time.Until(state.nextTime); delay > 0 && !clock.Sleep(ctx, delay) {
		return ctx.Err()
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	cost := time.Duration(float64(byteCount) / b.getClassRate(class, now) * float64(time.Second))
	state.nextTime = now.Add(cost - min(now.Sub(state.nextTime), maxCredit))
	state.busyTime += cost
	b.grantedBytes, b.windowBytes = b.grantedBytes+uint64(byteCount), b.windowBytes+uint64(byteCount)
	if class < ClassCompaction && b.HasReads() {
		syncutil.SendSignal(b.demands)
	}
	return nil
}

// AcquireStep is AcquireBytes for the fixed cost of a flush that a server's failure or return
// has caused. Thousands of them can be due at once. See journal/preferred-owners.md.
// In ClassMove, each step would wait for a chunk of every copy and preload that those events also cause.
func (b *Budget) AcquireStep(ctx context.Context) error {
	if !b.HasReads() {
		return ctx.Err()
	}
	return b.AcquireBytes(ctx, ClassFlush, stepBytes)
}

func (b *Budget) getClassRate(class Class, now time.Time) float64 {
	if !b.HasReads() {
		return b.maxRate
	}
	rate, weightSum := b.rate, 0.0
	for other := range classCount {
		if other != class && now.Sub(b.classes[other].nextTime) > window/2 {
			continue
		}
		weightSum += weights[other]
		if other == ClassLastCopy {
			rate = max(rate, lastCopyFloorFactor*FloorBytesPerSecond)
		}
	}
	rate = min(rate, b.maxRate) * weights[class] / weightSum
	if class >= ClassCompaction {
		return min(rate, float64(max(FloorBytesPerSecond/2, runtime.GOMAXPROCS(0)*compactionBytesPerProcessor)))
	}
	if class <= ClassRepair {
		return max(rate, min(b.minRepairRate, b.maxRate))
	}
	return rate
}

// SetMinRepairRate sets the rate that repair receives whatever the latency of reads.
func (b *Budget) SetMinRepairRate(bytesPerSecond float64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.minRepairRate = bytesPerSecond
}

// RecordRead tells the budget that the server has answered a read.
func (b *Budget) RecordRead() {
	if !b.hasNewReads.Load() {
		b.hasNewReads.Store(true)
	}
}

// HasReads reports whether the server has answered a read within about a second.
func (b *Budget) HasReads() bool { return b.hasReads.Load() }

// GetMaxRate returns the highest rate in bytes per second.
func (b *Budget) GetMaxRate() float64 { return b.maxRate }

// GetCounters returns the current rate in bytes per second, and the bytes granted so far.
func (b *Budget) GetCounters() (bytesPerSecond, grantedBytes uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.HasReads() {
		return uint64(b.maxRate), b.grantedBytes
	}
	return uint64(b.rate), b.grantedBytes
}
