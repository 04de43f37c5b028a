package bulk

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// typedLayout is the columns of an export with one record for each row, and the key's parts among its fields.
type typedLayout struct {
	schema *schema.Schema
	// columns are indexes in the schema.
	columns []int
	// cellColumns has those outside the key by FAMILY:QUALIFIER.
	cellColumns map[string]int
	// warnOfOtherCell reports the first cell that is left out.
	warnOfOtherCell func(name string)
}

// planTypedExport returns nil if the export has the stored keys and cells instead.
func (e *exporter) planTypedExport(info client.TableInfo) (*typedLayout, error) {
	selection := &e.Selection
	tableSchema, err := schema.Decode(info.Attributes[schema.Attribute])
	e.binaryNames = map[string]bool{}
	for index := 0; tableSchema != nil && index < len(tableSchema.Columns); index++ {
		if column := &tableSchema.Columns[index]; column.IsBinary {
			e.binaryNames[string(column.Cell.Family)+":"+string(column.Cell.Qualifier)] = true
		}
	}
	if e.IsRaw || e.Format != FormatParquet && !e.Format.isDelimited() || selection.MaxVersions > 0 || selection.KeysOnly || !selection.TimeRange.IsUnbounded() {
		return nil, nil
	} else if tableSchema == nil {
		return nil, err
	}
	var once sync.Once
	layout := &typedLayout{schema: tableSchema, cellColumns: map[string]int{}, warnOfOtherCell: func(name string) {
		once.Do(func() {
			e.ReportWarning(fmt.Sprintf("cells that the schema lacks, such as %.64q, are left out; --raw exports them", name))
		})
	}}
	for index, column := range tableSchema.Columns {
		isSelected := len(selection.Families)+len(selection.Columns) == 0 ||
			slices.ContainsFunc(selection.Families, func(family []byte) bool { return bytes.Equal(family, column.Cell.Family) }) ||
			slices.ContainsFunc(selection.Columns, func(other client.Column) bool { return row.Column(other).Compare(column.Cell) == 0 })
		if isSelected && column.KeyIndex < 0 {
			layout.cellColumns[string(column.Cell.Family)+":"+string(column.Cell.Qualifier)] = index
		}
		if isSelected || column.KeyIndex >= 0 {
			layout.columns = append(layout.columns, index)
		}
	}
	e.scanner.selection.MaxVersions = 1
	return layout, nil
}

// recordWriter takes the values of one batch of rows after another. They are indexed like the schema's columns.
type recordWriter interface {
	addRecord(key []byte, values []schema.Value) error
	writeBatch() error
}

// typedEncoder collects the parts of a row into its values.
type typedEncoder struct {
	*typedLayout
	writer    recordWriter
	key, name []byte
	// hasRow is set if key fits, and its record is not added yet.
	hasRow bool
	values []schema.Value
}

func (l *typedLayout) newEncoder(writer recordWriter) batchEncoder {
	return &typedEncoder{typedLayout: l, writer: writer, values: make([]schema.Value, len(l.schema.Columns))}
}

func (e *typedEncoder) finishRecord() error {
	if !e.hasRow {
		return nil
	}
	err := e.writer.addRecord(e.key, e.values)
	for _, index := range e.columns {
		if e.schema.Columns[index].KeyIndex < 0 {
			e.values[index] = schema.Value{}
		}
	}
	e.hasRow = false
	return err
}

