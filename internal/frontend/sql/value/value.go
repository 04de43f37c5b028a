// Package value holds SQL's values and types, with PostgreSQL's order, arithmetic and text forms.
//
// Its functions report an error by a panic with an *Error; see RecoverError.
package value

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/big"
	"slices"
	"strings"
	"unsafe"

	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// Value is an immutable SQL value, whose Type is known from its expression. The zero Value is NULL.
//
// An integer represents the integer types, boolean (0 or 1), date (days since 1970), time
// (microseconds since midnight), and both timestamps (microseconds since 1970).
//
// With at most four fields and 32 bytes, the compiler keeps a Value in registers; see journal/sql-engine.md.
type Value struct {
	// kind is TypeNull, TypeBigint, TypeNumeric, TypeDouble, TypeText or compositeKind.
	kind  schema.Type
	scale int32
	// integer is also a double's bits, and a numeric's coefficient if object is nil.
	integer int64
	// object is a string, a *big.Int, an Interval or a []Value.
	object any
}

// compositeKind is that of an interval or an array.
const compositeKind = schema.TypeBytea

// Null is NULL of every type.
var Null Value

// NewInteger returns a value of a type that an integer represents.
func NewInteger(integer int64) Value { return Value{kind: schema.TypeBigint, integer: integer} }

// NewBoolean returns a boolean.
func NewBoolean(isTrue bool) Value {
	if isTrue {
		return NewInteger(1)
	}
	return NewInteger(0)
}

// NewFloat returns a double precision.
func NewFloat(float float64) Value {
	return Value{kind: schema.TypeDouble, integer: int64(math.Float64bits(float))}
}

// NewText returns a value of a string type, or a bytea.
func NewText(text string) Value { return Value{kind: schema.TypeText, object: text} }

// NewSubstring is NewText for a part of whole. It copies a shorter part, which would keep more memory than CountBytes reports.
func NewSubstring(part, whole string) Value {
	if len(part) < len(whole) {
		part = strings.Clone(part)
	}
	return NewText(part)
}

// NewInterval returns an interval.
func NewInterval(interval Interval) Value { return Value{kind: compositeKind, object: interval} }

// NewArray returns an array of one dimension, and keeps elements.
func NewArray(elements []Value) Value { return Value{kind: compositeKind, object: elements} }

// ColumnTypes holds the SQL type of each type of a table's column.
var ColumnTypes = map[schema.Type]*Type{
	schema.TypeBigint: Int8, schema.TypeNumeric: Numeric, schema.TypeDouble: Float8, schema.TypeBoolean: Boolean,
	schema.TypeText: Text, schema.TypeBytea: Bytea, schema.TypeTimestamp: Timestamptz,
}

// ConvertFromStored returns the value of a table's column.
func ConvertFromStored(stored schema.Value) Value {
	switch stored.Type {
	case schema.TypeNull:
		return Null
	case schema.TypeText, schema.TypeBytea:
		return NewText(stored.GetText())
	case schema.TypeDouble:
		return NewFloat(stored.GetDouble())
	case schema.TypeNumeric:
		if coefficient, fits := stored.GetCoefficient(stored.GetScale()); fits {
			return NewNumeric(coefficient, stored.GetScale())
		}
		return Value{kind: schema.TypeNumeric, scale: int32(stored.GetScale()), object: stored.GetLargeCoefficient(stored.GetScale())}
	}
	return NewInteger(stored.GetInt64())
}

// getScalar returns v for the arithmetic, order and text forms of package schema. A composite becomes an empty bytea.
func (v Value) getScalar() schema.Value {
	switch object := v.object.(type) {
	case string:
		return schema.NewText(object)
	case *big.Int:
		return schema.NewLargeNumeric(object, int(v.scale))
	}
	scalar := schema.NewNumeric(v.integer, int(v.scale))
	scalar.Type = v.kind
	return scalar
}

// ConvertToStored is the inverse of ConvertFromStored. A numeric remains one for a bigint column.
func (v Value) ConvertToStored(columnType schema.Type) schema.Value {
	stored := v.getScalar()
	if !v.IsNull() && columnType != schema.TypeBigint {
		stored.Type = columnType
	}
	return stored
}

// IsNull reports whether v is NULL.
func (v Value) IsNull() bool { return v.kind == schema.TypeNull }

// IsTrue reports whether a boolean is true, and so not NULL.
func (v Value) IsTrue() bool { return v.integer != 0 }

// GetInteger is the inverse of NewInteger. It returns 0 for NULL.
func (v Value) GetInteger() int64 { return v.integer }

// GetFloat is the inverse of NewFloat.
func (v Value) GetFloat() float64 { return math.Float64frombits(uint64(v.integer)) }

// GetText is the inverse of NewText. It returns "" for other values.
func (v Value) GetText() string {
	text, _ := v.object.(string)
	return text
}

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
	if v.object == nil {
		return 0
	}
	return countObjectBytes(v.object)
}

func countObjectBytes(object any) int {
	switch object := object.(type) {
	case string:
		return 16 + len(object)
	case *big.Int:
		return 32 + object.BitLen()/8
	case []Value:
		return 24 + CountBytes(object...)
	}
	return int(unsafe.Sizeof(Interval{}))
}

// Compare orders two values of one type. NULL follows everything, and NaN every other number.
func Compare(a, b Value) int {
	if a.IsNull() || b.IsNull() {
		return cmp.Compare(b.kind, a.kind)
	}
	if a.object == nil && b.object == nil && a.scale == b.scale && a.kind != schema.TypeDouble {
		return cmp.Compare(a.integer, b.integer)
	}
	switch object := a.object.(type) {
	case Interval:
		left, right := object.normalize(), b.GetInterval().normalize()
		return slices.Compare(left[:], right[:])
	case []Value:
		return slices.CompareFunc(object, b.GetElements(), Compare)
	}
	return schema.Compare(a.getScalar(), b.getScalar())
}

// ComputeSortPrefix returns a number that never decreases in the order of Compare, and is equal for equal values.
func (v Value) ComputeSortPrefix() (prefix uint64, exists bool) {
	float := v.GetFloat()
	switch {
	case v.IsNull() || v.kind == schema.TypeDouble && math.IsNaN(float):
		return math.MaxUint64, true
	case v.kind == schema.TypeText:
		var first [8]byte
		copy(first[:], v.GetText())
		return binary.BigEndian.Uint64(first[:]), true
	case v.kind != schema.TypeDouble:
		if float, exists = RoundToFloat(v); !exists {
			return 0, false
		}
	}
	if float < 0 {
		return ^math.Float64bits(float), true
	}
	return math.Float64bits(float) | 1<<63, true
}

// IsIdentical reports whether no function can distinguish two values of one type. 1.0 equals 1.00, but is not identical.
func IsIdentical(a, b Value) bool {
	if elements, isArray := a.object.([]Value); isArray {
		return !b.IsNull() && slices.EqualFunc(elements, b.GetElements(), IsIdentical)
	}
	return a == b || a.kind == schema.TypeNumeric && a.scale == b.scale && Compare(a, b) == 0
}

// AppendKey appends a prefix-free encoding, which is equal for two values of one type exactly if they compare equal.
func (v Value) AppendKey(key []byte) []byte {
	if v.kind == schema.TypeBigint {
		return binary.LittleEndian.AppendUint64(append(key, byte(v.kind)), uint64(v.integer))
	}
	key = v.getScalar().AppendIdentity(key)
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
