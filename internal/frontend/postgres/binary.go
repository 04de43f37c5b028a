package postgres

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

const (
	// Binary dates and timestamps count from 2000-01-01.
	epochDays         = 10957
	dayMicroseconds   = 86400_000_000
	epochMicroseconds = epochDays * dayMicroseconds
	// A binary numeric has groups of four decimal digits.
	groupDigitCount = 4
	negativeSign    = 0x4000
)

func appendIntegers(buffer []byte, byteCount int, integers ...int64) []byte {
	for _, integer := range integers {
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(integer)<<(64-8*byteCount))[:len(buffer)+byteCount]
	}
	return buffer
}

// appendField appends v after its length.
func appendField(c *value.Context, buffer []byte, t *value.Type, v value.Value, format int16) []byte {
	buffer = appendIntegers(buffer, 4, -1)
	if v.IsNull() {
		return buffer
	}
	start := len(buffer)
	if format == pgproto3.BinaryFormat {
		buffer = appendBinary(c, buffer, t, v)
	} else {
		buffer = c.Encoding.EncodeSuffix(t.Append(c, buffer, v), start)
	}
	checkRowBytes(c, buffer)
	binary.BigEndian.PutUint32(buffer[start-4:], uint32(len(buffer)-start))
	return buffer
}

func isBytes(t *value.Type) bool {
	return t == value.Bytea || t.Category == value.StringCategory || t.Name == "char" || t.Name == "void"
}

func appendBinary(c *value.Context, buffer []byte, t *value.Type, v value.Value) []byte {
	switch {
	case t == value.Bytea:
		return append(buffer, v.GetText()...)
	case isBytes(t):
		return c.Encoding.EncodeSuffix(append(buffer, v.GetText()...), len(buffer))
	case t == value.Numeric:
		return appendNumeric(buffer, t.Format(c, v))
	case t == value.IntervalType:
		interval := v.GetInterval()
		return appendIntegers(appendIntegers(buffer, 8, interval.Microseconds), 4, interval.Days, interval.Months)
	case t == value.Float4:
		return binary.BigEndian.AppendUint32(buffer, math.Float32bits(float32(v.GetFloat())))
	case t == value.Date:
		return appendIntegers(buffer, 4, v.GetInteger()-epochDays)
	case t == value.Timestamp || t == value.Timestamptz:
		return appendIntegers(buffer, 8, v.GetInteger()-epochMicroseconds)
	case t.Element == nil && t.Size < 0:
		panic(value.Unsupportedf("the binary format of type %s", t))
	case t.Element == nil: // An integer holds the other types, and the bits of a double precision.
		return appendIntegers(buffer, int(t.Size), v.GetInteger())
	case len(v.GetElements()) == 0:
		return appendIntegers(buffer, 4, 0, 0, int64(t.Element.OID))
	}
	elements := v.GetElements()
	hasNulls := value.NewBoolean(slices.ContainsFunc(elements, value.Value.IsNull))
	buffer = appendIntegers(buffer, 4, 1, hasNulls.GetInteger(), int64(t.Element.OID), int64(len(elements)), 1)
	for _, element := range elements {
		c.CheckCanceled()
		buffer = appendField(c, buffer, t.Element, element, pgproto3.BinaryFormat)
	}
	return buffer
}

func appendNumeric(buffer []byte, text string) []byte {
	text, isNegative := strings.CutPrefix(text, "-")
	whole, fraction, _ := strings.Cut(text, ".")
	digits := "000"[:-len(whole)&3] + whole + fraction + "000"[:-len(fraction)&3]
	weight, groups := int64(len(whole)-1)/groupDigitCount, make([]int64, 0, 8)
	for ; strings.Trim(digits, "0") != ""; digits = digits[groupDigitCount:] {
		if group, _ := strconv.ParseInt(digits[:groupDigitCount], 10, 16); group == 0 && len(groups) == 0 {
			weight--
		} else {
			groups = append(groups, group)
		}
	}
	if len(groups) == 0 {
		weight = 0
	}
	sign := negativeSign * value.NewBoolean(isNegative).GetInteger()
	return appendIntegers(appendIntegers(buffer, 2, int64(len(groups)), weight, sign, int64(len(fraction))), 2, groups...)
}

// A binaryReader consumes a parameter of type t.
type binaryReader struct {
	t    *value.Type
	rest []byte
}

func (r *binaryReader) checkFormat(isValid bool) {
	if !isValid {
		panic(value.Errorf(invalidBinaryRepresentation, "incorrect binary data format for type %s", r.t))
	}
}

