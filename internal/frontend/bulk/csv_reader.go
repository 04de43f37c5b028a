package bulk

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/dustin/go-humanize/english"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/bulk/timeparse"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

var errNotUTF8 = errors.New("text is not UTF-8; save the file as UTF-8, or pass --encoding, such as --encoding windows-1252")

// csvReader reads one row per record below the header.
type csvReader struct {
	// chunks is nil in the reader of one chunk.
	chunks  *chunkedInput
	input   *recordInput
	parser  *fieldParser
	header  csvHeader
	mapper  *recordMapper
	options *ImportOptions

	// skippedLineCount is the number of earlier lines that parser has not read.
	line, skippedLineCount              int
	fields                              []field
	hasWarnedOfComma, hasWarnedOfHeader bool
	numbers                             *decimalCommaConverter
	// refusesValue is set for a value column with a generated name that the options do not permit.
	refusesValue []bool
}

func newCSVReader(source io.Reader, sample []byte, mapper *recordMapper, options *ImportOptions) (_ *csvReader, err error) {
	options.applyDelimiterDeclaration(sample)
	if options.Quoting == QuotingNone {
		source, sample = quoteMaskingReader{source}, maskQuotes(bytes.Clone(sample))
	}
	header := csvHeader{line: options.declarationLineCount, names: options.ColumnNames}
	if len(options.ColumnNames) > 0 {
		header.delimiter, err = findHeaderlessDelimiter(sample, options)
	} else {
		header, err = findHeader(sample, mapper, options)
	}
	if err != nil {
		return nil, err
	}
	if err := mapper.setNames(header.listUniqueNames()); err != nil {
		return nil, &lineError{max(header.line, 1), err}
	}
	if options.HeaderLine == 0 {
		if err := header.checkTitlesAreNoRows(mapper); err != nil {
			return nil, err
		}
	}
	if header.hasPreamble {
		options.ReportWarning(fmt.Sprintf("the header is line %d; the text above it is not imported", header.line))
	}
	chunks := &chunkedInput{source: source}
	input := newRecordInput(chunks, sample)
	parser := newFieldParser(input, header.delimiter)
	reader := &csvReader{
		chunks: chunks, input: input, parser: parser, header: header, mapper: mapper, options: options, numbers: newDecimalCommaConverter(len(mapper.names)),
	}
	for index, name := range mapper.names {
		isGenerated := index >= len(header.names) || name != header.names[index]
		reader.refusesValue = append(reader.refusesValue, isGenerated && mapper.columns[index].Family != nil && !options.ShouldGenerateNames)
	}
	return reader, nil
}

// cloneForChunk returns a reader of chunk that starts with a copy of r's state.
func (r *csvReader) cloneForChunk(chunk *csvChunk, mapper *recordMapper) *csvReader {
	numbers := *r.numbers
	numbers.columns = slices.Clone(numbers.columns)
	input := &recordInput{source: bytes.NewReader(chunk.text)}
	return &csvReader{
		input: input, parser: newFieldParser(input, r.header.delimiter), header: r.header, mapper: mapper, options: r.options,
		skippedLineCount: chunk.precedingLineCount, hasWarnedOfComma: r.hasWarnedOfComma,
		hasWarnedOfHeader: r.hasWarnedOfHeader, numbers: &numbers, refusesValue: r.refusesValue,
	}
}

func (r *csvReader) readRow() (client.Row, int, error) {
	for {
		record, err := r.readRecord()
		if errors.Is(err, io.EOF) {
			err = cmp.Or(r.numbers.checkWholeFile(), err)
		}
		if err != nil {
			return client.Row{}, r.line, err
		}
		hasHeader := len(r.options.ColumnNames) == 0
		if r.parser.beginsWithMark && !hasHeader { // Each of several concatenated files can begin with one.
			record[0] = strings.TrimSpace(strings.TrimLeft(record[0], byteOrderMark))
		}
		if !slices.ContainsFunc(record, func(text string) bool { return strings.TrimSpace(text) != "" }) {
			continue
		}
		if isHeader, err := r.checkRepeatedHeader(record); err != nil {
			return client.Row{}, r.line, &lineError{r.line, contradictionError{err}}
		} else if isHeader {
			continue
		}
		if !r.options.HasSingleHeader && r.header.resemblesTitle(record) {
			return client.Row{}, r.line, &lineError{r.line, errors.New("resembles a title above the header; --single-header reads it as a row")}
		}
		if r.parser.beginsWithMark && hasHeader && record[0] != byteOrderMark+"sep=" && !r.header.isOfExport() { // Exports up to release 0.6.0 do not escape it.
			return client.Row{}, r.line, &lineError{r.line, errors.New("begins with a byte-order mark, but is no header; remove the mark, or quote the field if it is data")}
		}
		var result client.Row
		err = r.parseFields(record)
		if err == nil {
			result, err = r.mapper.buildRow(r.fields, r.line)
		}
		if totalsErr := r.mapper.checkTotalsLabel(r.findTotalsLabel(record, err != nil), r.line); totalsErr != nil {
			err = totalsErr
		} else if err != nil && r.header.line > 0 && r.line == r.header.line+1 && !strings.ContainsAny(strings.Join(record, ""), "0123456789") {
			err = fmt.Errorf("%w; if the line has units or continues the header, remove it, or pass --skip-bad-lines", err)
		}
		if err != nil {
			return result, r.line, &lineError{r.line, err}
		}
		return result, r.line, nil
	}
}

