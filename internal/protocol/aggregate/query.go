package aggregate

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// Encoding is how a cell's value represents a number. The values are part of the
// wire format.
type Encoding uint64

// The encodings.
const (
	// EncodingNone reads no value, and makes every number zero.
	EncodingNone Encoding = iota
	EncodingDecimal
	// EncodingInt64 is 8 bytes of big-endian two's complement, as an increment writes.
	EncodingInt64
)

const (
	// hasPeriodFlag is added to the value encoding of a query with a period. A server
	// without periods therefore refuses it as one with an unknown encoding.
	hasPeriodFlag = 64
	// intervalEndSuffix follows the period of a query with IsIntervalEnd. A server of release 0.5.0
	// therefore refuses it as one with an unknown period.
	intervalEndSuffix = " by interval end"
	secondsDigitCount = 10
)

// Query reduces rows to one Group for each key prefix, and needs no schema. The value of a row is that of its first cell.
type Query struct {
	Encoding Encoding
	// PrefixLength is the number of leading key bytes that name a row's group.
	PrefixLength int
	// Period, if set, also groups by the time in the key, in the calendar of TimeZone, which is as in Operand.
	Period   Period
	TimeZone string
	// IsIntervalEnd counts a time at the boundary of two periods in the earlier one.
	IsIntervalEnd bool
}

// Validate checks the query against the limits.
func (q Query) Validate() error {
	if q.Encoding > EncodingInt64 {
		return fmt.Errorf("value encoding %d is unknown: %w", q.Encoding, row.ErrInvalid)
	}
	if q.PrefixLength < 0 || q.PrefixLength > row.MaxKeyBytes {
		return fmt.Errorf("group prefix length is %d, expected 0 to %d: %w", q.PrefixLength, row.MaxKeyBytes, row.ErrInvalid)
	}
	return q.validatePeriod()
}

// Append appends what ReadQuery reads.
func (q Query) Append(buffer []byte) []byte {
	if q.Period == "" {
		buffer = binary.AppendUvarint(buffer, uint64(q.Encoding))
	} else {
		buffer = binary.AppendUvarint(buffer, uint64(q.Encoding|hasPeriodFlag))
		period := []byte(q.Period)
		if q.IsIntervalEnd {
			period = append(period, intervalEndSuffix...)
		}
		buffer = row.AppendBytes(row.AppendBytes(buffer, period), []byte(q.TimeZone))
	}
	return binary.AppendUvarint(buffer, uint64(q.PrefixLength))
}

// ReadQuery does not validate its result.
func ReadQuery(decoder *row.Decoder) *Query {
	query := &Query{Encoding: Encoding(decoder.ReadUvarint())}
	if query.Encoding&hasPeriodFlag != 0 {
		query.Encoding &^= hasPeriodFlag
		period, isIntervalEnd := bytes.CutSuffix(decoder.ReadBytes(), []byte(intervalEndSuffix))
		query.Period, query.IsIntervalEnd, query.TimeZone = Period(period), isIntervalEnd, string(decoder.ReadBytes())
	}
	query.PrefixLength = int(decoder.ReadInt64())
	return query
}

// The columns that a Query adds after those of any schema.
const (
	prefixColumnOffset = iota
	timeColumnOffset
	valueColumnOffset
)

