package schema

import (
	"bytes"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
)

// KeyPart is a placeholder of the key template.
type KeyPart struct {
	// Column is an index in Schema.Columns.
	Column int
	// Width is the number of digits. A part with 0 is not empty, and ends at the first Separator,
	// or at the last one if it is the last part.
	Width int
	// Multiplier times the digits is the value: 1, or the microseconds of a time's unit.
	Multiplier int64
	// Separator is the literal text after the part.
	Separator string
	// IsOrdered says that keys which agree in all earlier parts sort in the order of this part's type.
	// Unpadded numbers do not, nor does text before a separator: 10# sorts before 2#, and a b# before a#.
	IsOrdered bool
}

// CutPart divides rest, which starts with the key part at index, into that part and what follows its separator.
func (s *Schema) CutPart(index int, rest []byte) (text, after []byte, isFound bool) {
	part, isLast := &s.KeyParts[index], index == len(s.KeyParts)-1
	length := part.Width
	if length == 0 && isLast {
		length = len(rest) - len(part.Separator)
	} else if length == 0 {
		length = bytes.Index(rest, []byte(part.Separator))
	}
	end := length + len(part.Separator)
	if length <= 0 || end > len(rest) || isLast && end < len(rest) || string(rest[length:end]) != part.Separator {
		return nil, nil, false
	}
	return rest[:length], rest[end:], true
}

// DecodeKey sets the elements of values, which is indexed like Columns, that are parts of the key.
func (s *Schema) DecodeKey(key []byte, values []Value) (fits bool) {
	rest, fits := bytes.CutPrefix(key, []byte(s.KeyStart))
	for index := 0; fits && index < len(s.KeyParts); index++ {
		var text []byte
		if text, rest, fits = s.CutPart(index, rest); fits {
			fits = s.decodePart(&s.KeyParts[index], text, &values[s.KeyParts[index].Column])
		}
	}
	return fits
}

// decodePart keeps a text that value already has, which saves its allocation.
func (s *Schema) decodePart(part *KeyPart, text []byte, value *Value) (fits bool) {
	column := &s.Columns[part.Column]
	switch isText := column.Type == TypeText || column.Type == TypeBytea; {
	case isText && value.Type == column.Type && value.text == string(text):
		return true
	case isText:
		if *value, fits = column.DecodeCell(text); !fits || part.Width > 0 && strings.Trim(value.text, "0123456789") != "" {
			*value, fits = Value{}, false
		}
		return fits
	case part.Width == 0:
		var canonical [20]byte
		*value, fits = column.DecodeCell(text)
		return fits && bytes.Equal(strconv.AppendInt(canonical[:0], value.small, 10), text)
	}
	number, fits := columnar.ParseDigits(text)
	*value = Value{Type: column.Type, small: int64(number) * part.Multiplier}
	if fits && len(text) > maxSmallDigitCount { // It may have overflowed.
		_, err := strconv.ParseInt(string(text), 10, 64)
		return err == nil
	}
	return fits
}

// GetMaxNumber returns the highest number that the digits of a part with a Width can hold.
func (p *KeyPart) GetMaxNumber() int64 {
	if p.Width > maxSmallDigitCount {
		return math.MaxInt64
	}
	return powersOfTen[p.Width] - 1
}

// AppendDigits appends a number from 0 to GetMaxNumber, padded to Width.
func (p *KeyPart) AppendDigits(key []byte, number int64) []byte {
	var scratch [20]byte
	digits := strconv.AppendInt(scratch[:0], number, 10)
	for range p.Width - len(digits) {
		key = append(key, '0')
	}
	return append(key, digits...)
}

// AppendPart appends the key part at index and its separator. It reports false if no key that
// fits has the value. That has the part's type, or is a numeric for a bigint.
func (s *Schema) AppendPart(key []byte, index int, value Value) (_ []byte, fits bool) {
	part, start := &s.KeyParts[index], len(key)
	switch number := value.trimScale(); {
	case value.Type == TypeText || value.Type == TypeBytea:
		key = append(key, value.text...)
	case value.IsNull() || number.isLarge() || number.scale > 0 || number.small%part.Multiplier != 0:
		return key, false
	default:
		key = part.AppendDigits(key, number.small/part.Multiplier)
	}
	length := len(key) - start
	key = append(key, part.Separator...)
	text, _, fits := s.CutPart(index, key[start:])
	return key, fits && len(text) == length && s.decodePart(part, text, new(Value))
}

// NewKeyError describes a key that DecodeKey has refused.
func (s *Schema) NewKeyError(key []byte) error {
	return fmt.Errorf("row %q does not fit the schema's key %q; delete the row, or set the schema with --skip-other-keys", key, s.Definition.Key)
}

// CutPrefix returns the first partCount parts of key with their separators. It does not check their values.
func (s *Schema) CutPrefix(key []byte, partCount int) (prefix []byte, isFound bool) {
	rest, isFound := bytes.CutPrefix(key, []byte(s.KeyStart))
	for index := 0; isFound && index < partCount; index++ {
		_, rest, isFound = s.CutPart(index, rest)
	}
	return key[:len(key)-len(rest)], isFound
}
