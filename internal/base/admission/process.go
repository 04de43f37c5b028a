package admission

import (
	"errors"
	"fmt"
	"sync/atomic"
)

const (
	// BaseBytes is the part of a process's memory for code, stacks and buffers.
	BaseBytes = 64 << 20
	// largestShare is the inverse of the part of the rest that one request or row may have. A
	// write, a read and a flush of that size can overlap, each with several copies.
	largestShare = 8
	// encodingBytes is tolerated above the limit, for the key and names of a value of that size.
	encodingBytes = 64 << 10
	// Connections are overdrawn in multiples of connectionStepBytes, because each growth wakes the watcher.
	connectionStepBytes = 1 << 20
)

// ErrTooLarge means that no retry can succeed in a process with this memory budget.
var ErrTooLarge = errors.New("too large for the memory budget")

// Process is what the budgets of one process share. The zero Process limits no size.
type Process struct {
	// MemoryBytes is the budget of the whole process.
	MemoryBytes     int64
	connectionBytes atomic.Int64
	overdrawnBytes  atomic.Int64
	onOverdraft     atomic.Pointer[func()]
	// lentBytes and lentStepCount are the sum of Budget.LendBytes.
	lentBytes, lentStepCount atomic.Int64
}

// CheckSize returns ErrTooLarge if subject, a request or a row with at least byteCount
// bytes, cannot be processed within MemoryBytes.
func (p *Process) CheckSize(subject string, byteCount int) error {
	neededBytes := BaseBytes + largestShare*int64(byteCount-encodingBytes)
	if p.MemoryBytes == 0 || neededBytes <= p.MemoryBytes {
		return nil
	}
	return fmt.Errorf("%s has at least %d bytes, which is %w of %d MiB: use at most %d bytes, or raise --memory-mib to %d or more",
		subject, byteCount, ErrTooLarge, p.MemoryBytes>>20, (p.MemoryBytes-BaseBytes)/largestShare, (neededBytes-1)>>20+1)
}

// GetOverdrawnBytes returns what reservations hold above the capacities of their classes.
func (p *Process) GetOverdrawnBytes() int64 { return p.overdrawnBytes.Load() }

// GetLentBytes returns the sum of Budget.LendBytes.
func (p *Process) GetLentBytes() int64 { return p.lentBytes.Load() }

// WatchOverdrafts has notify called whenever GetOverdrawnBytes has grown. notify must not block.
func (p *Process) WatchOverdrafts(notify func()) { p.onOverdraft.Store(&notify) }

// ChargeConnection counts the stacks and state of a connection as overdrawn. A negative byteCount releases them.
func (p *Process) ChargeConnection(byteCount int64) {
	totalBytes := p.connectionBytes.Add(byteCount)
	if stepCount := totalBytes/connectionStepBytes - (totalBytes-byteCount)/connectionStepBytes; stepCount != 0 {
		p.addOverdrawnBytes(int(stepCount * connectionStepBytes))
	}
}

func (p *Process) addOverdrawnBytes(byteCount int) {
	p.overdrawnBytes.Add(int64(byteCount))
	if notify := p.onOverdraft.Load(); byteCount > 0 && notify != nil {
		(*notify)()
	}
}