// addQuery gives the reducer the columns, group keys and aggregates of r.Query.
func (r *Reducer) addQuery() {
	first, value := len(r.columns), schema.Column{Type: schema.TypeNumeric, KeyIndex: -1}
	if r.Query.Encoding == EncodingInt64 {
		value.Type, value.IsBinary = schema.TypeBigint, true
	}
	for _, typed := range r.columns {
		if typed.KeyIndex < 0 && typed.Type == schema.TypeBigint && typed.Cell.Compare(r.QueryCell) == 0 {
			value.Name, value.Type = typed.Name, typed.Type
		}
	}
	r.columns = append(r.columns[:first:first], schema.Column{Type: schema.TypeBytea}, schema.Column{Type: schema.TypeTimestamp}, value)
	if r.queryColumn, r.variable, r.keyTimeIndex = first, first+timeColumnOffset, -1; r.Schema != nil && r.Schema.FindKeyTime() >= 0 {
		r.keyTimeIndex = r.columns[r.Schema.FindKeyTime()].KeyIndex
	}
	r.GroupKeys, r.Aggregates = []Operand{{Column: first + prefixColumnOffset}}, []Aggregate{{Function: FunctionCountRows}}
	if r.Query.Period != "" {
		r.GroupKeys = append(r.GroupKeys, Operand{Column: r.variable, Function: timePeriodStart, TimeZone: r.Query.TimeZone})
	}
	for function := FunctionSum; function <= FunctionMax && r.Query.Encoding != EncodingNone; function++ {
		r.Aggregates = append(r.Aggregates, Aggregate{Function: function, Column: first + valueColumnOffset})
	}
}

// checkPrefixLength refuses a PrefixLength that names other groups than the key's parts before its time, which
// starts at timeOffset. The rows of such a group and period are not adjacent.
func (r *Reducer) checkPrefixLength(key []byte, timeOffset int) error {
	minLength := 0
	if r.keyTimeIndex > 0 {
		minLength = timeOffset - len(r.Schema.KeyParts[r.keyTimeIndex-1].Separator)
	}
	if length := r.Query.PrefixLength; length != 0 && (length < minLength || length > timeOffset) {
		return fmt.Errorf("the group prefix has %d bytes, but periods group by the whole key before its time, which is %q in row %q; omit the prefix length, or use SQL", length, key[:timeOffset], key)
	}
	return nil
}

// readQueryKey sets the prefix and the time of a Query. With a period, the time is that of the
// schema, or else the first digits after PrefixLength bytes, and the prefix is the key up to it.
func (r *Reducer) readQueryKey(key []byte) error {
	start := min(len(key), r.Query.PrefixLength)
	shape := keyShape{groupBytes: r.Query.PrefixLength}
	if r.Query.Period != "" {
		maxEnd := len(key)
		if r.keyTimeIndex >= 0 {
			prefix, _ := r.Schema.CutPrefix(key, r.keyTimeIndex)
			start, maxEnd = len(prefix), len(prefix)+r.Schema.KeyParts[r.keyTimeIndex].Width
			if err := r.checkPrefixLength(key, start); err != nil {
				return err
			}
		}
		for start < maxEnd && key[start]-'0' > 9 {
			start++
		}
		end := maxEnd
		number, isAtEnd := columnar.ParseDigits(key[start:end])
		if !isAtEnd {
			for end = start; key[end]-'0' <= 9; {
				end++
			}
			number, _ = columnar.ParseDigits(key[start:end])
		}
		extraCount := end - start - secondsDigitCount
		if extraCount < 0 || extraCount > 9 || extraCount%3 != 0 {
			return fmt.Errorf("row %q has %d digits after the prefix of %d bytes, expected a Unix time of 10, 13, 16 or 19 digits", key, end-start, r.Query.PrefixLength)
		}
		if shape.groupBytes = end + 1; extraCount <= 6 {
			shape.multiplier = schema.GetPowerOfTen(6 - extraCount)
			number *= uint64(shape.multiplier)
		} else if r.Query.IsIntervalEnd {
			number = (number + 999) / 1000
		} else {
			number /= 1000
		}
		if end == len(key) && extraCount <= 6 {
			shape.digitCount = end - start
		}
		r.values[r.variable] = schema.NewTimestamp(int64(number))
	}
	if prefix := &r.values[r.queryColumn+prefixColumnOffset]; prefix.IsNull() || prefix.GetText() != string(key[:start]) {
		*prefix = schema.NewBytea(string(key[:start]))
	}
	// With a schema, the last digits of a key may vary only if both agree on what that changes.
	if partDigitCount := r.shape.digitCount; r.Schema != nil && shape.digitCount != partDigitCount {
		if shape.digitCount, shape.multiplier = 0, 0; shape.groupBytes <= len(key)-partDigitCount {
			shape.digitCount = partDigitCount
		}
	}
	r.shape = shape
	return nil
}
