package bulk

import (
	"bytes"
	"cmp"
	"context"
	"encoding/csv"
	"fmt"
	"io"
	"maps"
	"slices"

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
	scanner.visitRow = func(next client.Row) error {
		for index := range next.Cells {
			name = appendColumnName(name[:0], &next.Cells[index])
			if !names[string(name)] {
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

// csvWriter collects the parts of a row into one record.
type csvWriter struct {
	output   *csv.Writer
	indexes  map[string]int
	progress *Progress

	key, name   []byte
	record      []string
	recordBytes int
}

// exportCSV writes one record per row, with the newest version of each column.
func exportCSV(ctx context.Context, scanner tableScanner, output io.Writer, options *ExportOptions) error {
	if scanner.selection.MaxVersions > 1 {
		return fmt.Errorf("--versions is %d, but CSV holds one version of a column; export JSON Lines", scanner.selection.MaxVersions)
	}
	scanner.selection.MaxVersions = 1
	names, err := listColumns(ctx, scanner, options.Keys)
	if err != nil {
		return err
	}
	writer := csvWriter{output: csv.NewWriter(output), indexes: map[string]int{}, progress: options.Progress, record: []string{keyColumnName}}
	if options.Format == FormatTSV {
		writer.output.Comma = '\t'
	}
	for _, name := range names {
		writer.indexes[name] = len(writer.record)
		writer.record = append(writer.record, EscapeField(name))
	}
	scanner.visitRow = writer.addCells
	if err := scanner.scanRange(ctx, options.Keys); err != nil {
		return err
	}
	err = writer.output.Write(writer.record)
	writer.output.Flush()
	return cmp.Or(err, writer.output.Error())
}

// addCells writes the pending record, at first the header, when a new key begins.
func (w *csvWriter) addCells(part client.Row) error {
	if !bytes.Equal(part.Key, w.key) {
		if err := w.output.Write(w.record); err != nil {
			return err
		}
		clear(w.record)
		w.key, w.record[0], w.recordBytes = append(w.key[:0], part.Key...), EscapeField(string(part.Key)), 0
		w.progress.RowCount.Add(1)
	}
	for cellIndex := range part.Cells {
		cell := &part.Cells[cellIndex]
		w.name = appendColumnName(w.name[:0], cell)
		index, found := w.indexes[string(w.name)]
		if !found {
			return fmt.Errorf("column %.64q was created during the export; run it again, export JSON Lines, or select with --column", w.name)
		}
		w.record[index] = EscapeField(string(cell.Value))
		// Quoting can double a field's length.
		w.recordBytes += len(w.record[index])
		if w.recordBytes > maxRecordBytes/2 {
			return fmt.Errorf("row %.64q exceeds %d MiB as CSV; export JSON Lines", part.Key, maxRecordBytes/2>>20)
		}
	}
	return nil
}
