package schema

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// Type is the type of a column or a value. The values are part of the wire format.
type Type uint8

// The types. No column has TypeNull.
const (
	TypeNull Type = iota
	TypeBigint
	TypeNumeric
	TypeDouble
	TypeBoolean
	TypeText
	TypeBytea
	TypeTimestamp
)

var typeNames = [...]string{"null", "bigint", "numeric", "double precision", "boolean", "text", "bytea", "timestamptz"}

// String returns PostgreSQL's name of the type.
func (t Type) String() string { return typeNames[min(t, TypeTimestamp)] }

// Value is an immutable typed value. The zero Value is NULL. Each getter is only for its own types.
type Value struct {
	Type Type
	// A numeric is coefficient / 10^scale. Its coefficient is small, unless text has its big-endian
	// magnitude and small its sign. With four fields and 32 bytes, a Value stays in registers.
	scale int32
	small int64
	text  string
}

// NewBigint returns a TypeBigint.
func NewBigint(number int64) Value { return Value{Type: TypeBigint, small: number} }

// NewDouble returns a TypeDouble.
func NewDouble(number float64) Value {
	return Value{Type: TypeDouble, small: int64(math.Float64bits(number))}
}

// NewBoolean returns a TypeBoolean.
func NewBoolean(isTrue bool) Value {
	if isTrue {
		return Value{Type: TypeBoolean, small: 1}
	}
	return Value{Type: TypeBoolean}
}

// NewText returns a TypeText.
func NewText(text string) Value { return Value{Type: TypeText, text: text} }

// NewBytea returns a TypeBytea.
func NewBytea(content string) Value { return Value{Type: TypeBytea, text: content} }

// NewTimestamp returns a TypeTimestamp.
func NewTimestamp(unixMicroseconds int64) Value {
	return Value{Type: TypeTimestamp, small: unixMicroseconds}
}

// IsNull reports whether v is NULL.
func (v Value) IsNull() bool { return v.Type == TypeNull }

// GetInt64 returns a bigint, or the Unix microseconds of a timestamp.
func (v Value) GetInt64() int64 { return v.small }

// GetDouble returns a double.
func (v Value) GetDouble() float64 { return math.Float64frombits(uint64(v.small)) }

// GetBoolean returns a boolean.
func (v Value) GetBoolean() bool { return v.small != 0 }

// GetText returns a text or a bytea.
func (v Value) GetText() string { return v.text }

// Compare orders two values of one type, or a bigint and a numeric, as PostgreSQL does with
// COLLATE "C": NaN equals itself and follows every other double. Neither may be NULL.
func Compare(a, b Value) int {
	switch a.Type {
	case TypeBigint, TypeNumeric:
		return compareNumerics(a, b)
	case TypeDouble:
		// cmp.Compare puts NaN first.
		return cmp.Compare(-b.GetDouble(), -a.GetDouble())
	case TypeText, TypeBytea:
		return strings.Compare(a.text, b.text)
	default:
		return cmp.Compare(a.small, b.small)
	}
}

// String returns v as text. A timestamp is RFC 3339 in UTC, a bytea is \x and hexadecimal digits, and NULL is empty.
func (v Value) String() string {
	switch v.Type {
	case TypeBigint, TypeNumeric:
		return string(v.AppendDecimal(make([]byte, 0, 32)))
	case TypeDouble:
		if number := v.GetDouble(); math.IsInf(number, 0) {
			return strings.TrimPrefix(strconv.FormatFloat(number, 'g', -1, 64), "+") + "inity"
		} else if magnitude := math.Abs(number); magnitude >= 1e-4 && magnitude < 1e15 {
			return strconv.FormatFloat(number, 'f', -1, 64)
		}
		return strconv.FormatFloat(v.GetDouble(), 'g', -1, 64)
	case TypeBoolean:
		return strconv.FormatBool(v.GetBoolean())
	case TypeBytea:
		return `\x` + hex.EncodeToString([]byte(v.text))
	case TypeTimestamp:
		return time.UnixMicro(v.small).UTC().Format(time.RFC3339Nano)
	default:
		return v.text
	}
}

// AppendEncoding appends what ReadValue reads.
func (v Value) AppendEncoding(buffer []byte) []byte {
	switch buffer = append(buffer, byte(v.Type)); v.Type {
	case TypeNull:
		return buffer
	case TypeNumeric:
		return v.AppendNumeric(buffer)
	case TypeText, TypeBytea:
		return append(binary.AppendUvarint(buffer, uint64(len(v.text))), v.text...)
	default:
		return binary.AppendUvarint(buffer, uint64(v.small))
	}
}

// AppendIdentity appends bytes that two values of one type share only if both are NULL or they compare equal.
func (v Value) AppendIdentity(buffer []byte) []byte {
	switch number := v.GetDouble(); {
	case v.Type == TypeNumeric:
		v = v.trimScale()
	case v.Type == TypeDouble && number == 0:
		v = NewDouble(0)
	case v.Type == TypeDouble && math.IsNaN(number):
		v = NewDouble(math.NaN())
	}
	return v.AppendEncoding(buffer)
}

// ReadValue returns a value that shares no memory with the decoder's input.
func ReadValue(decoder *row.Decoder) (_ Value, isValid bool) {
	valueType := decoder.ReadUvarint()
	switch value := (Value{Type: Type(valueType)}); {
	case valueType > uint64(TypeTimestamp):
		return Value{}, false
	case value.Type == TypeNull:
		return value, true
	case value.Type == TypeNumeric:
		return ReadNumeric(decoder)
	case value.Type == TypeText || value.Type == TypeBytea:
		value.text = string(decoder.ReadBytes())
		return value, true
	default:
		value.small = decoder.ReadInt64()
		return value, true
	}
}
