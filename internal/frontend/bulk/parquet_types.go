package bulk

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/google/uuid"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/format"
)

const (
	// maxDecimalDigits is the precision of the widest decimals in use, which have 256 bits.
	maxDecimalDigits = 76
	// unixEpochJulianDay converts the days of an INT96 timestamp.
	unixEpochJulianDay = 2_440_588
	localTimeLayout    = "2006-01-02T15:04:05.999999999"
)

// valueFormatter appends the text that is stored for a value that is not null.
type valueFormatter func(buffer []byte, value parquet.Value) []byte

// selectFormatter returns nil if the type of a column in a flat schema is unsupported.
func selectFormatter(file *parquet.File, columnIndex int) valueFormatter {
	element, columnType := &file.Metadata().Schema[columnIndex+1], file.Root().Columns()[columnIndex].Type()
	kind, annotation := columnType.Kind(), cmp.Or(columnType.LogicalType(), &format.LogicalType{})
	isDuckDB := strings.HasPrefix(file.Metadata().CreatedBy, "DuckDB")
	switch logical := annotation.Value.(type) {
	case nil:
		switch {
		case element.ConvertedType.Valid && element.ConvertedType.V == deprecated.Interval && columnType.Length() == 12:
			return appendInterval
		case element.ConvertedType.Valid || element.LogicalType.Value != nil:
			// The library drops an annotation that it does not support for the physical type.
		case kind == parquet.Int96:
			return newInt96Formatter(selectTimestampLayout(isInt96InUTC(file, columnIndex)))
		default:
			return appendPhysicalValue
		}
	case *format.Float16Type:
		return appendFloat16
	case *format.StringType, *format.EnumType, *format.JsonType, *format.NullType:
		return appendPhysicalValue
	case *format.IntType:
		if logical.IsSigned {
			return appendPhysicalValue
		} else if kind == parquet.Int32 {
			return func(buffer []byte, value parquet.Value) []byte {
				return strconv.AppendUint(buffer, uint64(value.Uint32()), 10)
			}
		}
		return func(buffer []byte, value parquet.Value) []byte { return strconv.AppendUint(buffer, value.Uint64(), 10) }
	case *format.UUIDType:
		return func(buffer []byte, value parquet.Value) []byte {
			return append(buffer, uuid.UUID(value.ByteArray()).String()...)
		}
	case *format.DecimalType:
		if logical.Scale >= 0 && logical.Scale <= maxDecimalDigits {
			return func(buffer []byte, value parquet.Value) []byte {
				return appendDecimal(buffer, value, int(logical.Scale))
			}
		}
	case *format.DateType:
		return addInfinities(isDuckDB, math.MaxInt32, func(buffer []byte, value parquet.Value) []byte {
			return time.Date(1970, 1, 1+int(value.Int32()), 0, 0, 0, 0, time.UTC).AppendFormat(buffer, time.DateOnly)
		})
	case *format.TimeType:
		if logical.Unit.Value != nil {
			return newClockFormatter(logical.Unit.Value.Duration())
		}
	case *format.TimestampType:
		if logical.Unit.Value != nil {
			return addInfinities(isDuckDB, math.MaxInt64, newTimestampFormatter(selectTimestampLayout(logical.IsAdjustedToUTC), logical.Unit.Value.Duration()))
		}
	}
	return nil
}

func selectTimestampLayout(isInUTC bool) string {
	if isInUTC {
		return time.RFC3339Nano
	}
	return localTimeLayout
}

// addInfinities formats maximum and -maximum as the infinite times that they are in a file of DuckDB.
func addInfinities(isDuckDB bool, maximum int64, formatFinite valueFormatter) valueFormatter {
	if !isDuckDB {
		return formatFinite
	}
	return func(buffer []byte, value parquet.Value) []byte {
		switch getInteger(value) {
		case maximum:
			return append(buffer, "infinity"...)
		case -maximum:
			return append(buffer, "-infinity"...)
		default:
			return formatFinite(buffer, value)
		}
	}
}

func getInteger(value parquet.Value) int64 {
	if value.Kind() == parquet.Int32 {
		return int64(value.Int32())
	}
	return value.Int64()
}

func convertToTime(unitCount int64, unit time.Duration) time.Time {
	perSecond := int64(time.Second / unit)
	return time.Unix(unitCount/perSecond, unitCount%perSecond*int64(unit)).UTC()
}

