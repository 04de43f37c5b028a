package bulk

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/kobalt-grid/regiondb/internal/frontend/bulk/timeparse"
)

// maxPreambleCount bounds the records that may precede a header.
const maxPreambleCount = 50

const byteOrderMark = "\uFEFF"

// csvHeader is a record that may name the columns, under one delimiter.
type csvHeader struct {
	delimiter rune
	line      int
	names     []string
	// fieldCount includes the empty fields after the last name.
	fieldCount int
	// hasPreamble is set if text precedes the header.
	hasPreamble bool
	// titles are the cells of each earlier record that has at least two.
	titles [][]string
}

func newCSVParser(source io.Reader, delimiter rune) *csv.Reader {
	parser := csv.NewReader(source)
	parser.Comma, parser.FieldsPerRecord, parser.ReuseRecord = delimiter, -1, true
	parser.TrimLeadingSpace = delimiter != '\t' // It would consume the tab after an empty field.
	return parser
}

// findHeader returns the first record that names the columns of the key and the timestamp. It refuses
// an input that has such a record under several delimiters, unless options select one.
func findHeader(sample []byte, mapper *recordMapper, options *ImportOptions) (csvHeader, error) {
	var candidates []rune
	var widest csvHeader
	headers := map[rune]csvHeader{}
	for _, delimiter := range options.listDelimiters() {
		header, hasKey := findHeaderWithDelimiter(sample, delimiter, mapper, options)
		if hasKey && header.isOfExport() {
			return header, nil
		} else if hasKey {
			candidates, headers[delimiter] = append(candidates, delimiter), header
		}
		if countNames(header.names) > countNames(widest.names) {
			widest = header
		}
	}
	isKeyInPath := mapper.checkKeyColumns(nil) == nil
	switch {
	case len(candidates) > 0:
		delimiter, err := selectDelimiter(candidates, options)
		header := headers[delimiter]
		if err == nil && options.KeyTemplate == "" && options.HeaderLine == 0 && len(header.names) == 2 && timeparse.CountLeadingDigits(header.names[1]) > 0 &&
			(mapper.schema == nil || mapper.schema.FindColumn(header.names[1]) < 0) {
			err = fmt.Errorf("line %d: %s may be the header, or a label and its value; pass --key or --header-line", header.line, formatNames(header.names))
		}
		return header, err
	case isKeyInPath && widest.line != 0: // The file has one column.
		return widest, nil
	case widest.fieldCount >= 2:
		return widest, &lineError{widest.line, cmp.Or(mapper.checkKeyColumns(widest.listUniqueNames()), errors.New("the header has no value column"))}
	case options.HeaderLine != 0:
		return widest, fmt.Errorf("--header-line is %d, but no CSV header with a key column and a value column begins in that line", options.HeaderLine)
	default:
		firstLine, _, _ := bytes.Cut(bytes.TrimSpace(sample), []byte("\n"))
		return widest, fmt.Errorf("found no CSV header with a key column and a value column; the input begins with %.64q; pass --key or --header-line if that is a title", firstLine)
	}
}

// findHeaderWithDelimiter returns the header, or else the record with the most names. Only the names in --key
// distinguish a header from a title or a row. Without that option, the header can follow only titles of one cell.
func findHeaderWithDelimiter(sample []byte, delimiter rune, mapper *recordMapper, options *ImportOptions) (widest csvHeader, hasKey bool) {
	parser := newCSVParser(newRecordInput(bytes.NewReader(sample), sample), delimiter)
	isKeyInPath := mapper.checkKeyColumns(nil) == nil
	header := csvHeader{delimiter: delimiter}
	for range max(maxPreambleCount, options.HeaderLine) {
		record, err := parser.Read()
		if err == io.EOF {
			break
		}
		header.line, header.names, header.fieldCount = 0, nil, 0
		if parseErr, isParseError := errors.AsType[*csv.ParseError](err); isParseError {
			header.line = parseErr.StartLine
		} else if err == nil {
			header.line, _ = parser.FieldPos(0)
			header.names, header.fieldCount = parseNames(options.unmaskQuotes(record)), len(record)
		}
		if err == nil && (len(header.names) == 0 || header.line <= options.declarationLineCount) {
			continue
		}
		if options.HeaderLine == 0 || header.line == options.HeaderLine {
			isWideEnough := header.fieldCount >= 2 && (len(header.names) >= 2 || options.HeaderLine != 0) || slices.Equal(header.names, []string{keyColumnName})
			if isWideEnough && mapper.checkKeyColumns(header.listUniqueNames()) == nil {
				return header, true
			}
			if countNames(header.names) > countNames(widest.names) {
				widest = header
			}
			if isKeyInPath || (options.KeyTemplate == "" && (len(header.names) > 1 || hasSeveralCells(sample, header.line))) {
				break
			}
		}
		if header.hasPreamble = true; countNames(header.names) >= 2 && len(header.titles) < maxPreambleCount {
			header.titles = append(header.titles, header.names)
		}
	}
	return widest, false
}

