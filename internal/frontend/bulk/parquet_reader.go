package bulk

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

const (
	// parquetMagic includes the first byte of a page header or a footer, which no text has.
	parquetMagic = "PAR1\x15"
	// encryptedParquetMagic begins a file whose footer is encrypted.
	encryptedParquetMagic = "PARE"
	// valueBytes is the memory of a parquet.Value.
	valueBytes = 24
	// readRowCount rows are decoded at once.
	readRowCount = 8
)

var errEncryptedParquet = errors.New("the input is encrypted Parquet, which is not supported; write the file without encryption")

// parquetSource divides a Parquet file into chunks. A row counts as a line. It holds one
// page and one dictionary of each column, whatever the size of a row group.
type parquetSource struct {
	// widened is the result of openWidenedFile.
	file, widened *parquet.File
	names         []string
	formatters    []valueFormatter
	isDecimal     []bool
	// timestampUnit is 0 unless each row is one cell, as in an export.
	timestampUnit                       time.Duration
	shouldIgnoreMismatch, isTypedExport bool

	// checkers has an element for each of columns, which is nil until its first value.
	checkers []*statisticsChecker
	// columns read the last of openedGroupCount row groups, which ends at groupEndLine.
	columns                                   []columnReader
	openedGroupCount, lineCount, groupEndLine int
}

func (f *fileStager) stageParquet(content io.Reader, options *ImportOptions) error {
	if len(options.ColumnNames) > 0 || options.HasDecimalComma {
		return errors.New("the input is Parquet, but --columns and --decimal-comma apply only to CSV")
	}
	copied, sizeBytes, err := copyToTemporaryFile(content)
	if err != nil {
		return err
	}
	defer copied.Close()
	magic := make([]byte, len(encryptedParquetMagic))
	if _, err := copied.ReadAt(magic, 0); err == nil && string(magic) == encryptedParquetMagic {
		return errEncryptedParquet
	}
	source := parquetSource{shouldIgnoreMismatch: options.ShouldIgnoreParquetMismatch}
	var schemaErr error
	err = callParquet(func() (err error) {
		if source.file, err = openParquetFile(copied, sizeBytes); err != nil {
			return err
		}
		_, source.isTypedExport = source.file.Lookup(typedExportKey)
		if schemaErr = source.readSchema(!options.hasKeyOrTimestampColumn() && !source.isTypedExport, f.mapper.schema); schemaErr != nil {
			return nil
		}
		if source.file, err = repairEmptyPages(source.file, copied); err != nil {
			return err
		}
		source.widened, err = openWidenedFile(source.file, copied)
		return cmp.Or(err, checkPageHeaders(copied, source.file.Metadata()))
	})
	if err := cmp.Or(schemaErr, err); err != nil {
		return err
	}
	if source.timestampUnit == 0 {
		if err := f.mapper.setNames(source.names); err != nil {
			return err
		}
	}
	return f.stageChunks(&source)
}

// callParquet also returns a panic of the library, which some damaged files cause. The
// error does not wrap its cause, so that an early io.EOF is not taken for the end.
func callParquet(call func() error) (err error) {
	defer func() {
		if cause := cmp.Or(recover(), any(err)); cause != nil && !errors.Is(err, errParquetMismatch) {
			err = fmt.Errorf("the input is not Parquet, or is damaged or incomplete: %.300q", fmt.Sprint(cause))
		}
	}()
	return call()
}

