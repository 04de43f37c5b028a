package client

import "github.com/kobalt-grid/regiondb/internal/protocol/row"

// Mutation is an atomic change of one row: operations that apply in order,
// optionally under a condition. Its methods return the mutation, for chaining.
// It refers to the key and values without copying them.
type Mutation struct {
	key           []byte
	id            row.RequestID
	hasSharedID   bool
	sharedTableID uint64
	observeID     func(row.RequestID) error
	mutation      row.Mutation
	isInElse      bool
	allowsExpired bool
	names         []byte // backs the families and qualifiers of the operations
}

// NewMutation returns a mutation of the row with key, without operations.
func NewMutation(key []byte) *Mutation { return &Mutation{key: key} }

// Reset makes m a new mutation of the row with key, and keeps its memory.
func (m *Mutation) Reset(key []byte) *Mutation {
	names, operations := m.names[:0], m.mutation.Operations[:0]
	*m = Mutation{}
	m.key, m.names, m.mutation.Operations = key, names, operations
	return m
}

// Set writes a version with a timestamp that the server assigns.
func (m *Mutation) Set(family, qualifier string, value []byte) *Mutation {
	return m.SetAt(family, qualifier, row.ServerTimestamp, value)
}

// SetAt writes the version with timestamp, in Unix microseconds. The mutation fails with
// [ErrInvalid] if that is over 100 years ahead, or already expired under the family's TTL.
// A family with MinVersions, or [Mutation.AllowExpiredCells], permits the latter.
func (m *Mutation) SetAt(family, qualifier string, timestamp int64, value []byte) *Mutation {
	m.addOperation(row.SetCell, family, qualifier, timestamp).Value = value
	return m
}

// AllowExpiredCells lets the SetAt and AddToCell calls that follow it have a timestamp that is
// older than the family's TTL. No read returns such a cell, so by default it is refused.
func (m *Mutation) AllowExpiredCells() *Mutation {
	m.allowsExpired = true
	return m
}

// DeleteColumn deletes every version of a column.
func (m *Mutation) DeleteColumn(family, qualifier string) *Mutation {
	return m.DeleteVersions(family, qualifier, 0, 0)
}

// DeleteVersions deletes a column's versions in [startTimestamp, endTimestamp).
// A zero endTimestamp is unbounded.
func (m *Mutation) DeleteVersions(family, qualifier string, startTimestamp, endTimestamp int64) *Mutation {
	m.addOperation(row.DeleteColumn, family, qualifier, 0).TimeRange = row.TimeRange{Start: startTimestamp, End: endTimestamp}
	return m
}

// DeleteFamily deletes every column of a family.
func (m *Mutation) DeleteFamily(family string) *Mutation {
	m.addOperation(row.DeleteFamily, family, "", 0)
	return m
}

// DeleteRow deletes every column.
func (m *Mutation) DeleteRow() *Mutation {
	m.addOperation(row.DeleteRow, "", "", 0)
	return m
}

// Increment adds delta to a column that holds a 64-bit big-endian integer. An
// absent column counts as zero.
func (m *Mutation) Increment(family, qualifier string, delta int64) *Mutation {
	m.addOperation(row.Increment, family, qualifier, 0).Amount = delta
	return m
}

// Append appends suffix to the newest value of a column.
func (m *Mutation) Append(family, qualifier string, suffix []byte) *Mutation {
	m.addOperation(row.Append, family, qualifier, 0).Value = suffix
	return m
}

// AddToCell combines input with the version at timestamp, in Unix microseconds, by the
// family's [Aggregator]. If that version is absent, its value becomes input.
func (m *Mutation) AddToCell(family, qualifier string, timestamp, input int64) *Mutation {
	m.addOperation(row.AddToCell, family, qualifier, timestamp).Amount = input
	return m
}

// If makes the mutation a check-and-mutate. The operations added before Else
// apply only if condition holds, and those added after it only if it does not.
// A mutation has one condition: a later If replaces it, and the zero Condition is none.
func (m *Mutation) If(condition Condition) *Mutation {
	m.mutation.Condition = condition.condition
	return m
}

// Else begins the operations that apply if the condition does not hold.
func (m *Mutation) Else() *Mutation {
	m.isInElse = true
	return m
}

// WithRequestID replaces the id that the client would choose. Mutations of one
// row with the same id apply once, also when different clients send them. An id
// that is older than the region's retry window, or too far ahead of cluster time, gives
// [ErrOutcomeUnknown]. Mutations of different rows may share an id.
func (m *Mutation) WithRequestID(id RequestID) *Mutation {
	m.id = row.RequestID(id)
	return m
}

// addOperation returns the new operation, whose fields are set in place: a copy of a struct that was
// just written field by field waits for those stores.
func (m *Mutation) addOperation(kind row.OperationKind, family, qualifier string, timestamp int64) *row.Operation {
	operations := &m.mutation.Operations
	if m.isInElse {
		operations = &m.mutation.ElseOperations
	}
	*operations = append(*operations, row.Operation{})
	operation, start := &(*operations)[len(*operations)-1], len(m.names)
	m.names = append(append(m.names, family...), qualifier...)
	operation.Kind, operation.Timestamp = kind, timestamp
	operation.Family, operation.Qualifier = m.names[start:start+len(family)], m.names[start+len(family):]
	operation.RefusesExpired = !m.allowsExpired && operation.HasExplicitTimestamp()
	return operation
}

// Condition is a predicate on the current row, for [Mutation.If].
type Condition struct{ condition row.Condition }

// ColumnExists holds if the column has a version.
func ColumnExists(family, qualifier string) Condition {
	return Condition{row.Condition{Kind: row.ConditionColumnExists, Family: []byte(family), Qualifier: []byte(qualifier)}}
}

// ColumnEquals holds if the column's newest version has value.
func ColumnEquals(family, qualifier string, value []byte) Condition {
	return Condition{row.Condition{Kind: row.ConditionValueEquals, Family: []byte(family), Qualifier: []byte(qualifier), Value: value}}
}

// RowEquals holds if the row has exactly the cells of expected, which is the
// result of a Get without a selection. It makes any read-modify-write atomic.
func RowEquals(expected Row) Condition { return SelectionEquals(nil, expected) }

// SelectionEquals holds if a Get with selection would return the cells of expected.
// With KeysOnly, it holds if that row would exist exactly if expected does.
func SelectionEquals(selection *Selection, expected Row) Condition {
	selected := convertSelection(selection)
	if selected.KeysOnly {
		kind := row.ConditionSelectionAbsent
		if expected.Exists() {
			kind = row.ConditionSelectionExists
		}
		return Condition{row.Condition{Kind: kind, Qualifier: selected.Append(nil)}}
	}
	var builder row.Builder
	for index := range expected.Cells {
		builder.AddCell((*row.Cell)(&expected.Cells[index]))
	}
	var delta row.Delta
	builder.Build(expected.Key, &delta)
	return Condition{row.Condition{Kind: row.ConditionDigestEquals, Qualifier: selected.Append(nil), Value: delta.GetDigest()}}
}
