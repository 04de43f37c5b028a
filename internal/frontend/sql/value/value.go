// Package value holds SQL's values and types, with PostgreSQL's order, arithmetic and text forms.
//
// Its functions report an error by a panic with an *Error; see RecoverError.
package value

import (
	"cmp"
	"context"
	"encoding/binary"
	"regexp"
	"slices"
	"time"
	"unsafe"

	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// Context is what a function may depend on besides its arguments. It is constant during a statement.
type Context struct {
	context.Context
	// Location is the session's time zone.
	Location *time.Location
	// Now is the start of the transaction, in Unix microseconds.
	Now     int64
	Session Session
	// Extension is for functions that another package registers.
	Extension any
	// Patterns caches compiled patterns by operator and text.
	Patterns map[[2]string]*regexp.Regexp
}

// Session gives functions access to the connection's state.
type Session interface {
	// GetSetting returns what SHOW prints.
	GetSetting(name string) (setting string, exists bool)
}

// Value is an immutable SQL value, whose Type is known from its expression. The zero Value is NULL.
//
// An integer represents the integer types, boolean (0 or 1), date (days since 1970), time
// (microseconds since midnight), and both timestamps (microseconds since 1970).
type Value struct {
	// scalar is NULL, a bigint, a numeric, a double or a text, or else an empty bytea beside object.
	scalar schema.Value
	// object is an Interval or a []Value.
	object any
}

// Null is NULL of every type.
var Null Value

// NewInteger returns a value of a type that an integer represents.
func NewInteger(integer int64) Value { return Value{scalar: schema.NewBigint(integer)} }

// NewBoolean returns a boolean.
func NewBoolean(isTrue bool) Value {
	if isTrue {
		return NewInteger(1)
	}
	return NewInteger(0)
}

// NewFloat returns a double precision.
func NewFloat(float float64) Value { return Value{scalar: schema.NewDouble(float)} }

// NewText returns a value of a string type, or a bytea.
func NewText(text string) Value { return Value{scalar: schema.NewText(text)} }

// NewInterval returns an interval.
func NewInterval(interval Interval) Value { return Value{schema.NewBytea(""), interval} }

// NewArray returns an array of one dimension, and keeps elements.
func NewArray(elements []Value) Value { return Value{schema.NewBytea(""), elements} }

// ColumnTypes holds the SQL type of each type of a table's column.
var ColumnTypes = map[schema.Type]*Type{
	schema.TypeBigint: Int8, schema.TypeNumeric: Numeric, schema.TypeDouble: Float8, schema.TypeBoolean: Boolean,
	schema.TypeText: Text, schema.TypeBytea: Bytea, schema.TypeTimestamp: Timestamptz,
}

// ConvertFromStored returns the value of a table's column.
func ConvertFromStored(stored schema.Value) Value {
	switch stored.Type {
	case schema.TypeBoolean, schema.TypeTimestamp:
		stored.Type = schema.TypeBigint
	case schema.TypeBytea:
		stored.Type = schema.TypeText
	}
	return Value{scalar: stored}
}

// ConvertToStored is the inverse of ConvertFromStored. A numeric remains one for a bigint column.
func (v Value) ConvertToStored(columnType schema.Type) schema.Value {
	if !v.IsNull() && columnType != schema.TypeBigint {
		v.scalar.Type = columnType
	}
	return v.scalar
}

// IsNull reports whether v is NULL.
func (v Value) IsNull() bool { return v.scalar.IsNull() }

// IsTrue reports whether a boolean is true, and so not NULL.
func (v Value) IsTrue() bool { return v.scalar.GetBoolean() }

// GetInteger is the inverse of NewInteger. It returns 0 for NULL.
func (v Value) GetInteger() int64 { return v.scalar.GetInt64() }

// GetFloat is the inverse of NewFloat.
func (v Value) GetFloat() float64 { return v.scalar.GetDouble() }

// GetText is the inverse of NewText. It returns "" for other values.
func (v Value) GetText() string { return v.scalar.GetText() }

// GetInterval is the inverse of NewInterval.
func (v Value) GetInterval() Interval { return v.object.(Interval) }

// GetElements is the inverse of NewArray. It returns nil for NULL.
func (v Value) GetElements() []Value {
	elements, _ := v.object.([]Value)
	return elements
}

// CountBytes returns the approximate memory of values.
func CountBytes(values ...Value) int {
	byteCount := len(values) * int(unsafe.Sizeof(Null))
	for index := range values {
		byteCount += values[index].CountIndirectBytes()
	}
	return byteCount
}

// CountIndirectBytes returns the approximate memory that v points to.
func (v Value) CountIndirectBytes() int {
	if v.object != nil {
		return 24 + CountBytes(v.GetElements()...)
	}
	if _, isSmall := v.scalar.GetCoefficient(v.scalar.GetScale()); !isSmall {
		return 64 + v.getLargeCoefficient().BitLen()/8
	}
	return len(v.GetText())
}

// Compare orders two values of one type. NULL follows everything, and NaN every other number.
func Compare(a, b Value) int {
	if a.IsNull() || b.IsNull() {
		return cmp.Compare(b.scalar.Type, a.scalar.Type)
	}
	switch object := a.object.(type) {
	case Interval:
		left, right := object.normalize(), b.GetInterval().normalize()
		return slices.Compare(left[:], right[:])
	case []Value:
		return slices.CompareFunc(object, b.GetElements(), Compare)
	}
	return schema.Compare(a.scalar, b.scalar)
}

// IsIdentical reports whether no function can distinguish two values of one type. 1.0 equals 1.00, but is not identical.
func IsIdentical(a, b Value) bool {
	if elements, isArray := a.object.([]Value); isArray {
		return !b.IsNull() && slices.EqualFunc(elements, b.GetElements(), IsIdentical)
	}
	return a.object == b.object && (a.scalar == b.scalar ||
		a.scalar.Type == schema.TypeNumeric && a.scalar.GetScale() == b.scalar.GetScale() && Compare(a, b) == 0)
}

// AppendKey appends a prefix-free encoding, which is equal for two values of one type exactly if they compare equal.
func (v Value) AppendKey(key []byte) []byte {
	key = v.scalar.AppendIdentity(key)
	switch object := v.object.(type) {
	case Interval:
		normalized := object.normalize()
		return binary.AppendVarint(binary.AppendVarint(key, normalized[0]), normalized[1])
	case []Value:
		for _, element := range object {
			key = element.AppendKey(key)
		}
		return append(key, 0xff)
	}
	return key
}