func (s *parquetSource) readSchema(mayBeExport bool, tableSchema *schema.Schema) error {
	columns := s.file.Root().Columns()
	if len(columns) == 0 {
		return errors.New("the Parquet file has no columns")
	}
	for index, column := range columns {
		if !column.Leaf() || column.Repeated() {
			return fmt.Errorf("column %.64q is a list, a map or a struct; remove it, flatten it or convert it to JSON text", column.Name())
		}
		formatter := selectFormatter(s.file, index)
		if element := &s.file.Metadata().Schema[index+1]; formatter == nil {
			return fmt.Errorf("column %.64q has the unsupported type %s, stored as %s; remove it or convert it to text",
				column.Name(), cmp.Or(element.LogicalType.String(), fmt.Sprintf("with converted_type %d", element.ConvertedType.V)), element.Type.V)
		}
		s.names, s.formatters = append(s.names, column.Name()), append(s.formatters, formatter)
		_, isDecimal := cmp.Or(column.Type().LogicalType(), &format.LogicalType{}).Value.(*format.DecimalType)
		s.isDecimal = append(s.isDecimal, isDecimal)
	}
	if err := checkColumnChunks(s.file.Metadata(), s.names); err != nil {
		return err
	}
	if !s.shouldIgnoreMismatch {
		if err := checkAnnotations(s.file); err != nil {
			return fmt.Errorf("%w: %w", err, errParquetMismatch)
		}
	}
	if !mayBeExport || !slices.Equal(s.names, slices.Concat(parquetCellSchema.Columns()...)) {
		return nil
	}
	if tableSchema != nil && !slices.ContainsFunc(s.names, func(name string) bool { return tableSchema.FindColumn(name) < 0 }) && columns[qualifierIndex].Type().LogicalType() != nil {
		return fmt.Errorf("the columns %s may be those of a raw export or of the schema; pass --key '%s' if they are the schema's, or make qualifier binary", formatNames(s.names), tableSchema.Definition.Key)
	}
	timestampType := columns[timestampIndex].Type()
	logical, isTimestamp := cmp.Or(timestampType.LogicalType(), &format.LogicalType{}).Value.(*format.TimestampType)
	if !isTimestamp || !logical.IsAdjustedToUTC {
		return fmt.Errorf("the columns are those of an export, but timestamp has the type %s, expected a TIMESTAMP in UTC", timestampType)
	}
	s.timestampUnit = logical.Unit.Value.Duration()
	return nil
}

func (s *parquetSource) readChunk() (chunkOpener, int, error) {
	chunk := parquetReader{source: s, lineNumber: s.lineCount, values: make([]parquet.Value, 0, chunkBytes/valueBytes+readRowCount*len(s.names))}
	sizeBytes, data := 0, []byte(nil)
	err := callParquet(func() error {
		for values := make([]parquet.Value, readRowCount); sizeBytes < chunkBytes; {
			rowCount, err := s.advanceLines()
			if rowCount == 0 || err != nil {
				return err
			}
			columnCount := len(s.columns)
			rows := slices.Grow(chunk.values, rowCount*columnCount)[:len(chunk.values)+rowCount*columnCount]
			for columnIndex := range s.columns {
				if data, err = s.columns[columnIndex].readValues(values[:rowCount], data); err != nil {
					return fmt.Errorf("column %.64s: %w", s.names[columnIndex], err)
				}
				if err := s.checkStatistics(columnIndex, values[:rowCount]); err != nil {
					return fmt.Errorf("column %.64q, up to row %d: %s: %w", s.names[columnIndex], s.lineCount, err.Error(), errParquetMismatch)
				}
				for rowIndex, value := range values[:rowCount] {
					rows[len(chunk.values)+rowIndex*columnCount+columnIndex] = value
				}
			}
			chunk.values = rows
			sizeBytes = len(data) + valueBytes*len(chunk.values)
		}
		return nil
	})
	if err == nil && sizeBytes < chunkBytes {
		err = io.EOF
	}
	return func(mapper *recordMapper) rowReader {
		reader := chunk
		reader.mapper = mapper
		return &reader
	}, sizeBytes, err
}

func (s *parquetSource) checkStatistics(columnIndex int, values []parquet.Value) (err error) {
	if s.shouldIgnoreMismatch {
		return nil
	}
	if s.checkers[columnIndex] == nil {
		if s.checkers[columnIndex], err = newStatisticsChecker(s.file, s.openedGroupCount-1, columnIndex); err != nil {
			return err
		}
	}
	return s.checkers[columnIndex].checkValues(values)
}

