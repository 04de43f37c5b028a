package aggregate

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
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

// Query says how to reduce rows. The value of a row is that of its first cell.
type Query struct {
	Encoding Encoding
	// PrefixLength is the number of leading key bytes that name a row's group.
	PrefixLength int
	// Period, if set, also groups by the time in the key, in the calendar of TimeZone.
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
	_, err := q.LoadLocation()
	return err
}

// Reducer is the row.Reducer of one page. Its summaries are encoded groups.
type Reducer struct {
	Query Query
	// group is the last one, which later rows may extend. It owns its Prefix.
	group   Group
	periods periodNamer
	err     error
	// InvalidKey is that of the first row whose value or time is invalid. InvalidPrefix
	// names its group, unless its time is invalid. ValidRowCount rows precede it.
	InvalidKey, InvalidPrefix []byte
	ValidRowCount             int
}

// ReduceRow implements row.Reducer.
func (r *Reducer) ReduceRow(buffer, key, value []byte) []byte {
	if r.err != nil {
		return buffer
	}
	group, prefix := &r.group, key[:min(len(key), r.Query.PrefixLength)]
	if r.Query.Period != "" {
		prefix, r.err = r.periods.buildName(&r.Query, key)
	}
	number, isValid := r.Query.Encoding.parseValue(value)
	if !isValid {
		r.err = r.Query.Encoding.newValueError(key, value)
	}
	if r.err != nil {
		r.InvalidKey, r.InvalidPrefix = bytes.Clone(key), bytes.Clone(prefix)
		return buffer
	}
	r.ValidRowCount++
	switch {
	case group.Count == 0:
	case bytes.Equal(prefix, group.Prefix):
		group.addValue(number)
		return buffer
	default:
		buffer = group.appendEncoding(buffer)
	}
	*group = Group{append(group.Prefix[:0], prefix...), 1, number, number, number}
	return buffer
}

// FinishPage appends the last group. Its error names the first row whose value or time is invalid.
func (r *Reducer) FinishPage(buffer []byte) ([]byte, error) {
	if r.group.Count > 0 {
		buffer = r.group.appendEncoding(buffer)
	}
	return buffer, r.err
}

func (e Encoding) parseValue(value []byte) (number Number, isValid bool) {
	switch {
	case e == EncodingDecimal:
		return parseDecimal(value)
	case e == EncodingInt64 && len(value) == 8:
		return Number{small: int64(binary.BigEndian.Uint64(value))}, true
	default:
		return number, e == EncodingNone
	}
}

func (e Encoding) newValueError(key, value []byte) error {
	if e == EncodingInt64 {
		return fmt.Errorf("row %q has a value of %d bytes, expected a 64-bit integer of 8 bytes", key, len(value))
	}
	return fmt.Errorf("row %q has the value %.64q, expected a decimal number such as -12.5 (at most %d bytes, exponent at most %d)",
		key, value, maxDecimalBytes, maxExponent)
}
