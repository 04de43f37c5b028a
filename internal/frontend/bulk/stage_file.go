package bulk

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/bulk/spool"
	"github.com/kobalt-grid/regiondb/internal/frontend/bulk/timeparse"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// sampleBytes is the prefix of the input that determines its format and header.
const sampleBytes = 1 << 20

// lineError is a defect of one line, after which reading can continue.
type lineError struct {
	line  int
	cause error
}

func (e *lineError) Error() string { return fmt.Sprintf("line %d: %v", e.line, e.cause) }
func (e *lineError) Unwrap() error { return e.cause }

// contradictionError shows that other lines may have been misread, so skipping
// its line does not help.
type contradictionError struct{ error }

// rowReader parses one input format.
type rowReader interface {
	// readRow returns the next row, valid until the next call, and its line. The
	// error is a *lineError, io.EOF, or a failure that ends the input.
	readRow() (_ client.Row, line int, _ error)
}

// fileStager adds the lines of one file, or of one chunk of it, to a stager.
type fileStager struct {
	*stager
	ctx             context.Context
	fileIndex       int
	hasMilliseconds bool
	reader          rowReader
	mapper          *recordMapper
	resolver        repeatedHourResolver
}

func (s *stager) stageFile(ctx context.Context, content io.Reader, options *ImportOptions) error {
	mapper, err := newRecordMapper(s.info, options)
	if err != nil {
		return err
	}
	file := fileStager{
		stager: s, ctx: ctx, fileIndex: len(s.fileNames) - 1, mapper: mapper,
		hasMilliseconds: len(s.info.Attributes[row.MillisecondsAttribute]) > 0,
	}
	file.resolver.ambiguousTime = options.AmbiguousTime
	defer file.resolver.lines.ReleaseFile()
	buffered, err := openDecompressed(content)
	if err != nil {
		return err
	}
	magic, err := buffered.Peek(len(parquetMagic))
	switch {
	case err != nil && !errors.Is(err, io.EOF):
	case options.Format == FormatParquet || string(magic) == parquetMagic || isEncryptedParquet(buffered):
		err = file.stageParquet(buffered, options)
	default:
		err = file.stageText(buffered, options)
	}
	if err := cmp.Or(err, mapper.checkWholeFile()); err != nil {
		return err
	}
	return file.resolver.resolveLines(s.acceptRow, file.rejectLine)
}

func (f *fileStager) stageText(content *bufio.Reader, options *ImportOptions) error {
	text, err := openText(content, options.Encoding)
	if err != nil {
		return err
	}
	sample, err := io.ReadAll(io.LimitReader(text, sampleBytes))
	if err := cmp.Or(err, checkIsText(sample)); err != nil {
		return err
	}
	source, trimmed := io.MultiReader(bytes.NewReader(sample), text), bytes.TrimSpace(sample)
	if len(trimmed) == 0 {
		options.ReportWarning("the input is empty")
	}
	isJSONArray := !options.Format.isDelimited() && jsonArrayPattern.Match(trimmed)
	isJSONLines := len(trimmed) > 0 && ((options.Format == FormatJSONLines && !bytes.HasPrefix(trimmed, []byte(keyColumnName))) || (options.Format == "" && trimmed[0] == '{') ||
		bytes.HasPrefix(trimmed, []byte(`{"key":"`))) // An export's --format can contradict its extension.
	if (isJSONArray || isJSONLines) && options.HasDecimalComma {
		return errors.New("the input is JSON, but --decimal-comma applies only to CSV")
	}
	if isJSONArray {
		return f.stageChunks(newJSONArraySource(newRecordInput(source, sample), options.hasKeyOrTimestampColumn()))
	}
	if len(trimmed) == 0 || isJSONLines {
		return f.stageChunks(newJSONSource(newRecordInput(source, sample), options.hasKeyOrTimestampColumn()))
	}
	reader, err := newCSVReader(source, sample, f.mapper, options)
	if err != nil {
		return err
	}
	return f.stageLines(reader)
}

// stageLines parses the rest of reader in order.
func (f *fileStager) stageLines(reader rowReader) error {
	f.reader = reader
	csvInput, isCSV := reader.(*csvReader)
	for f.ctx.Err() == nil {
		err := f.stageLine()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			err = f.rejectLine(err)
		}
		if err == nil && isCSV {
			err = f.takeCSVChunks(csvInput)
		}
		if err != nil {
			return err
		}
	}
	return f.ctx.Err()
}

// rejectLine returns nil if the line of err is skipped.
func (f *fileStager) rejectLine(err error) error {
	_, isLineError := errors.AsType[*lineError](err)
	isContradiction := errors.As(err, new(contradictionError)) || errors.As(err, new(timeparse.ContradictionError))
	if isContradiction || !isLineError || !f.options.ShouldSkipBadLines {
		return err
	}
	f.result.SkippedCount++
	f.mapper.reportWarning("skipped " + err.Error())
	return nil
}

// stageLine accepts the next row now, or leaves it to resolver if its time occurs twice.
func (f *fileStager) stageLine() error {
	transition := &f.mapper.transition
	transition.series = transition.series[:0]
	next, line, err := f.reader.readRow()
	if errors.Is(err, errSkippedTotals) {
		return nil
	} else if err != nil {
		return err
	}
	if cause := cmp.Or(validateRow(next, f.hasMilliseconds), checkTimestampUnits(next.Cells, f.info.Families, f.startTime), f.mapper.checkTypes(next)); cause != nil {
		return &lineError{line, cause}
	}
	if _, isJSON := f.reader.(*jsonReader); len(next.Cells) == 0 && !isJSON && !f.mapper.hasValueColumn() { // JSON may omit a null member.
		return &lineError{line, fmt.Errorf("row %.64q has no column besides those of its key and timestamp", next.Key)}
	}
	from := spool.NewOrigin(f.fileIndex, line)
	if len(transition.series) > 0 { // A line without values also orders its series.
		if err := f.resolver.addLine(transition, from); err != nil || len(transition.records) > 0 {
			return err
		}
	}
	return f.acceptRow(next, from)
}

func (s *stager) acceptRow(next client.Row, from spool.Origin) error {
	s.result.LineCount++
	if len(next.Cells) == 0 {
		s.result.EmptyLineCount++
		return nil
	}
	if s.result.FirstKey == nil {
		s.result.FirstKey = bytes.Clone(next.Key)
	}
	return s.rows.AddRow(next, from)
}

// validateRow applies the server's limits while the row's line is known.
func validateRow(candidate client.Row, hasMilliseconds bool) error {
	for index := range candidate.Cells {
		switch cell := &candidate.Cells[index]; {
		case len(cell.Qualifier) > row.MaxQualifierBytes || len(cell.Value) > row.MaxValueBytes:
			return fmt.Errorf("column %.64q has a qualifier of %d bytes and a value of %d, expected at most %d and %d",
				cell.Qualifier, len(cell.Qualifier), len(cell.Value), row.MaxQualifierBytes, row.MaxValueBytes)
		case hasMilliseconds && cell.Timestamp != row.ServerTimestamp && cell.Timestamp%1000 != 0:
			return fmt.Errorf("timestamp %d is more precise than the table's granularity of milliseconds", cell.Timestamp)
		}
	}
	return row.ValidateKey(candidate.Key)
}
