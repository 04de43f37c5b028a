package sql

import (
	"context"
	"math"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

const (
	// memoryGrantBytes is how much a statement reserves at a time. It may hold a quarter of that without a reservation.
	memoryGrantBytes = 64 << 10
	// rowOverheadBytes covers a row's entry in a slice or a map, and their unused capacity.
	rowOverheadBytes = 64
)

// A memoryBudget counts the rows that one execution holds, or a plan while it is built.
type memoryBudget struct {
	options                 *SessionOptions
	usedBytes, grantedBytes int64
}

// NewChargedContext is NewContext with a budget for the values that it converts. The caller must call Memory.ReleaseAll.
func (s *Session) NewChargedContext(ctx context.Context) value.Context {
	charged := s.NewContext(ctx)
	charged.Memory = &memoryBudget{options: &s.options}
	return charged
}

// newPlanBudget does not apply StatementMemoryBytes, which is for rows.
func (s *Session) newPlanBudget() *memoryBudget {
	return &memoryBudget{options: &SessionOptions{StatementMemoryBytes: math.MaxInt64, ReserveMemory: s.options.ReserveMemory}}
}

func (m *memoryBudget) ReserveBytes(byteCount int) { m.reserveBytes(byteCount) }

func (m *memoryBudget) ReleaseAll() { m.resizeGrant(0) }

func (m *memoryBudget) reserveBytes(byteCount int) {
	if m.usedBytes += int64(byteCount); m.usedBytes > m.grantedBytes+memoryGrantBytes/4 {
		m.resizeGrant(min(m.usedBytes+memoryGrantBytes, m.options.StatementMemoryBytes))
	}
}

func (m *memoryBudget) resizeGrant(byteCount int64) {
	if byteCount > 0 && byteCount < m.usedBytes {
		panic(value.Errorf(value.OutOfMemory, "the statement needs more than its %d MiB of memory to sort, group, join or compute its values; narrow its WHERE clause or add LIMIT", byteCount>>20))
	}
	if m.options.ReserveMemory != nil && byteCount != m.grantedBytes {
		m.options.ReserveMemory(byteCount - m.grantedBytes)
	}
	m.grantedBytes = byteCount
}

func (m *memoryBudget) releaseBytes(byteCount int) { m.usedBytes -= int64(byteCount) }

// doubleIfFull makes room for count items. append grows a large slice by a quarter, and so copies each item four times.
func doubleIfFull[Item any](items []Item, count int) []Item {
	if cap(items)-len(items) >= count {
		return items
	}
	return slices.Grow(items, len(items)+count)
}

// A memoryAccount is the part of a budget that one run of a plan node holds.
type memoryAccount struct {
	budget    *memoryBudget
	byteCount int
}

func (a *memoryAccount) addBytes(byteCount int) {
	a.byteCount += byteCount
	a.budget.reserveBytes(byteCount)
}

// addRow returns row.
func (a *memoryAccount) addRow(row []value.Value) []value.Value {
	a.addBytes(rowOverheadBytes + value.CountBytes(row...))
	return row
}

func (a *memoryAccount) releaseAll() {
	a.budget.releaseBytes(a.byteCount)
	a.byteCount = 0
}
