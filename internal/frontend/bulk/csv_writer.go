package bulk

import (
	"bytes"
	"context"
	"encoding/csv"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/kobalt-grid/regiondb/client"
)

const (
	keyColumnName = "key"
	// maxCSVColumnCount is the width of a spreadsheet without the key.
	maxCSVColumnCount = 16_383
)

func appendColumnName(name []byte, cell *client.Cell) []byte {
	return append(append(append(name, cell.Family...), ':'), cell.Qualifier...)
}

// listColumns returns the sorted FAMILY:QUALIFIER names of the selected cells. It
// scans the rows unless the selection names every column.
func listColumns(ctx context.Context, scanner tableScanner, keys client.Range) ([]string, error) {
	names := map[string]bool{}
	for _, column := range scanner.selection.Columns {
		names[string(column.Family)+":"+string(column.Qualifier)] = true
	}
	var name []byte
	nameBytes := 0
	var recentNames [64][]byte // Most cells have the name of the previous row's cell at their index.
	scanner.visitRow = func(next client.Row) error {
		for index := range next.Cells {
			name = appendColumnName(name[:0], &next.Cells[index])
			recentName := &recentNames[index%len(recentNames)]
			if bytes.Equal(name, *recentName) {
				continue
			}
			if *recentName = append((*recentName)[:0], name...); !names[string(name)] {
				names[string(name)], nameBytes = true, nameBytes+len(EscapeField(string(name)))
			}
		}
		if len(names) > maxCSVColumnCount || nameBytes > sampleBytes/4 {
			return fmt.Errorf("the CSV header would exceed %d columns or %d bytes; export JSON Lines, or select with --column",
				maxCSVColumnCount, sampleBytes/4)
		}
		return nil
	}
	if len(names) == 0 || len(scanner.selection.Families) > 0 {
		if err := scanner.scanRange(ctx, keys); err != nil {
			return nil, err
		}
	}
	return slices.Sorted(maps.Keys(names)), nil
}

// exportCSV writes one record per row, with the newest version of each column.
func (e *exporter) exportCSV(output io.Writer) error {
	if versionCount := e.Selection.MaxVersions; versionCount > 1 {
		return fmt.Errorf("--versions is %d, but CSV holds one version of a column; export JSON Lines", versionCount)
	}
	e.scanner.selection.MaxVersions = 1
	names, err := listColumns(e.ctx, e.scanner, e.Keys)
	if err != nil {
		return err
	}
	indexes, header := map[string]int{}, []string{keyColumnName}
	aggregators := map[string]client.Aggregator{}
	for _, family := range e.families {
		aggregators[family.Name] = family.Aggregator
	}
	families, isAggregate := slices.Sorted(maps.Keys(aggregators)), []bool{false}
	for _, name := range names {
		family, err := findFamilyPrefix(name, families)
		if err != nil {
			return err
		}
		escaped := EscapeField(name)
		if strings.ContainsAny(name[:1], delimiters) { // Import would take it for the file's delimiter.
			escaped = quoteField(name)
		}
		indexes[name], header, isAggregate = len(header), append(header, escaped), append(isAggregate, aggregators[family] != client.AggregatorNone || e.binaryNames[name])
	}
	newEncoder := func() *csvEncoder {
		encoder := &csvEncoder{output: output, names: names, indexes: indexes, isAggregate: isAggregate, header: csvHeader{names: parseNames(header)}, record: make([]string, len(header))}
		encoder.writer = csv.NewWriter(&encoder.text)
		if e.Format == FormatTSV {
			encoder.writer.Comma = '\t'
		}
		return encoder
	}
	headerEncoder := newEncoder()
	headerEncoder.header = csvHeader{}
	copy(headerEncoder.record, header)
	if err := headerEncoder.writeBatch(); err != nil {
		return err
	}
	return e.encodeBatches(getWorkerCount(), chunkBytes, func() batchEncoder { return newEncoder() })
}

// csvEncoder collects the parts of a row into one record.
type csvEncoder struct {
	output io.Writer
	// names are those of the fields after the key, and indexes has the field of each.
	names   []string
	indexes map[string]int
	// isAggregate marks the fields that are always escaped, because import refuses text for them.
	isAggregate []bool
	// header is empty in the encoder of the header itself.
	header csvHeader
	writer *csv.Writer
	text   bytes.Buffer

	key, name   []byte
	record      []string
	recordBytes int
}

func (w *csvEncoder) finishRecord() {
	if w.record[0] != "" {
		if w.header.mayBeRepeatedBy(w.record) { // Import takes no line with a quoted key for a header.
			w.record[0] = quoteField(string(w.key))
		}
		_ = w.writer.Write(w.record) // A buffer takes every write.
		clear(w.record)
	}
}

func (w *csvEncoder) writeBatch() error {
	w.finishRecord()
	w.writer.Flush()
	_, err := w.text.WriteTo(w.output)
	return err
}

func (w *csvEncoder) encodeRow(part client.Row) error {
	if !bytes.Equal(part.Key, w.key) {
		w.finishRecord()
		w.key, w.record[0], w.recordBytes = append(w.key[:0], part.Key...), EscapeField(string(part.Key)), 0
	}
	index := 0
	for cellIndex := range part.Cells {
		cell := &part.Cells[cellIndex]
		w.name = appendColumnName(w.name[:0], cell)
		if index < len(w.names) && w.names[index] == string(w.name) { // Most cells follow the previous one's field.
			index++
		} else if index = w.indexes[string(w.name)]; index == 0 {
			return fmt.Errorf("column %.64q was created during the export; run it again, export JSON Lines, or select with --column", w.name)
		}
		if w.isAggregate[index] {
			w.record[index] = quoteField(string(cell.Value))
		} else {
			w.record[index] = EscapeField(string(cell.Value))
		}
		// Quoting can double a field's length.
		w.recordBytes += len(w.record[index])
		if w.recordBytes > maxRecordBytes/2 {
			return fmt.Errorf("row %.64q exceeds %d MiB as CSV; export JSON Lines", part.Key, maxRecordBytes/2>>20)
		}
	}
	return nil
}