// advanceLines returns the number of rows to read next from columns, or 0 at the end of the file.
func (s *parquetSource) advanceLines() (int, error) {
	for groups := s.file.RowGroups(); s.lineCount >= s.groupEndLine; s.openedGroupCount++ {
		for index := range s.columns {
			if err := s.columns[index].finishColumn(); err != nil {
				return 0, err
			}
		}
		if s.openedGroupCount == len(groups) && int64(s.lineCount) != s.file.NumRows() {
			return 0, fmt.Errorf("the file has %d rows, expected %d", s.lineCount, s.file.NumRows())
		} else if s.openedGroupCount == len(groups) {
			return 0, nil
		}
		s.columns, s.groupEndLine = openColumns(s.file, s.widened, s.openedGroupCount), s.lineCount+int(groups[s.openedGroupCount].NumRows())
		s.checkers = make([]*statisticsChecker, len(s.columns))
	}
	rowCount := min(readRowCount, s.groupEndLine-s.lineCount)
	s.lineCount += rowCount
	return rowCount, nil
}

// parquetReader reads the rows of one chunk.
type parquetReader struct {
	source     *parquetSource
	mapper     *recordMapper
	values     []parquet.Value
	lineNumber int

	text   []byte
	fields []field
	cells  []client.Cell
}

func (r *parquetReader) readRow() (result client.Row, line int, err error) {
	if len(r.values) == 0 {
		return result, r.lineNumber, io.EOF
	}
	r.text, line = r.text[:0], r.lineNumber+1
	if r.source.timestampUnit == 0 {
		r.fields = r.fields[:0]
		for index := range r.source.names {
			r.fields = append(r.fields, field{text: string(r.formatValue(index)), isPresent: !r.values[index].IsNull(), isNumber: r.source.isDecimal[index]})
		}
		r.skipLine()
		if r.source.isTypedExport { // It has no line of totals.
			result, err = r.mapper.buildRow(r.fields, line)
		} else {
			result, err = r.mapper.buildUnorderedRow(r.fields, line)
		}
	} else {
		result, err = r.readCells()
	}
	if err != nil {
		err = &lineError{line, err}
	}
	return result, line, err
}

func (r *parquetReader) skipLine() {
	r.values, r.lineNumber = r.values[len(r.source.names):], r.lineNumber+1
}

// formatValue returns a value of the current line, valid until the next readRow.
func (r *parquetReader) formatValue(index int) []byte {
	start := len(r.text)
	if !r.values[index].IsNull() {
		r.text = r.source.formatters[index](r.text, r.values[index])
	}
	return r.text[start:]
}

// readCells joins the next lines while their cells are in the order of one row, and so distinct.
func (r *parquetReader) readCells() (client.Row, error) {
	key, cell, err := r.parseCell()
	r.cells = append(r.cells[:0], cell)
	for r.skipLine(); err == nil && len(r.values) > 0; r.skipLine() {
		nextKey, next, nextErr := r.parseCell()
		if nextErr != nil || !bytes.Equal(nextKey, key) || compareCells(r.cells[len(r.cells)-1], next) >= 0 {
			break
		}
		r.cells = append(r.cells, next)
	}
	return client.Row{Key: key, Cells: r.cells}, err
}

func (r *parquetReader) parseCell() (key []byte, cell client.Cell, _ error) {
	cell = client.Cell{Family: r.formatValue(familyIndex), Qualifier: r.formatValue(qualifierIndex), Timestamp: row.ServerTimestamp, Value: r.formatValue(valueIndex)}
	if r.values[qualifierIndex].IsNull() || r.values[valueIndex].IsNull() {
		return nil, cell, errors.New("the qualifier or the value is null")
	}
	if timestamp := r.values[timestampIndex]; !timestamp.IsNull() {
		count, unit := timestamp.Int64(), r.source.timestampUnit
		factor, divisor := int64(max(unit/time.Microsecond, 1)), int64(max(time.Microsecond/unit, 1))
		if count < 0 || count%divisor != 0 || count > math.MaxInt64/factor {
			return nil, cell, fmt.Errorf("timestamp %s is out of range, or more precise than microseconds", r.formatValue(timestampIndex))
		}
		cell.Timestamp = count / divisor * factor
	}
	err := r.mapper.completeCell(&cell)
	return r.formatValue(keyIndex), cell, err
}

// isEncryptedParquet also requires a byte of a module's length or of a page header, which no text has.
func isEncryptedParquet(content *bufio.Reader) bool {
	prefix, _ := content.Peek(len(encryptedParquetMagic) + 4)
	return bytes.HasPrefix(prefix, []byte(encryptedParquetMagic)) && bytes.ContainsAny(prefix, "\x00\x15")
}
