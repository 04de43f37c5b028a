package schema

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"
)

// A timestamp is in the years 1 to 9999.
const minTimestamp, maxTimestamp = -62_135_596_800_000_000, 253_402_300_799_999_999

var timestampLayouts = [...]string{time.RFC3339, "2006-01-02 15:04:05Z07:00", "2006-01-02 15:04:05Z07", "2006-01-02T15:04:05Z07", "2006-01-02T15:04:05Z0700"}

// expectedTexts describes the stored text of each type.
var expectedTexts = [...]string{
	TypeBigint:    "an integer of 64 bits such as -12",
	TypeNumeric:   "a decimal number such as -12.5 (at most 400 bytes, exponent at most 400)",
	TypeDouble:    "a floating-point number such as -12.5",
	TypeBoolean:   "true or false",
	TypeText:      "UTF-8 text without a zero byte",
	TypeTimestamp: "a time with an offset and at most microseconds, such as 2027-01-09T12:00:00Z",
}

// DecodeCell returns the value of a cell of the column. It shares no memory with stored.
func (c *Column) DecodeCell(stored []byte) (_ Value, fits bool) {
	if c.IsBinary {
		if len(stored) != 8 {
			return Value{}, false
		}
		value := Value{Type: c.Type, small: int64(binary.BigEndian.Uint64(stored))}
		return value, c.Type != TypeTimestamp || value.small >= minTimestamp && value.small <= maxTimestamp
	}
	switch c.Type {
	case TypeBigint:
		number, err := strconv.ParseInt(string(stored), 10, 64)
		return NewBigint(number), err == nil
	case TypeNumeric:
		return ParseNumeric(stored)
	case TypeDouble:
		return parseDouble(stored)
	case TypeBoolean:
		return parseBoolean(stored)
	case TypeText:
		return NewText(string(stored)), utf8.Valid(stored) && bytes.IndexByte(stored, 0) < 0
	case TypeTimestamp:
		return parseTimestamp(string(stored))
	default:
		return NewBytea(string(stored)), true
	}
}

// AppendCell appends the stored bytes of a value that has the column's type.
func (c *Column) AppendCell(buffer []byte, value Value) []byte {
	switch {
	case c.IsBinary:
		return binary.BigEndian.AppendUint64(buffer, uint64(value.small))
	case c.Type == TypeBytea:
		return append(buffer, value.text...)
	default:
		return append(buffer, value.String()...)
	}
}

// DescribeCell says what DecodeCell accepts.
func (c *Column) DescribeCell() string {
	if c.IsBinary {
		return fmt.Sprintf("a big-endian %v of 8 bytes", c.Type)
	}
	return expectedTexts[c.Type]
}

// NewCellError describes a cell that DecodeCell has refused.
func (c *Column) NewCellError(key, stored []byte) error {
	content := fmt.Sprintf("the value %.64q", stored)
	if c.IsBinary && len(stored) != 8 {
		content = fmt.Sprintf("a value of %d bytes", len(stored))
	}
	if c.Name != "" {
		content += fmt.Sprintf(" in column %q", c.Name)
	}
	return fmt.Errorf("row %q has %s, expected %s", key, content, c.DescribeCell())
}

// parseDouble refuses what only Go reads, and like PostgreSQL a number that is not zero but rounds to it.
func parseDouble(text []byte) (_ Value, isValid bool) {
	number, err := strconv.ParseFloat(string(text), 64)
	if number == 0 {
		mantissa, _, _ := bytes.Cut(bytes.ToLower(text), []byte("e"))
		return NewDouble(number), err == nil && len(bytes.Trim(mantissa, "+-.0")) == 0
	}
	if math.IsNaN(number) {
		number = math.NaN()
	}
	return NewDouble(number), err == nil && !bytes.ContainsAny(text, "xX_")
}

func parseBoolean(text []byte) (_ Value, isValid bool) {
	switch strings.ToLower(string(text)) {
	case "true", "t", "yes", "y", "on", "1":
		return NewBoolean(true), true
	case "false", "f", "no", "n", "off", "0":
		return NewBoolean(false), true
	default:
		return Value{}, false
	}
}

func parseTimestamp(text string) (_ Value, isValid bool) {
	for _, layout := range timestampLayouts {
		if parsed, err := time.Parse(layout, text); err == nil {
			microseconds := parsed.UnixMicro()
			return NewTimestamp(microseconds), parsed.Nanosecond()%1000 == 0 && microseconds >= minTimestamp && microseconds <= maxTimestamp
		}
	}
	return Value{}, false
}
