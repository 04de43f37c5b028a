package row

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
)

// ServerTimestamp as an operation's Timestamp lets the region assign it.
const ServerTimestamp int64 = -1

// OperationKind is the type of an Operation.
type OperationKind uint8

// The operation kinds, with the fields that each one uses.
const (
	// SetCell uses Family, Qualifier, Timestamp and Value.
	SetCell OperationKind = iota + 1
	// DeleteColumn uses Family, Qualifier and TimeRange.
	DeleteColumn
	// DeleteFamily uses Family.
	DeleteFamily
	// DeleteRow uses no field.
	DeleteRow
	// Increment adds Amount to the 64-bit big-endian value of Family:Qualifier.
	Increment
	// Append appends Value to the value of Family:Qualifier.
	Append
	// AddToCell combines Amount with the cell of Family:Qualifier at Timestamp, by the
	// family's aggregator.
	AddToCell
)

// timestampFlag is added to the encoded kind. It is RefusesExpired in an operation with
// an explicit timestamp, where earlier releases ignore it, and else RoundsTimestamp.
const timestampFlag = 0x40

// Operation is one step of a mutation.
type Operation struct {
	Kind OperationKind
	// RoundsTimestamp gives a server timestamp a whole millisecond if that is the newest version.
	RoundsTimestamp bool
	// RefusesExpired fails the mutation if Timestamp is older than the family's TTL.
	RefusesExpired bool
	Family         []byte
	Qualifier      []byte
	Value          []byte
	// Timestamp is in microseconds, or ServerTimestamp.
	Timestamp int64
	TimeRange TimeRange
	Amount    int64
}

// GetColumn returns the operation's column.
func (o *Operation) GetColumn() Column { return Column{Family: o.Family, Qualifier: o.Qualifier} }

// HasExplicitTimestamp reports whether the operation writes a cell with the caller's timestamp.
func (o *Operation) HasExplicitTimestamp() bool {
	return (o.Kind == SetCell || o.Kind == AddToCell) && o.Timestamp != ServerTimestamp
}

func (o *Operation) getTimestampFlag() *bool {
	if o.HasExplicitTimestamp() {
		return &o.RefusesExpired
	}
	return &o.RoundsTimestamp
}

// GetTimestamp returns the timestamp of the cell that a SetCell writes.
func (o *Operation) GetTimestamp(serverTimestamp int64) int64 {
	if o.Timestamp == ServerTimestamp {
		return serverTimestamp
	}
	return o.Timestamp
}

// ConditionKind is the type of a Condition.
type ConditionKind uint8

// The condition kinds.
const (
	// ConditionNone always holds.
	ConditionNone ConditionKind = iota
	// ConditionColumnExists holds if Family:Qualifier has a cell.
	ConditionColumnExists
	// ConditionValueEquals holds if the newest cell of Family:Qualifier is Value.
	ConditionValueEquals
	// ConditionDigestEquals holds if Row.GetDigest of the cells of GetSelection is Value.
	ConditionDigestEquals
	_ // reserved
	// ConditionSelectionExists holds if GetSelection selects a cell, and
	// ConditionSelectionAbsent if it selects none.
	ConditionSelectionExists
	ConditionSelectionAbsent
	_ // reserved
	// ConditionAllDigestsEqual holds if each ConditionDigestEquals in Value does.
	ConditionAllDigestsEqual
)

// Condition is a predicate on the current row.
type Condition struct {
	Kind      ConditionKind
	Family    []byte
	Qualifier []byte
	Value     []byte
}

// HasSelection reports whether Qualifier is an encoded Selection.
func (c *Condition) HasSelection() bool {
	return c.Kind == ConditionDigestEquals || c.Kind == ConditionSelectionExists || c.Kind == ConditionSelectionAbsent
}

// GetSelection decodes the Qualifier of a condition with HasSelection. An empty one selects the whole row.
func (c *Condition) GetSelection() (*Selection, error) {
	selection := new(Selection)
	if len(c.Qualifier) == 0 {
		return selection, nil
	}
	if _, err := selection.Decode(c.Qualifier); err != nil {
		return nil, fmt.Errorf("condition: %w: %w", err, ErrInvalid)
	}
	return selection, selection.Validate()
}

// Mutation is an atomic change of one row. Operations apply in order if
// Condition holds, and ElseOperations if it does not.
type Mutation struct {
	Condition      Condition
	Operations     []Operation
	ElseOperations []Operation
	Flags          MutationFlags
	// SenderTime is zero, or the sender's own clock if an explicit timestamp is within MaxCallerDelay of it. It is sent in milliseconds.
	SenderTime int64
}

// MutationFlags are encoded above the eight bits of the condition's kind.
type MutationFlags uint8

const (
	_ MutationFlags = 1 << iota // reserved
	// HasRoundingCaller says that an explicit timestamp may be its caller's clock, rounded down to a millisecond.
	HasRoundingCaller
	// ReplacesFinerVersions says that the caller reads timestamps in milliseconds. A SetCell at
	// a whole millisecond then replaces the newest version within that millisecond.
	ReplacesFinerVersions
	_ // reserved

	mutationFlagsShift, senderTimeShift = 8, 16
)

// MaxCallerDelay is how far from the current time a timestamp still counts as a reading of its caller's clock.
const MaxCallerDelay = 10 * time.Second

// SetSenderTime sets SenderTime to now or zero.
func (m *Mutation) SetSenderTime(now time.Time) {
	m.SenderTime = 0
	for _, operations := range [...][]Operation{m.Operations, m.ElseOperations} {
		for index := range operations {
			if operation := &operations[index]; operation.HasExplicitTimestamp() && now.Sub(time.UnixMicro(operation.Timestamp)).Abs() < MaxCallerDelay {
				m.SenderTime = max(now.UnixMilli(), 0) * 1000
				return
			}
		}
	}
}