// hasSeveralCells reports whether a line of sample has text after any of the delimiters.
func hasSeveralCells(sample []byte, line int) bool {
	lines, text := bufio.NewReader(newRecordInput(bytes.NewReader(sample), sample)), ""
	for range line {
		text, _ = lines.ReadString('\n') // The last line may have no line end.
	}
	return strings.ContainsAny(strings.TrimRight(text, delimiters+" \r\n"), delimiters)
}

// checkTitlesAreNoRows refuses records above the header that have its width and are valid rows,
// if their key has an integer or a time, or if they have several numbers.
func (h *csvHeader) checkTitlesAreNoRows(mapper *recordMapper) error {
	mapper = mapper.cloneMapper(func(string) {})
	isKeyTyped, numberCount := slices.ContainsFunc(mapper.template, func(part keyPart) bool { return part.Width > 0 }), 0
	for _, title := range h.titles {
		if len(title) != len(h.names) {
			continue
		}
		fields := make([]field, len(mapper.names))
		for index, text := range title {
			fields[index] = field{text: text, isPresent: text != ""}
			if _, err := strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64); err == nil {
				numberCount++
			}
		}
		if _, err := mapper.buildRow(fields, 0); err == nil && (isKeyTyped || numberCount >= 2) {
			return fmt.Errorf("%s is above the header in line %d, but may be a row; --header-line %[2]d skips the lines above it", formatNames(title), h.line)
		}
	}
	return nil
}

// isOfExport reports whether line 1 is key and FAMILY:QUALIFIER names.
func (h *csvHeader) isOfExport() bool {
	return h.line == 1 && h.names[0] == keyColumnName && !slices.ContainsFunc(h.names[1:], func(name string) bool { return !strings.Contains(name, ":") })
}

// parseNames returns the names in a header record, up to the last non-empty one.
func parseNames(record []string) (names []string) {
	for _, text := range record {
		names = append(names, unescapeField(strings.TrimSpace(text)))
	}
	for len(names) > 0 && names[len(names)-1] == "" {
		names = names[:len(names)-1]
	}
	return names
}

// listUniqueNames returns a name for every field. The second kwh becomes kwh_2,
// and an unnamed fourth field column_4.
func (h *csvHeader) listUniqueNames() []string {
	names := make([]string, max(h.fieldCount, len(h.names)))
	copy(names, h.names)
	isInHeader, useCounts := map[string]bool{}, map[string]int{}
	for _, name := range names {
		isInHeader[name] = true
	}
	for index, name := range names {
		base := cmp.Or(name, "column_"+strconv.Itoa(index+1))
		for isTaken := true; isTaken; isTaken = names[index] != name && isInHeader[names[index]] {
			useCounts[base]++
			names[index] = base
			if useCounts[base] > 1 {
				names[index] += "_" + strconv.Itoa(useCounts[base])
			}
		}
	}
	return names
}

// mayBeRepeatedBy is a fast test of whether one of the first two fields of record is among
// the first names. It compares unparsed text, so an escaped field never matches.
func (h *csvHeader) mayBeRepeatedBy(record []string) bool {
	const maxComparedNameCount = 8
	for _, text := range record[:min(len(record), 2)] {
		text = trimHeaderField(text)
		for _, name := range h.names[:min(len(h.names), maxComparedNameCount)] {
			if isSameName(text, name) {
				return !strings.HasPrefix(record[0], `'"`)
			}
		}
	}
	return false
}

// resemblesTitle reports whether record has the first nonempty cell and the number of cells of a title, as in concatenated files.
func (h *csvHeader) resemblesTitle(record []string) bool {
	return slices.ContainsFunc(h.titles, func(title []string) bool {
		for index := range min(len(title), len(record)) {
			if title[index] != trimHeaderField(record[index]) {
				break
			} else if title[index] != "" {
				return len(title) == len(parseNames(record))
			}
		}
		return false
	})
}

func trimHeaderField(text string) string {
	return strings.ReplaceAll(strings.TrimSpace(strings.TrimPrefix(text, byteOrderMark)), "\r\n", "\n")
}

func isSameName(text, name string) bool {
	return len(text) == len(name) && name != "" && strings.EqualFold(text, name)
}

func countNames(names []string) (count int) {
	for _, name := range names {
		if name != "" {
			count++
		}
	}
	return count
}
