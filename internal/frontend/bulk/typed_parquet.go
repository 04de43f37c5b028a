package bulk

import (
	"fmt"
	"io"
	"math/big"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go"

	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// The digits of a Parquet decimal of 8 bytes, and of one of 16.
const shortDecimalDigits, longDecimalDigits = 18, 38

// typedExportKey marks a typed export in its metadata.
const typedExportKey = "regiondb.export.typed"

// decimalType is the type of a numeric column in Parquet. With a precision of 0 it is text.
type decimalType struct{ precision, scale int }

// findDecimalTypes has the servers measure each numeric column, since Parquet fixes its scale before the first value.
func (e *exporter) findDecimalTypes() (map[int]decimalType, error) {
	tableSchema, types := e.typed.schema, map[int]decimalType{}
	numerics := slices.DeleteFunc(slices.Clone(e.typed.columns), func(index int) bool { return tableSchema.Columns[index].Type != schema.TypeNumeric })
	for columns := range slices.Chunk(numerics, aggregate.MaxTermCount/4) {
		query := &aggregate.Select{Schema: tableSchema}
		if timeColumn := tableSchema.FindKeyTime(); timeColumn >= 0 {
			query.Filter = aggregate.NewTimeFilter(timeColumn, row.TimeRange(e.KeyTimes))
		}
		for _, column := range columns { // A sum has the largest scale of its values.
			for function := aggregate.FunctionSum; function <= aggregate.FunctionMax; function++ {
				query.Aggregates = append(query.Aggregates, aggregate.Aggregate{Function: function, Column: column})
			}
		}
		results := make([]schema.Value, len(query.Aggregates))
		for partial, err := range extension.SelectWithin(e.scanner.table, e.ctx, e.Keys, query) {
			if err != nil {
				return nil, fmt.Errorf("%w; --raw exports the stored bytes", err)
			}
			for index, value := range partial {
				results[index] = query.Aggregates[index].Function.Combine(results[index], value)
			}
		}
		for position, column := range columns {
			scale := results[3*position].GetScale()
			digitCount := scale
			for _, bound := range results[3*position+1:][:2] {
				digitCount = max(digitCount, len(strings.TrimPrefix(bound.GetLargeCoefficient(scale).String(), "-")))
			}
			if digitCount <= shortDecimalDigits {
				types[column] = decimalType{shortDecimalDigits, scale}
			} else if digitCount <= longDecimalDigits {
				types[column] = decimalType{longDecimalDigits, scale}
			}
		}
	}
	return types, nil
}

// orderedGroup keeps the order of its fields, which parquet.Group sorts by name.
type orderedGroup struct {
	parquet.Group
	fields []parquet.Field
}

func (g orderedGroup) Fields() []parquet.Field { return g.fields }

func newParquetNode(columnType schema.Type, decimal decimalType) parquet.Node {
	switch {
	case columnType == schema.TypeBigint:
		return parquet.Int(64)
	case columnType == schema.TypeDouble:
		return parquet.Leaf(parquet.DoubleType)
	case columnType == schema.TypeBoolean:
		return parquet.Leaf(parquet.BooleanType)
	case columnType == schema.TypeTimestamp:
		return parquet.Timestamp(parquet.Microsecond)
	case columnType == schema.TypeBytea:
		return parquet.Leaf(parquet.ByteArrayType)
	case decimal.precision == shortDecimalDigits:
		return parquet.Decimal(decimal.scale, decimal.precision, parquet.Int64Type)
	case decimal.precision == longDecimalDigits:
		return parquet.Decimal(decimal.scale, decimal.precision, parquet.FixedLenByteArrayType(16))
	default:
		return parquet.String()
	}
}

func (e *exporter) exportTypedParquet(output io.Writer) error {
	types, err := e.findDecimalTypes()
	if err != nil {
		return err
	}
	root, decimals := orderedGroup{Group: parquet.Group{}}, make([]decimalType, len(e.typed.columns))
	options := []parquet.WriterOption{parquet.Compression(&parquet.Zstd), parquet.DataPageVersion(1), parquet.DataPageStatistics(false), parquet.KeyValueMetadata(typedExportKey, "1")}
	for position, index := range e.typed.columns {
		column := &e.typed.schema.Columns[index]
		decimals[position], root.Group[column.Name] = types[index], parquet.Optional(newParquetNode(column.Type, types[index]))
		root.fields = append(root.fields, parquet.Group{column.Name: root.Group[column.Name]}.Fields()...)
		if column.KeyIndex < 0 && (column.Type == schema.TypeText || column.Type == schema.TypeBytea) {
			options = append(options, parquet.SkipPageBounds(column.Name)) // They would be copied whole into the footer.
		}
	}
	writer := parquet.NewWriter(output, append(options, parquet.NewSchema("row", root))...)
	err = e.encodeBatches(parquetEncoderCount, rowGroupBytes, func() batchEncoder {
		return e.typed.newEncoder(&typedParquetWriter{group: writer.BeginRowGroup(), columns: e.typed.columns, decimals: decimals})
	})
	if err != nil {
		return err
	}
	return writer.Close()
}

type typedParquetWriter struct {
	group    *parquet.ConcurrentRowGroupWriter
	columns  []int
	decimals []decimalType
	rows     [64]parquet.Row
	rowCount int
}

func (w *typedParquetWriter) addRecord(key []byte, values []schema.Value) error {
	record := w.rows[w.rowCount][:0]
	for position, index := range w.columns {
		converted, fits := convertToParquet(values[index], w.decimals[position])
		if !fits {
			return fmt.Errorf("row %.64q got the value %v during the export, which has more digits than its column; run it again", key, values[index])
		}
		definitionLevel := int(min(values[index].Type, 1))
		record = append(record, converted.Level(0, definitionLevel, position))
	}
	if w.rows[w.rowCount], w.rowCount = record, w.rowCount+1; w.rowCount < len(w.rows) {
		return nil
	}
	return w.writeRows()
}

func (w *typedParquetWriter) writeRows() error {
	_, err := w.group.WriteRows(w.rows[:w.rowCount])
	w.rowCount = 0
	return err
}

func (w *typedParquetWriter) writeBatch() error {
	if err := w.writeRows(); err != nil {
		return err
	}
	_, err := w.group.Commit()
	return err
}

func convertToParquet(value schema.Value, decimal decimalType) (_ parquet.Value, fits bool) {
	switch {
	case value.IsNull():
		return parquet.NullValue(), true
	case value.Type == schema.TypeBigint || value.Type == schema.TypeTimestamp:
		return parquet.Int64Value(value.GetInt64()), true
	case value.Type == schema.TypeDouble:
		return parquet.DoubleValue(value.GetDouble()), true
	case value.Type == schema.TypeBoolean:
		return parquet.BooleanValue(value.GetBoolean()), true
	case value.Type == schema.TypeBytea:
		return parquet.ByteArrayValue([]byte(value.GetText())), true
	case decimal.precision == 0:
		return parquet.ByteArrayValue([]byte(value.String())), true
	case value.Type != schema.TypeNumeric || value.GetScale() > decimal.scale:
		return parquet.Value{}, false
	case decimal.precision == shortDecimalDigits:
		coefficient, fits := value.GetCoefficient(decimal.scale)
		return parquet.Int64Value(coefficient), fits && coefficient > -1e18 && coefficient < 1e18
	}
	coefficient := value.GetLargeCoefficient(decimal.scale)
	if len(strings.TrimPrefix(coefficient.String(), "-")) > longDecimalDigits {
		return parquet.Value{}, false
	}
	twosComplement := coefficient.Mod(coefficient, new(big.Int).Lsh(big.NewInt(1), 128))
	return parquet.FixedLenByteArrayValue(twosComplement.FillBytes(make([]byte, 16))), true
}
