package bulk

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	importSenderCount = 8
	// precheckBytes is the size of the largest input that is checked completely
	// before its first row is written.
	precheckBytes = 8 << 20
	// sampleBytes is the prefix of the input that determines its format and header.
	sampleBytes = 1 << 20
)

// ImportOptions configure Import. Only ReportWarning is required.
type ImportOptions struct {
	// Format is detected from the content if it is empty.
	Format Format
	// Encoding names the encoding of an input without a byte-order mark.
	Encoding string
	// ColumnNames are the header of a CSV input that has none.
	ColumnNames []string
	// KeyTemplate builds each key from columns, as in {meter_id:10}#{time:unix}.
	KeyTemplate string
	// Family receives the columns whose names have no family.
	Family string
	// TimeZone is the IANA zone of times without an offset. The default is UTC.
	TimeZone string
	// DateOrder is "dmy" or "mdy". If it is empty, an ambiguous date is an error.
	DateOrder string
	// HasDecimalComma converts CSV values such as 1.234,5 to 1234.5.
	HasDecimalComma bool
	// ShouldSkipBadLines turns the error of a line into a warning.
	ShouldSkipBadLines bool
	// IsDryRun checks the input and writes nothing.
	IsDryRun      bool
	ReportWarning func(message string)
}

// ImportResult counts the lines that were imported and skipped.
type ImportResult struct {
	RowCount, SkippedCount int64
	// FirstKey lets the user confirm the key template.
	FirstKey []byte
}

// lineError is a defect of one line, after which reading can continue.
type lineError struct {
	line  int
	cause error
}

func (e *lineError) Error() string { return fmt.Sprintf("line %d: %v", e.line, e.cause) }

// rowReader parses one input format.
type rowReader interface {
	// readRow returns the next row, valid until the next call, and its line. The
	// error is a *lineError, io.EOF, or a failure that ends the input.
	readRow() (_ client.Row, line int, _ error)
}

// importer holds what the check pass and the write pass share.
type importer struct {
	options ImportOptions
	info    client.TableInfo
	sample  []byte
}

// Import writes the rows of a CSV or JSON Lines source, which may be gzipped.
func Import(ctx context.Context, table *client.Table, source io.Reader, options ImportOptions) (ImportResult, error) {
	info, err := table.Describe(ctx)
	if err != nil {
		return ImportResult{}, err
	}
	text, err := openText(source, options.Encoding)
	if err != nil {
		return ImportResult{}, err
	}
	prefix, err := io.ReadAll(io.LimitReader(text, precheckBytes+1))
	if err != nil {
		return ImportResult{}, fmt.Errorf("read input: %w; nothing was imported", err)
	}
	job := importer{options, info, prefix[:min(len(prefix), sampleBytes)]}
	input := io.MultiReader(bytes.NewReader(prefix), text)
	discardRow := func(client.Row) error { return ctx.Err() }
	if options.IsDryRun {
		return job.copyRows(input, discardRow)
	}
	if len(prefix) <= precheckBytes {
		if _, err := job.copyRows(bytes.NewReader(prefix), discardRow); err != nil {
			return ImportResult{}, fmt.Errorf("%w; nothing was imported", err)
		}
		job.options.ReportWarning = func(string) {}
	}
	writer := startRowWriter(ctx, table, importSenderCount)
	result, err := job.copyRows(input, writer.writeRow)
	if writeErr := writer.finishWrites(); writeErr != nil || (err != nil && ctx.Err() != nil) {
		return ImportResult{}, fmt.Errorf("%w; the import is incomplete, run it again", cmp.Or(writeErr, err))
	}
	if err != nil {
		return result, fmt.Errorf("%w; the %d rows before it were imported", err, result.RowCount)
	}
	return result, nil
}

func (i *importer) openReader(source io.Reader) (rowReader, error) {
	mapper, err := newRecordMapper(i.info, &i.options)
	if err != nil {
		return nil, err
	}
	content := bytes.TrimSpace(i.sample)
	if len(content) == 0 {
		i.options.ReportWarning("the input is empty")
	}
	if input := newRecordInput(source, i.sample); len(content) == 0 || i.options.Format == FormatJSONLines || (i.options.Format == "" && content[0] == '{') {
		return newJSONReader(input, mapper), nil
	}
	return newCSVReader(source, i.sample, mapper, &i.options)
}

func (i *importer) copyRows(source io.Reader, writeRow func(client.Row) error) (result ImportResult, _ error) {
	reader, err := i.openReader(source)
	if err != nil {
		return result, err
	}
	for {
		next, line, err := reader.readRow()
		if err == nil {
			if err = validateRow(next); err != nil {
				err = &lineError{line, err}
			}
		}
		if err != nil {
			if errors.Is(err, io.EOF) {
				return result, nil
			}
			if _, isLineError := errors.AsType[*lineError](err); !isLineError || !i.options.ShouldSkipBadLines {
				return result, err
			}
			result.SkippedCount++
			i.options.ReportWarning("skipped " + err.Error())
			continue
		}
		if err := writeRow(next); err != nil {
			return result, err
		}
		if result.RowCount++; result.RowCount == 1 {
			result.FirstKey = bytes.Clone(next.Key)
		}
	}
}

// validateRow applies the server's limits while the row's line is known.
func validateRow(candidate client.Row) error {
	if len(candidate.Cells) == 0 {
		return fmt.Errorf("row %.64q has no value besides its key", candidate.Key)
	}
	for index := range candidate.Cells {
		if cell := &candidate.Cells[index]; len(cell.Qualifier) > row.MaxQualifierBytes || len(cell.Value) > row.MaxValueBytes {
			return fmt.Errorf("column %.64q has a qualifier of %d bytes and a value of %d, expected at most %d and %d",
				cell.Qualifier, len(cell.Qualifier), len(cell.Value), row.MaxQualifierBytes, row.MaxValueBytes)
		}
	}
	return row.ValidateKey(candidate.Key)
}