// Result is the outcome of a mutation.
type Result struct {
	// Matched is set if the mutation had a condition and it held.
	Matched bool
	// Cells has the cell that each Increment and Append wrote, in order.
	Cells []Cell
}

// Append appends the mutation's encoding.
func (m *Mutation) Append(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(m.SenderTime/1000)<<senderTimeShift|uint64(m.Flags)<<mutationFlagsShift|uint64(m.Condition.Kind))
	if m.Condition.Kind != ConditionNone {
		buffer = AppendBytes(buffer, m.Condition.Family)
		buffer = AppendBytes(buffer, m.Condition.Qualifier)
		buffer = AppendBytes(buffer, m.Condition.Value)
	}
	return appendOperations(appendOperations(buffer, m.Operations), m.ElseOperations)
}

func appendOperations(buffer []byte, operations []Operation) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(operations)))
	for index := range operations {
		operation := &operations[index]
		buffer = append(buffer, byte(operation.Kind))
		if *operation.getTimestampFlag() {
			buffer[len(buffer)-1] |= timestampFlag
		}
		buffer = AppendBytes(AppendBytes(buffer, operation.Family), operation.Qualifier)
		switch operation.Kind {
		case SetCell:
			buffer = binary.AppendUvarint(buffer, uint64(operation.Timestamp-ServerTimestamp))
			buffer = AppendBytes(buffer, operation.Value)
		case DeleteColumn:
			buffer = operation.TimeRange.appendEncoding(buffer)
		case Increment:
			buffer = binary.AppendUvarint(buffer, uint64(operation.Amount))
		case Append:
			buffer = AppendBytes(buffer, operation.Value)
		case AddToCell:
			buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(operation.Timestamp)), uint64(operation.Amount))
		}
	}
	return buffer
}

// Decode reads a mutation from the start of input and returns the rest. It
// reuses the capacity of the operation slices. It does not call Validate.
func (m *Mutation) Decode(input []byte) ([]byte, error) { return m.DecodeCharged(input, nil) }

// OperationBytes is the memory of an operation that is decoded and sorted. Its
// encoding may have three bytes.
const OperationBytes = 256

// DecodeCharged is Decode that first charges memory for each list of operations.
func (m *Mutation) DecodeCharged(input []byte, memory *admission.Reservation) ([]byte, error) {
	decoder := NewDecoder(input)
	header := decoder.ReadUvarint()
	m.Condition = Condition{}
	m.Condition.Kind, m.Flags = ConditionKind(header), MutationFlags(header>>mutationFlagsShift)
	m.SenderTime = int64(header>>senderTimeShift) * 1000
	if m.Condition.Kind != ConditionNone {
		m.Condition.Family, m.Condition.Qualifier = decoder.ReadBytes(), decoder.ReadBytes()
		m.Condition.Value = decoder.ReadBytes()
	}
	var err error
	m.Operations, err = decoder.readOperations(m.Operations[:0], memory)
	if err != nil {
		return nil, err
	}
	m.ElseOperations, err = decoder.readOperations(m.ElseOperations[:0], memory)
	if err != nil {
		return nil, err
	}
	return decoder.GetRest("mutation")
}

func (d *Decoder) readOperations(operations []Operation, memory *admission.Reservation) ([]Operation, error) {
	count := d.ReadCount()
	if err := validateSize("operation count", count, 0, MaxOperationCount); err != nil {
		return operations, err
	}
	if err := memory.Charge(count * OperationBytes); err != nil {
		return operations, err
	}
	operations = slices.Grow(operations, count)[:count]
	for index := range operations {
		// The fields are set in place: a copy of a struct that was just written field by field waits for those stores.
		operation, kind := &operations[index], OperationKind(d.ReadUvarint())
		*operation = Operation{}
		operation.Kind, operation.Family, operation.Qualifier = kind&^timestampFlag, d.ReadBytes(), d.ReadBytes()
		switch operation.Kind {
		case SetCell:
			operation.Timestamp, operation.Value = d.ReadInt64()+ServerTimestamp, d.ReadBytes()
		case DeleteColumn:
			operation.TimeRange = d.readTimeRange()
		case Increment:
			operation.Amount = d.ReadInt64()
		case Append:
			operation.Value = d.ReadBytes()
		case AddToCell:
			operation.Timestamp, operation.Amount = d.ReadInt64(), d.ReadInt64()
		}
		*operation.getTimestampFlag() = kind&timestampFlag != 0
	}
	return operations, nil
}

func appendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// Append appends the result's encoding.
func (r *Result) Append(buffer []byte) []byte {
	buffer = binary.AppendUvarint(appendBool(buffer, r.Matched), uint64(len(r.Cells)))
	for index := range r.Cells {
		cell := &r.Cells[index]
		buffer = AppendBytes(AppendBytes(buffer, cell.Family), cell.Qualifier)
		buffer = AppendBytes(binary.AppendUvarint(buffer, uint64(cell.Timestamp)), cell.Value)
	}
	return buffer
}

// Decode reads a result from the start of input and returns the rest.
func (r *Result) Decode(input []byte) ([]byte, error) {
	decoder := NewDecoder(input)
	*r = Result{Matched: decoder.ReadUvarint() != 0}
	count := decoder.ReadCount()
	if err := validateSize("result cell count", count, 0, MaxOperationCount); err != nil {
		return nil, err
	}
	for range count {
		r.Cells = append(r.Cells, Cell{
			Family: decoder.ReadBytes(), Qualifier: decoder.ReadBytes(),
			Timestamp: decoder.ReadInt64(), Value: decoder.ReadBytes(),
		})
	}
	return decoder.GetRest("result")
}