// checkRepeatedHeader reports whether record is the header again, as in concatenated files.
// It returns an error for the header of other columns, whose values would be misread.
func (r *csvReader) checkRepeatedHeader(record []string) (bool, error) {
	if r.options.HasSingleHeader {
		return false, nil
	}
	header := r.header.names
	firstText := trimHeaderField(record[0])
	if header[0] == "" && (firstText == "#group" || firstText == "#datatype" || firstText == "#default") {
		return true, nil // InfluxDB annotates each header.
	}
	hasKeyNames := r.hasKeyNames(record)
	if !hasKeyNames && !r.header.mayBeRepeatedBy(record) {
		return false, nil
	}
	names := parseNames(record)
	if unmarked, hasMark := strings.CutPrefix(names[0], byteOrderMark); hasMark { // The mark hides a quote from the parser.
		names[0] = strings.Trim(unmarked, `"`)
	}
	normalizedNames, normalizedHeader := normalizeNames(names), normalizeNames(header)
	if slices.Equal(normalizedNames, normalizedHeader) {
		if !r.hasWarnedOfHeader {
			r.hasWarnedOfHeader = true
			r.mapper.reportWarning(fmt.Sprintf("line %d repeats the header; such lines are not imported", r.line))
		}
		return true, nil
	}
	sharedCount := 0
	for _, name := range normalizedHeader {
		if name != "" && slices.Contains(normalizedNames, name) {
			sharedCount++
		}
	}
	hasNumber := slices.ContainsFunc(names, func(name string) bool { return timeparse.CountLeadingDigits(strings.TrimLeft(name, "+-")) > 0 })
	if (sharedCount >= 2 && 2*sharedCount > countNames(header)) || (hasKeyNames && (sharedCount >= 2 || !hasNumber)) {
		return false, fmt.Errorf("is a second header %s that differs from %s; import the parts as separate files, or pass --single-header if it is a row",
			formatNames(names), formatNames(header))
	}
	if indexes := r.mapper.keyIndexes; len(indexes) == 1 && indexes[0] < min(len(names), len(header)) && record[indexes[0]] == header[indexes[0]] {
		return false, errors.New("has the name of the key column as its key, so it may be a second header; pass --single-header if it is a row")
	}
	return false, nil
}

// hasKeyNames reports whether record has the name of each key column in place of its value.
func (r *csvReader) hasKeyNames(record []string) (hasNames bool) {
	for _, index := range r.mapper.keyIndexes {
		if index >= len(r.header.names) {
			continue // It is a partition column.
		}
		if index >= len(record) || !isSameName(trimHeaderField(record[index]), r.header.names[index]) {
			return false
		}
		hasNames = true
	}
	return hasNames
}

// findTotalsLabel returns the first nonempty field of record if that is a word for totals, and is in a column
// of the key or in a record that is no valid row. In a value column, the word can name a register.
func (r *csvReader) findTotalsLabel(record []string, isInvalid bool) string {
	index := slices.IndexFunc(record, func(text string) bool { return text != "" })
	label := strings.TrimSpace(record[index])
	if !isTotalsLabel(label) || r.header.isOfExport() {
		return ""
	}
	if isInvalid || slices.Contains(r.mapper.keyIndexes, index) {
		return label
	}
	return ""
}

