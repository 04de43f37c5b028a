package bulk

import (
	"cmp"
	"math/big"
	"slices"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/google/uuid"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

const (
	// maxDecimalDigits is the precision of the widest decimals in use, which have 256 bits.
	maxDecimalDigits = 76
	// unixEpochJulianDay converts the days of an INT96 timestamp.
	unixEpochJulianDay = 2_440_588
	clockLayout        = "15:04:05.999999999"
)

// valueFormatter appends the text that is stored for a value that is not null.
type valueFormatter func(buffer []byte, value parquet.Value) []byte

// selectFormatter returns nil for an unsupported type.
func selectFormatter(columnType parquet.Type) valueFormatter {
	kind, annotation := columnType.Kind(), cmp.Or(columnType.LogicalType(), &format.LogicalType{})
	switch logical := annotation.Value.(type) {
	case nil:
		if columnType.ConvertedType() == nil { // INTERVAL has no other annotation.
			return appendPhysicalValue
		}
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
		return func(buffer []byte, value parquet.Value) []byte {
			return time.Date(1970, 1, 1+int(value.Int32()), 0, 0, 0, 0, time.UTC).AppendFormat(buffer, time.DateOnly)
		}
	case *format.TimeType:
		return newTimeFormatter(clockLayout, logical.Unit)
	case *format.TimestampType:
		if logical.IsAdjustedToUTC {
			return newTimeFormatter(time.RFC3339Nano, logical.Unit)
		}
		return newTimeFormatter(time.DateOnly+"T"+clockLayout, logical.Unit)
	}
	return nil
}

func newTimeFormatter(layout string, unit format.TimeUnit) valueFormatter {
	if unit.Value == nil {
		return nil
	}
	duration := int64(unit.Value.Duration())
	perSecond := int64(time.Second) / duration
	return func(buffer []byte, value parquet.Value) []byte {
		return time.Unix(value.Int64()/perSecond, value.Int64()%perSecond*duration).UTC().AppendFormat(buffer, layout)
	}
}

func appendPhysicalValue(buffer []byte, value parquet.Value) []byte {
	switch value.Kind() {
	case parquet.Boolean:
		return strconv.AppendBool(buffer, value.Boolean())
	case parquet.Int32:
		return strconv.AppendInt(buffer, int64(value.Int32()), 10)
	case parquet.Int64:
		return strconv.AppendInt(buffer, value.Int64(), 10)
	case parquet.Int96: // The timestamp of Hive and Spark does not say whether it is local.
		words := value.Int96()
		midnight := time.Date(1970, 1, 1+int(words[2])-unixEpochJulianDay, 0, 0, 0, 0, time.UTC)
		return midnight.Add(time.Duration(words.Int64())).AppendFormat(buffer, time.DateOnly+"T"+clockLayout)
	case parquet.Float:
		return jsontext.AppendFloat(buffer, float64(value.Float()), 32)
	case parquet.Double:
		return jsontext.AppendFloat(buffer, value.Double(), 64)
	default:
		return append(buffer, value.ByteArray()...)
	}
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
