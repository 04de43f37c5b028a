package bulk

import (
	"context"
	"encoding/base64"
	"errors"
	"io"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/klauspost/compress/zstd"
	"github.com/klauspost/pgzip"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
)

// compressionBlockBytes bounds the memory of each goroutine that compresses.
const compressionBlockBytes = 512 << 10

// ExportOptions configure Export.
type ExportOptions struct {
	// Format is JSON Lines if it is empty.
	Format      Format
	Compression Compression
	Keys        client.Range
	// KeyTimes is that of client.ScanOptions.
	KeyTimes  client.TimeRange
	Selection client.Selection
	// IsRaw ignores the table's schema, which otherwise gives CSV and Parquet a typed record for each row.
	IsRaw         bool
	Progress      *Progress
	ReportWarning func(message string)
}

// Export writes rows to destination in key order.
func Export(ctx context.Context, table *client.Table, destination io.Writer, options ExportOptions) error {
	if options.Format == FormatParquet && options.Selection.KeysOnly {
		return errors.New("--keys-only selects no cell, but Parquet has one record per cell; export CSV or JSON Lines")
	}
	info, err := table.DescribeLastKnown(ctx)
	if err != nil {
		return err
	}
	table = extension.WithBoundTable(table, info.ID)
	e := exporter{ExportOptions: options, ctx: ctx, families: info.Families, scanner: tableScanner{table: table, selection: options.Selection, keyTimes: options.KeyTimes}}
	if e.typed, err = e.planTypedExport(info); err != nil {
		return err
	}
	var compressor io.WriteCloser
	switch options.Compression {
	case CompressionZstd:
		compressor, err = zstd.NewWriter(destination, zstd.WithEncoderConcurrency(getWorkerCount()), zstd.WithConcurrentBlocks(true),
			zstd.WithWindowSize(compressionBlockBytes), zstd.WithZeroFrames(true))
	case CompressionGzip:
		parallel := pgzip.NewWriter(destination)
		compressor, err = parallel, parallel.SetConcurrency(compressionBlockBytes, getWorkerCount())
	default:
		return e.exportRows(destination)
	}
	if err != nil {
		return err
	}
	// After an error the stream gets no trailer, so its reader sees that it is incomplete.
	if err := e.exportRows(compressor); err != nil {
		return err
	}
	return compressor.Close()
}

func (e *exporter) exportRows(output io.Writer) error {
	switch {
	case e.typed != nil && e.Format == FormatParquet:
		return e.exportTypedParquet(output)
	case e.typed != nil:
		return e.exportTypedCSV(output)
	case e.Format == FormatParquet:
		return e.exportParquet(output)
	case e.Format.isDelimited():
		return e.exportCSV(output)
	default:
		return e.encodeBatches(getWorkerCount(), chunkBytes, func() batchEncoder { return &jsonEncoder{output: output} })
	}
}

type jsonEncoder struct {
	output io.Writer
	lines  []byte
}

func (e *jsonEncoder) encodeRow(part client.Row) (err error) {
	e.lines, err = AppendJSONRow(e.lines, part.Key, part.Cells)
	return err
}

func (e *jsonEncoder) writeBatch() error {
	_, err := e.output.Write(e.lines)
	e.lines = e.lines[:0]
	return err
}

// AppendJSONRow appends the line that Import reads as a jsonRow, without reflection.
func AppendJSONRow(line, key []byte, cells []client.Cell) (_ []byte, err error) {
	line = base64.StdEncoding.AppendEncode(append(line, `{"key":"`...), key)
	line, err = AppendJSONCells(append(line, `",`...), cells)
	return append(line, "}\n"...), err
}

// AppendJSONCells appends the member "cells" of an object.
func AppendJSONCells(line []byte, cells []client.Cell) (_ []byte, err error) {
	line = append(line, `"cells":[`...)
	for index := range cells {
		if index > 0 {
			line = append(line, ',')
		}
		cell := &cells[index]
		line, err = jsontext.AppendQuote(append(line, `{"family":`...), cell.Family)
		if err != nil {
			return nil, err
		}
		line = base64.StdEncoding.AppendEncode(append(line, `,"qualifier":"`...), cell.Qualifier)
		line = strconv.AppendInt(append(line, `","timestamp":`...), cell.Timestamp, 10)
		line = base64.StdEncoding.AppendEncode(append(line, `,"value":"`...), cell.Value)
		line = append(line, `"}`...)
	}
	return append(line, ']'), nil
}