// readRecord returns the next record below the header, and sets line.
func (r *csvReader) readRecord() ([]string, error) {
	for {
		r.input.recordBytes = 0
		record, line, err := r.parser.readFields()
		record = r.options.unmaskQuotes(record)
		parseErr, isParseError := errors.AsType[*csv.ParseError](err)
		if isParseError {
			parseErr.StartLine, parseErr.Line = r.skippedLineCount+parseErr.StartLine, r.skippedLineCount+parseErr.Line
		}
		switch {
		case err == nil:
			r.line = r.skippedLineCount + line
			if r.mayHaveJoinedLines(record) {
				return nil, fmt.Errorf("line %d: quotation marks enclose tabs and line ends, so they may be data that joins several lines; %s", r.line, quotingAdvice)
			}
		case errors.Is(err, io.EOF):
			return nil, err
		case !isParseError:
			return nil, fmt.Errorf("read the record after line %d: %w", r.line, err)
		case parseErr.StartLine != parseErr.Line: // The lines between may be records of their own.
			return nil, fmt.Errorf("line %d: a quoted field is not closed properly by line %d; %s", parseErr.StartLine, parseErr.Line, quotingAdvice)
		default:
			r.line, err = parseErr.Line, &lineError{parseErr.Line, fmt.Errorf("%w; %s", parseErr.Err, quotingAdvice)}
		}
		if r.line > r.header.line {
			return record, err
		}
		if r.line == r.header.line && !utf8.ValidString(strings.Join(record, "")) {
			return nil, fmt.Errorf("line %d: %w", r.line, errNotUTF8)
		}
	}
}

func (r *csvReader) parseFields(record []string) error {
	nameCount, fieldCount := len(r.header.names), min(len(record), len(r.mapper.names))
	if isShort := len(record) < nameCount; (isShort && !r.options.AllowsShortLines) || countNames(parseNames(record[fieldCount:])) > 0 {
		err := fmt.Errorf("has %s, expected the %d of the header %s", english.Plural(len(record), "field", ""), nameCount, formatNames(r.header.names))
		if isShort {
			err = fmt.Errorf("%w; pass --allow-short-lines if lines omit their last fields where those are empty", err)
		}
		return err
	}
	r.fields = append(r.fields[:0], make([]field, len(r.mapper.names))...)
	for index, text := range record[:fieldCount] {
		trimmed := strings.TrimSpace(text)
		if r.options.ShouldTrimQuoted {
			text = trimmed
		}
		if !utf8.ValidString(text) {
			return errNotUTF8
		}
		if r.refusesValue[index] && text != "" {
			return contradictionError{fmt.Errorf("column %d has the value %.64q, but an empty or repeated name; --generate-names imports it as %.64q", index+1, text, r.mapper.names[index])}
		}
		fieldType, isNumber := r.mapper.fieldTypes[index], false
		switch {
		case r.mapper.columns[index].Family == nil || (r.options.HasDecimalComma && slices.Contains(r.mapper.keyIndexes, index)):
			if r.options.HasDecimalComma && strings.HasSuffix(trimmed, ".000") && decimalCommaPattern.MatchString(trimmed) &&
				r.mapper.template.hasIntegerColumn(r.mapper.names[index]) {
				return fmt.Errorf("%.64q may be a fraction or thousands, because --decimal-comma does not apply to the key", trimmed)
			}
		case slices.Contains(r.options.NullTexts, trimmed):
			text = trimmed
		case fieldType == schema.TypeText || fieldType == schema.TypeBytea: // It is no number, whatever it resembles.
		case r.options.HasDecimalComma:
			if converted, err := r.numbers.convertNumber(trimmed, index, r.line, fieldType != schema.TypeNull); err != nil {
				return err
			} else if converted != trimmed {
				text, isNumber = converted, true
			}
		case !r.hasWarnedOfComma && strings.Contains(text, ",") && groupedNumberPattern.MatchString(trimmed):
			r.hasWarnedOfComma = true
			r.mapper.reportWarning(fmt.Sprintf(
				"line %d: numbers such as %.64q are stored as written; --decimal-comma converts a decimal comma to a point", r.line, text))
		}
		// Release 0.6.0 exports a binary double whose first byte is @ with the escape of a formula.
		unescaped, isStoredBinary := unescapeField(text), r.mapper.isStoredForm && r.mapper.typedColumns[index] != nil
		r.fields[index] = field{text: unescaped, isPresent: text != "", isEscaped: unescaped != text && (text[1] == '"' || isStoredBinary && text[1] == '@'), isNumber: isNumber}
		r.fields[index].decodeBytea(text, fieldType)
	}
	return nil
}
