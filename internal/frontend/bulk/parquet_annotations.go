package bulk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// checkAnnotations refuses a schema whose logical types may be damaged or lost.
func checkAnnotations(file *parquet.File) error {
	const trailerBytes = 8 // The footer's length and the magic.
	trailer := make([]byte, trailerBytes)
	if _, err := file.ReadAt(trailer, file.Size()-trailerBytes); err != nil {
		return err
	}
	footer := make([]byte, binary.LittleEndian.Uint32(trailer))
	_, err := file.ReadAt(footer, file.Size()-trailerBytes-int64(len(footer)))
	reader := new(thrift.CompactProtocol).NewReader(bytes.NewReader(footer))
	first, firstErr := reader.ReadField()
	_, versionErr := reader.ReadInt32()
	_, fieldErr := reader.ReadField()
	_, listErr := reader.ReadList()
	isAtSchema := first.ID == 1 && cmp.Or(firstErr, versionErr, fieldErr, listErr) == nil // Thrift allows any order of fields.
	for index := 0; err == nil && index < len(file.Metadata().Schema); index++ {
		switch element := &file.Metadata().Schema[index]; {
		case !hasConsistentAnnotations(element):
			err = fmt.Errorf("column %.64q has logicalType=%q, but converted_type=%d, precision=%d and scale=%d",
				element.Name, element.LogicalType.String(), element.ConvertedType.V, element.Precision.V, element.Scale.V)
		case !isAtSchema:
		case element.LogicalType.Value != nil:
			err = thrift.NewDecoder(reader).Decode(new(format.SchemaElement))
		case !hasOnlyKnownScalarFields(reader):
			err = fmt.Errorf("column %.64q has no logicalType, but an unknown field that may be one", element.Name)
		}
	}
	return err
}

// hasOnlyKnownScalarFields consumes a SchemaElement. Field ids are deltas, so one damaged id
// renumbers all later fields, which the library then skips.
func hasOnlyKnownScalarFields(reader thrift.Reader) bool {
	const nameID, logicalTypeID = 4, 10
	for previousID := int16(0); ; {
		field, err := reader.ReadField()
		if field.Delta {
			field.ID += previousID
		}
		switch previousID = field.ID; {
		case err != nil || field.Type == thrift.STOP:
			return err == nil
		case field.ID == nameID && field.Type == thrift.BINARY:
			_, err = reader.ReadBytes()
		case field.ID < logicalTypeID && field.Type == thrift.I32:
			_, err = reader.ReadInt32()
		default:
			return false
		}
		if err != nil {
			return false
		}
	}
}

// hasConsistentAnnotations reports whether the logical type of element gives its values the
// same meaning as the converted type, which writers add for older readers.
func hasConsistentAnnotations(element *format.SchemaElement) bool {
	if !element.ConvertedType.Valid {
		return element.LogicalType.Value != nil || element.Scale.V <= 0
	}
	converted := element.ConvertedType.V
	hasUnit := func(unit format.TimeUnit, milliseconds, microseconds deprecated.ConvertedType) bool {
		return unit.Value != nil &&
			((converted == milliseconds && unit.Value.Duration() == time.Millisecond) || (converted == microseconds && unit.Value.Duration() == time.Microsecond))
	}
	switch logical := element.LogicalType.Value.(type) {
	case nil:
		return converted != deprecated.Decimal || element.Precision.Valid
	case *format.DecimalType:
		return converted == deprecated.Decimal && (!element.Scale.Valid || element.Scale.V == logical.Scale)
	case *format.IntType:
		return converted >= deprecated.Uint8 && converted <= deprecated.Int64 && logical.IsSigned == (converted >= deprecated.Int8)
	case *format.DateType:
		return converted == deprecated.Date
	case *format.TimeType:
		return hasUnit(logical.Unit, deprecated.TimeMillis, deprecated.TimeMicros)
	case *format.TimestampType:
		return hasUnit(logical.Unit, deprecated.TimestampMillis, deprecated.TimestampMicros)
	default:
		return converted < deprecated.Decimal || converted > deprecated.Uint64 // Only those change the text of a value.
	}
}
