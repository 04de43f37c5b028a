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
	hasKey     bool
	// hasPreamble is set if text precedes the header.
	hasPreamble bool
	// alternativeLine is 0, or an earlier line that may be the header, with this one as a row.
	alternativeLine int
	// titles are the cells of each earlier record that has at least two.
	titles [][]string
}

func newCSVParser(source io.Reader, delimiter rune) *csv.Reader {
	parser := csv.NewReader(source)
	parser.Comma, parser.FieldsPerRecord, parser.ReuseRecord = delimiter, -1, true
	parser.TrimLeadingSpace = delimiter != '\t' // It would consume the tab after an empty field.
	return parser
}

// findHeader chooses the delimiter whose header is that of an export, or has the key's columns,
// or else fits the records.
func findHeader(sample []byte, mapper *recordMapper, options *ImportOptions) (best csvHeader, _ error) {
	var candidates []csvHeader
	_, keyErr := mapper.template.findColumns(mapper.addPartitionColumns(nil))
	isKeyInPath := mapper.template != nil && keyErr == nil // The key then identifies no line as the header.
	for _, delimiter := range options.listDelimiters() {
		header := findHeaderWithDelimiter(sample, delimiter, 2, mapper, options)
		header.hasKey = header.hasKey && !isKeyInPath
		if header.hasKey && header.isOfExport() {
			return header, nil
		}
		if (header.hasKey && !best.hasKey) || (header.hasKey == best.hasKey && countNames(header.names) > countNames(best.names)) {
			best = header
		}
		if header.line != 0 {
			candidates = append(candidates, header)
		}
	}
	if best.line == 0 && isKeyInPath {
		best = findHeaderWithDelimiter(sample, rune(options.listDelimiters()[0]), 1, mapper, options)
		candidates = append(candidates, best)
	}
	if best.line == 0 && options.HeaderLine != 0 {
		return best, fmt.Errorf("--header-line is %d, but no CSV header with a key column and a value column begins in that line", options.HeaderLine)
	}
	if best.line == 0 {
		firstLine, _, _ := bytes.Cut(bytes.TrimSpace(sample), []byte("\n"))
		return best, fmt.Errorf("found no CSV header with a key column and a value column; the input begins with %.64q", firstLine)
	}
	if (mapper.template != nil && !isKeyInPath) || len(options.ColumnNames) > 0 {
		return best, nil
	}
	delimiter, err := selectDelimiter(listFittingDelimiters(sample, best, candidates), options)
	if err != nil {
		return best, err
	}
	best = candidates[slices.IndexFunc(candidates, func(header csvHeader) bool { return header.delimiter == delimiter })]
	if isKeyInPath && best.hasPreamble {
		return best, fmt.Errorf("the header may be line %d or above it, because the key is only in directory names; pass --header-line or --delimiter", best.line)
	}
	best.hasKey = best.hasKey || isKeyInPath
	const ambiguityFormat = "the header may be line %d or line %d; pass --key or --header-line"
	if best.alternativeLine != 0 {
		return best, fmt.Errorf(ambiguityFormat, best.alternativeLine, best.line)
	}
	if options.HeaderLine == 0 && findDefaultKeyColumn(best.names) < 0 {
		if laterLine := best.findLaterHeaderLine(sample, options); laterLine != 0 {
			return best, fmt.Errorf(ambiguityFormat, best.line, laterLine)
		}
	}
	return best, nil
}

// splitLine returns the fields of a line of sample, with quotation marks as data.
func splitLine(sample []byte, line int, delimiter rune) []string {
	lines, text := bufio.NewReader(newRecordInput(bytes.NewReader(sample), sample)), ""
	for range line {
		text, _ = lines.ReadString('\n') // The last line may have no line end.
	}
	return strings.Split(text, string(delimiter))
}

// listFittingDelimiters returns the delimiter of best if that declares a key, or else those of the candidates
// that fit the most records. It adds that of a candidate that may be the true header despite a title or bad lines.
func listFittingDelimiters(sample []byte, best csvHeader, candidates []csvHeader) (fitting []rune) {
	matchCounts, recordCounts := make([]int, len(candidates)), make([]int, len(candidates))
	for index := range candidates {
		matchCounts[index], recordCounts[index] = candidates[index].countMatchingRecords(sample)
	}
	isCommaLeading := candidates[0].delimiter == ',' && matchCounts[0] == slices.Max(matchCounts)
	for index, header := range candidates {
		isBest, fitsAllRecords := header.delimiter == best.delimiter, matchCounts[index] == recordCounts[index]
		hasMostNames := !slices.ContainsFunc(candidates, func(other csvHeader) bool {
			return other.delimiter != header.delimiter && countNames(other.names) >= countNames(header.names)
		})
		// A title can give another delimiter one more record.
		isFitting := matchCounts[index] == slices.Max(matchCounts) || (fitsAllRecords && (hasMostNames || header.delimiter == '\t'))
		// A footer or a short line can favor the comma too, which is common inside fields.
		if isCommaLeading && matchCounts[index] >= 2 && 2*matchCounts[index] >= recordCounts[index] {
			hasEnoughNames := countNames(header.names) >= countNames(candidates[0].names)
			isFitting = isFitting || !header.hasPreamble || (hasEnoughNames && !strings.Contains(header.names[0], ","))
		}
		if best.hasKey {
			isFitting = isBest || header.line < best.line
		}
		if isFitting {
			fitting = append(fitting, header.delimiter)
		}
	}
	return fitting
}

