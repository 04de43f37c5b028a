package aggregate

import (
	"encoding/binary"
	"fmt"

	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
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

// readsNumbersOf reports whether parseValue makes of each value of format what convertNumber makes of its number.
func (e Encoding) readsNumbersOf(format columnar.Format) bool {
	return e == EncodingDecimal && format.Kind == columnar.KindDecimal || e == EncodingInt64 && format.Kind == columnar.KindInteger && format.Length == 8
}

func (e Encoding) newValueError(key, value []byte) error {
	if e == EncodingInt64 {
		return fmt.Errorf("row %q has a value of %d bytes, expected a 64-bit integer of 8 bytes", key, len(value))
	}
	return fmt.Errorf("row %q has the value %.64q, expected a decimal number such as -12.5 (at most %d bytes, exponent at most %d)",
		key, value, maxDecimalBytes, maxExponent)
}