func (e *typedEncoder) encodeRow(part client.Row) error {
	if !bytes.Equal(part.Key, e.key) {
		if err := e.finishRecord(); err != nil {
			return err
		}
		if e.key, e.hasRow = append(e.key[:0], part.Key...), e.schema.DecodeKey(part.Key, e.values); !e.hasRow && !e.schema.Definition.SkipsOtherKeys {
			return fmt.Errorf("%w, or export with --raw", e.schema.NewKeyError(part.Key))
		}
	}
	for position := 0; e.hasRow && position < len(part.Cells); position++ {
		cell := &part.Cells[position]
		e.name = appendColumnName(e.name[:0], cell)
		index, fits := e.cellColumns[string(e.name)]
		if !fits {
			e.warnOfOtherCell(string(e.name))
		} else if e.values[index], fits = e.schema.Columns[index].DecodeCell(cell.Value); !fits {
			return fmt.Errorf("%w; correct it, or export with --raw", e.schema.Columns[index].NewCellError(part.Key, cell.Value))
		} else if e.values[index].Type == schema.TypeNumeric && !fitsWithoutExponent(e.values[index], cell.Value) {
			e.values[index] = schema.NewText(string(cell.Value))
		}
	}
	return nil
}

// fitsWithoutExponent reports whether the text of value, which was decoded from stored, is a valid numeric too.
func fitsWithoutExponent(value schema.Value, stored []byte) bool {
	const maxSafeBytes = 40
	if len(stored) <= maxSafeBytes && bytes.IndexByte(stored, 'e') < 0 && bytes.IndexByte(stored, 'E') < 0 {
		return true
	}
	_, fits := schema.ParseNumeric([]byte(value.String()))
	return fits
}

func (e *typedEncoder) writeBatch() error {
	if err := e.finishRecord(); err != nil {
		return err
	}
	return e.writer.writeBatch()
}

func (e *exporter) exportTypedCSV(output io.Writer) error {
	var names []string
	for _, index := range e.typed.columns {
		names = append(names, EscapeField(e.typed.schema.Columns[index].Name))
	}
	newWriter := func() *typedCSVWriter {
		w := &typedCSVWriter{schema: e.typed.schema, columns: e.typed.columns, csvEncoder: csvEncoder{output: output, header: csvHeader{names: parseNames(names)}, record: make([]string, len(names))}}
		if w.writer = csv.NewWriter(&w.text); e.Format == FormatTSV {
			w.writer.Comma = '\t'
		}
		return w
	}
	header := newWriter()
	_ = header.writer.Write(names) // A buffer takes every write.
	if err := header.writeBatch(); err != nil {
		return err
	}
	return e.encodeBatches(getWorkerCount(), chunkBytes, func() batchEncoder { return e.typed.newEncoder(newWriter()) })
}

type typedCSVWriter struct {
	csvEncoder
	schema  *schema.Schema
	columns []int
}

func (w *typedCSVWriter) addRecord(key []byte, values []schema.Value) error {
	recordBytes := 0
	for position, index := range w.columns {
		switch value := values[index]; {
		case value.Type != schema.TypeText && value.Type != schema.TypeBytea:
			w.record[position] = value.String()
		case isTotalsLabel(value.GetText()), value.Type == schema.TypeBytea && strings.HasPrefix(value.GetText(), `\x`), w.writer.Comma == '\t' && hasTabAndLineEnd(value.GetText()):
			// Import takes no escaped field for a label, for hexadecimal digits, or for several lines.
			w.record[position] = quoteField(value.GetText())
		default:
			w.record[position] = EscapeField(value.GetText())
		}
		// Import looks for the names of the key in any position.
		if text := values[index].GetText(); w.schema.Columns[index].KeyIndex >= 0 && isSameName(trimHeaderField(text), w.header.names[position]) {
			w.record[position] = quoteField(text)
		}
		recordBytes += len(w.record[position])
	}
	if recordBytes > maxRecordBytes/2 {
		return fmt.Errorf("row %.64q exceeds %d MiB as CSV; export JSON Lines", key, maxRecordBytes/2>>20)
	}
	for position := 0; position < min(len(w.record), 2) && w.header.mayBeRepeatedBy(w.record); position++ {
		if text := values[w.columns[position]].GetText(); text != "" { // Nor does it take one for a header.
			w.record[position] = quoteField(text)
		}
	}
	_ = w.writer.Write(w.record)
	clear(w.record)
	return nil
}