func newTimestampFormatter(layout string, unit time.Duration) valueFormatter {
	return func(buffer []byte, value parquet.Value) []byte {
		return convertToTime(value.Int64(), unit).AppendFormat(buffer, layout)
	}
}

func newInt96Formatter(layout string) valueFormatter {
	return func(buffer []byte, value parquet.Value) []byte {
		words := value.Int96()
		midnight := time.Date(1970, 1, 1+int(int32(words[2]))-unixEpochJulianDay, 0, 0, 0, 0, time.UTC)
		return midnight.Add(time.Duration(words.Int64())).AppendFormat(buffer, layout)
	}
}

// newClockFormatter does not reduce the hours to a day: DuckDB has 24:00:00, and
// fastparquet writes durations with this type.
func newClockFormatter(unit time.Duration) valueFormatter {
	return func(buffer []byte, value parquet.Value) []byte {
		unitCount := getInteger(value)
		if unitCount < 0 {
			buffer, unitCount = append(buffer, '-'), -unitCount
		}
		clock := convertToTime(unitCount, unit)
		return clock.AppendFormat(fmt.Appendf(buffer, "%02d", clock.Unix()/3600), ":04:05.999999999")
	}
}

// appendInterval appends months, days and milliseconds as an ISO 8601 duration.
func appendInterval(buffer []byte, value parquet.Value) []byte {
	encoded := value.ByteArray()
	months, days, milliseconds := binary.LittleEndian.Uint32(encoded), binary.LittleEndian.Uint32(encoded[4:]), binary.LittleEndian.Uint32(encoded[8:])
	return fmt.Appendf(buffer, "P%dM%dDT%d.%03dS", months, days, milliseconds/1000, milliseconds%1000)
}

// appendFloat16 appends the value as the 32-bit float that equals it.
func appendFloat16(buffer []byte, value parquet.Value) []byte {
	encoded := binary.LittleEndian.Uint16(value.ByteArray())
	sign, magnitude := uint32(encoded&0x8000)<<16, uint32(encoded&0x7fff)<<13
	number := math.Float32frombits(sign|magnitude) * 0x1p112 // The exponent biases are 127 and 15.
	if encoded&0x7c00 == 0x7c00 {                            // It is infinite or NaN.
		number = math.Float32frombits(sign | 0x7f800000 | magnitude)
	}
	return appendPhysicalValue(buffer, parquet.FloatValue(number))
}

func appendPhysicalValue(buffer []byte, value parquet.Value) []byte {
	switch value.Kind() {
	case parquet.Boolean:
		return strconv.AppendBool(buffer, value.Boolean())
	case parquet.Int32:
		return strconv.AppendInt(buffer, int64(value.Int32()), 10)
	case parquet.Int64:
		return strconv.AppendInt(buffer, value.Int64(), 10)
	case parquet.Float:
		return appendFloat(buffer, float64(value.Float()), 32)
	case parquet.Double:
		return appendFloat(buffer, value.Double(), 64)
	default:
		return append(buffer, value.ByteArray()...)
	}
}

// appendFloat appends the shortest text that identifies number, but every digit of an integer that is written
// without an exponent. Padded with zeros, the shortest text would be another integer.
func appendFloat(buffer []byte, number float64, bitCount int) []byte {
	const minInexactInteger, minWithExponent = 1 << 24, 1e21
	if magnitude := math.Abs(number); magnitude >= minInexactInteger && magnitude < minWithExponent && number == math.Trunc(number) {
		return strconv.AppendFloat(buffer, number, 'f', 0, 64)
	}
	return jsontext.AppendFloat(buffer, number, bitCount)
}

// appendDecimal appends exactly scale digits after the point.
func appendDecimal(buffer []byte, value parquet.Value, scale int) []byte {
	start := len(buffer)
	if kind := value.Kind(); kind == parquet.Int32 || kind == parquet.Int64 {
		buffer = appendPhysicalValue(buffer, value)
	} else {
		encoded := value.ByteArray()
		unscaled := new(big.Int).SetBytes(encoded)
		if len(encoded) > 0 && encoded[0] >= 0x80 { // It is a two's complement.
			unscaled.Sub(unscaled, new(big.Int).Lsh(big.NewInt(1), uint(8*len(encoded))))
		}
		buffer = unscaled.Append(buffer, 10)
	}
	if buffer[start] == '-' {
		start++
	}
	for len(buffer)-start <= scale {
		buffer = slices.Insert(buffer, start, '0')
	}
	if scale == 0 {
		return buffer
	}
	return slices.Insert(buffer, len(buffer)-scale, '.')
}