func (r *binaryReader) readBytes(byteCount int64) (field []byte) {
	r.checkFormat(byteCount >= 0 && byteCount <= int64(len(r.rest)))
	field, r.rest = r.rest[:byteCount], r.rest[byteCount:]
	return field
}

func (r *binaryReader) readInteger(byteCount int64) int64 {
	var padded [8]byte
	copy(padded[:], r.readBytes(byteCount))
	return int64(binary.BigEndian.Uint64(padded[:])) >> (64 - 8*byteCount)
}

func decodeBinary(c *value.Context, t *value.Type, field []byte) value.Value {
	r := binaryReader{t, field}
	v := r.readValue(c)
	r.checkFormat(len(r.rest) == 0)
	return v
}

func (r *binaryReader) readValue(c *value.Context) value.Value {
	switch t := r.t; {
	case t == value.Bytea:
		return value.NewText(string(r.readBytes(int64(len(r.rest)))))
	case isBytes(t):
		return t.Parse(c, c.Encoding.DecodeText(string(r.readBytes(int64(len(r.rest))))))
	case t == value.Numeric:
		return t.Parse(c, r.readNumeric())
	case t == value.Float8:
		return value.NewFloat(math.Float64frombits(uint64(r.readInteger(8))))
	case t == value.Float4:
		return value.NewFloat(float64(math.Float32frombits(uint32(r.readInteger(4)))))
	case t == value.Boolean:
		return value.NewBoolean(r.readInteger(1) != 0)
	case t == value.IntervalType:
		interval := value.Interval{Microseconds: r.readInteger(8), Days: r.readInteger(4), Months: r.readInteger(4)}
		r.checkFormat(interval.Microseconds != math.MinInt64)
		return value.NewInterval(interval.Add(value.Interval{})) // Add checks the range.
	case t == value.Date:
		return value.CheckDate(r.readInteger(4) + epochDays)
	case t == value.Timestamp || t == value.Timestamptz: // A sum that overflows is out of range too.
		return value.CheckTimestamp(r.readInteger(8) + epochMicroseconds)
	case t == value.Time:
		microseconds := r.readInteger(8)
		r.checkFormat(microseconds >= 0 && microseconds <= dayMicroseconds)
		return value.NewInteger(microseconds)
	case t.Element == nil:
		integer := r.readInteger(int64(t.Size))
		r.checkFormat(integer >= 0 || t == value.Int2 || t == value.Int4 || t == value.Int8) // The others hold OIDs.
		return value.NewInteger(integer)
	}
	dimensionCount, _, elementOID := r.readInteger(4), r.readInteger(4), r.readInteger(4)
	if r.checkFormat(uint32(elementOID) == r.t.Element.OID); dimensionCount == 0 {
		return value.NewArray(nil)
	}
	elementCount, lowerBound := r.readInteger(4), r.readInteger(4)
	if dimensionCount != 1 || lowerBound != 1 {
		panic(value.Unsupportedf("an array with %d dimensions and the lower bound %d", dimensionCount, lowerBound))
	}
	r.checkFormat(elementCount >= 0 && 4*elementCount <= int64(len(r.rest)))
	heldBytes := int(elementCount) * value.CountBytes(value.Null)
	c.RequireMemory(heldBytes)
	elements := make([]value.Value, elementCount)
	for index := range elements {
		if byteCount := r.readInteger(4); byteCount != -1 {
			elements[index] = decodeBinary(c, r.t.Element, r.readBytes(byteCount))
			heldBytes += elements[index].CountIndirectBytes()
			c.RequireMemory(heldBytes)
		}
	}
	return value.NewArray(elements)
}

// readNumeric returns the text form. Like PostgreSQL, it drops the digits beyond the scale.
func (r *binaryReader) readNumeric() string {
	groupCount, weight, sign, scale := r.readInteger(2), r.readInteger(2), r.readInteger(2), r.readInteger(2)
	if sign != 0 && sign != negativeSign || max(weight, -weight, scale/groupDigitCount) > 500 {
		panic(value.Unsupportedf("a numeric that is NaN or infinite, or has more than 2000 digits,"))
	}
	r.checkFormat(groupCount >= 0 && scale >= 0)
	digits := []byte(strings.Repeat("0000", int(max(0, -weight))))
	for range groupCount {
		group := r.readInteger(2)
		r.checkFormat(group >= 0 && group <= 9999)
		digits = fmt.Appendf(digits, "%04d", group)
	}
	wholeCount := groupDigitCount * (max(0, weight) + 1)
	text := string(digits) + strings.Repeat("0", int(wholeCount+scale))
	return "-"[:sign/negativeSign] + text[:wholeCount] + "." + text[wholeCount:wholeCount+scale]
}