// countMatchingRecords counts the first records from the header on, and those with its number of fields.
func (h *csvHeader) countMatchingRecords(sample []byte) (matchCount, recordCount int) {
	parser := newCSVParser(newRecordInput(bytes.NewReader(sample), sample), h.delimiter)
	for range 4 * maxPreambleCount {
		record, err := parser.Read()
		if err == io.EOF {
			break
		} else if err != nil {
			recordCount += min(recordCount, 1) // It counts only below the header.
			continue
		}
		if line, _ := parser.FieldPos(0); line < h.line || len(parseNames(record)) == 0 {
			continue
		}
		recordCount++
		if hasFieldCount(record, len(h.names)) || hasFieldCount(record, h.fieldCount) {
			matchCount++
		}
	}
	return matchCount, recordCount
}

// findHeaderWithDelimiter returns the first record with the template's columns.
// Without a template, it is the first with two names, because a title has one. A later one
// that has more names and declares a key is returned with an alternativeLine.
func findHeaderWithDelimiter(sample []byte, delimiter rune, minNameCount int, mapper *recordMapper, options *ImportOptions) (first csvHeader) {
	template := mapper.template
	parser := newCSVParser(newRecordInput(bytes.NewReader(sample), sample), delimiter)
	hasPreamble, maxNameCount := false, 0
	var earlierRecords [][]string
	// Either may be a header, although it has no two names. The key of unnamedIndexLines is the number of fields.
	malformedLine, unnamedIndexLines := 0, map[int]int{}
	for range max(maxPreambleCount, options.HeaderLine) {
		record, err := parser.Read()
		if err == io.EOF {
			break
		}
		line := 0
		if err == nil {
			line, _ = parser.FieldPos(0)
		}
		names := parseNames(options.unmaskQuotes(record))
		nameCount, titles := countNames(names), earlierRecords
		if nameCount >= 2 && len(earlierRecords) < maxPreambleCount {
			earlierRecords = append(earlierRecords, names)
		}
		if options.HeaderLine != 0 && line != options.HeaderLine {
			continue
		}
		hasEnoughNames := nameCount >= minNameCount || (options.HeaderLine != 0 && nameCount > 0 && len(record) >= minNameCount)
		if isKeyOnly := slices.Equal(names, []string{keyColumnName}); err == nil && (hasEnoughNames || isKeyOnly) {
			header := csvHeader{delimiter: delimiter, line: line, names: names, fieldCount: len(record), hasPreamble: hasPreamble, titles: titles}
			if template == nil {
				header.alternativeLine = cmp.Or(malformedLine, unnamedIndexLines[len(names)])
				header.hasKey = findDefaultKeyColumn(names) >= 0 && nameCount > countNames(first.names)
				if header.hasKey && first.line != 0 { // It may be a row with excess fields, or below a header with an empty name.
					resemblesRow := nameCount <= maxNameCount && header.hasNumber()
					hasUnnamedIndex := len(first.names) >= len(names) && first.names[0] == ""
					header.hasKey, header.alternativeLine = !resemblesRow || !hasUnnamedIndex, first.line
				}
				maxNameCount = max(maxNameCount, nameCount)
			} else {
				_, err := template.findColumns(mapper.addPartitionColumns(header.listUniqueNames()))
				header.hasKey = err == nil
			}
			if header.hasKey {
				return header
			}
			if first.line == 0 || (template != nil && nameCount > countNames(first.names)) {
				first = header
			}
		} else if parseErr, isParseError := errors.AsType[*csv.ParseError](err); isParseError &&
			(len(record) > 0 || countNames(parseNames(splitLine(sample, parseErr.StartLine, delimiter))) >= 2) {
			malformedLine = parseErr.StartLine
		} else if len(names) >= 2 {
			unnamedIndexLines[len(names)] = line
		}
		hasPreamble = hasPreamble || nameCount > 0 || err != nil
	}
	return first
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

func (h *csvHeader) hasNumber() bool {
	return slices.ContainsFunc(h.names, func(name string) bool {
		_, err := strconv.ParseFloat(strings.Replace(name, ",", ".", 1), 64)
		return err == nil
	})
}

// checkIsNotData refuses a header that is probably the first row of an input
// without one, because that row would be lost.
func (h *csvHeader) checkIsNotData(options *ImportOptions) error {
	if !h.hasKey && options.HeaderLine == 0 && h.hasNumber() {
		return errors.New("the header " + formatNames(h.names) + " has a number; pass --columns if the input has no header, or --key if it has")
	}
	return nil
}
