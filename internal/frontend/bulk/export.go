package bulk

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"io"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"github.com/kobalt-grid/regiondb/client"
)

// ExportOptions configure Export.
type ExportOptions struct {
	// Format is JSON Lines if it is empty.
	Format      Format
	Compression Compression
	Keys        client.Range
	Selection   client.Selection
	Progress    *Progress
}

// Export writes rows to destination in key order.
func Export(ctx context.Context, table *client.Table, destination io.Writer, options ExportOptions) error {
	info, err := table.Describe(ctx)
	if err != nil {
		return err
	}
	closeOutput := func() error { return nil }
	switch options.Compression {
	case CompressionZstd:
		compressor, err := zstd.NewWriter(destination, zstd.WithEncoderConcurrency(1), zstd.WithZeroFrames(true))
		if err != nil {
			return err
		}
		destination, closeOutput = compressor, compressor.Close
	case CompressionGzip:
		compressor := gzip.NewWriter(destination)
		destination, closeOutput = compressor, compressor.Close
	}
	output := bufio.NewWriterSize(destination, bufferBytes)
	scanner := tableScanner{table: table, families: info.Families, selection: options.Selection}
	if options.Format == FormatCSV || options.Format == FormatTSV {
		err = exportCSV(ctx, scanner, output, &options)
	} else {
		err = exportJSONLines(ctx, scanner, output, &options)
	}
	if err != nil {
		return err
	}
	return cmp.Or(output.Flush(), closeOutput())
}

// exportJSONLines gives a row that exceeds one mutation several lines.
func exportJSONLines(ctx context.Context, scanner tableScanner, output io.Writer, options *ExportOptions) error {
	var line, lastKey []byte
	scanner.visitRow = func(next client.Row) (err error) {
		if !bytes.Equal(next.Key, lastKey) {
			lastKey = append(lastKey[:0], next.Key...)
			options.Progress.RowCount.Add(1)
		}
		for cells := range splitCells(next.Cells) {
			if line, err = AppendJSONRow(line[:0], next.Key, cells); err != nil {
				return err
			}
			if _, err = output.Write(line); err != nil {
				return err
			}
		}
		return nil
	}
	return scanner.scanRange(ctx, options.Keys)
}

// AppendJSONRow appends the line that Import reads as a jsonRow, without reflection.
func AppendJSONRow(line, key []byte, cells []client.Cell) (_ []byte, err error) {
	line = base64.StdEncoding.AppendEncode(append(line, `{"key":"`...), key)
	line = append(line, `","cells":[`...)
	for index := range cells {
		if index > 0 {
			line = append(line, ',')
		}
		cell := &cells[index]
		if line, err = jsontext.AppendQuote(append(line, `{"family":`...), cell.Family); err != nil {
			return nil, err
		}
		line = base64.StdEncoding.AppendEncode(append(line, `,"qualifier":"`...), cell.Qualifier)
		line = strconv.AppendInt(append(line, `","timestamp":`...), cell.Timestamp, 10)
		line = base64.StdEncoding.AppendEncode(append(line, `,"value":"`...), cell.Value)
		line = append(line, `"}`...)
	}
	return append(line, "]}\n"...), nil
}
