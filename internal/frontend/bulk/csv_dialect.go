package bulk

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
)

// The values of ImportOptions.Quoting.
const (
	QuotingCSV  = "csv"
	QuotingNone = "none"
)

const (
	delimiters    = ",;\t|"
	quotingAdvice = "--quoting none reads quotation marks as data, and --quoting csv as CSV does"
	// quoteMask hides a quotation mark from csv.Reader. Neither it nor invalidByte occurs in UTF-8.
	quoteMask, invalidByte = "\xff", "\xfe"
)

// delimiterDeclarationPattern matches the first line sep=; with which Excel is told the delimiter.
var delimiterDeclarationPattern = regexp.MustCompile(`^"?(?i:sep)=([,;\t|])"?[,;\t| ]*[\r\n]`)

// applyDelimiterDeclaration makes the delimiter that sample declares the default.
func (o *ImportOptions) applyDelimiterDeclaration(sample []byte) {
	if match := delimiterDeclarationPattern.FindSubmatch(sample); match != nil {
		o.Delimiter, o.declarationLineCount = cmp.Or(o.Delimiter, string(match[1])), 1
	}
}

func (o *ImportOptions) validateDialect() error {
	if delimiter := o.listDelimiters(); o.Delimiter != "" && (len(delimiter) != 1 || !strings.Contains(delimiters, delimiter)) {
		return fmt.Errorf(`--delimiter is %q, expected ",", ";", "|" or tab`, o.Delimiter)
	}
	if o.HeaderLine < 0 || (o.HeaderLine > 0 && len(o.ColumnNames) > 0) {
		return fmt.Errorf("--header-line is %d, expected a line number from 1, and no --columns", o.HeaderLine)
	}
	return nil
}

// listDelimiters returns the characters that may be the delimiter.
func (o *ImportOptions) listDelimiters() string {
	switch o.Delimiter {
	case "":
		return delimiters
	case "tab", `\t`:
		return "\t"
	default:
		return o.Delimiter
	}
}

// findHeaderlessDelimiter returns the delimiter that gives the most of the first records one field per
// column name, or the first one if none does. It refuses a tie that the options do not decide.
func findHeaderlessDelimiter(sample []byte, options *ImportOptions) (rune, error) {
	var candidates []rune
	bestCount := 1
	for _, delimiter := range options.listDelimiters() {
		parser := newCSVParser(newRecordInput(bytes.NewReader(sample), sample), delimiter)
		matchCount := 0
		for range maxPreambleCount {
			if record, err := parser.Read(); err == nil && hasFieldCount(record, len(options.ColumnNames)) {
				matchCount++
			}
		}
		if matchCount > bestCount {
			candidates, bestCount = nil, matchCount
		}
		if matchCount == bestCount {
			candidates = append(candidates, delimiter)
		}
	}
	if len(candidates) == 0 {
		return rune(options.listDelimiters()[0]), nil
	}
	return selectDelimiter(candidates, options)
}

// hasFieldCount reports whether record has count fields, apart from empty ones at its end.
func hasFieldCount(record []string, count int) bool {
	return len(record) >= count && len(parseNames(record)) <= count
}

// selectDelimiter returns the one of candidates, which fit the input equally, that options indicate.
func selectDelimiter(candidates []rune, options *ImportOptions) (rune, error) {
	switch {
	case options.Format == FormatTSV && slices.Contains(candidates, '\t'):
		return '\t', nil
	case len(candidates) == 2 && candidates[0] == ',' && options.HasDecimalComma:
		return candidates[1], nil
	case len(candidates) > 1:
		return 0, fmt.Errorf("each of the delimiters %q fits the column names; pass --delimiter", candidates)
	default:
		return candidates[0], nil
	}
}

// mayHaveJoinedLines reports whether record may be several lines of a TSV file without quoting, as databases write it.
func (r *csvReader) mayHaveJoinedLines(record []string) bool {
	return r.header.delimiter == '\t' && r.options.Quoting == "" &&
		slices.ContainsFunc(record, hasTabAndLineEnd) && !r.header.isOfExport()
}

func hasTabAndLineEnd(text string) bool {
	return strings.Contains(text, "\n") && strings.Contains(text, "\t")
}

// quoteMaskingReader applies maskQuotes.
type quoteMaskingReader struct{ source io.Reader }

func (r quoteMaskingReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	maskQuotes(buffer[:count])
	return count, err
}

// maskQuotes edits text so that unmaskQuotes restores its quotation marks, and invalid UTF-8 stays invalid.
func maskQuotes(text []byte) []byte {
	for index, character := range text {
		switch character {
		case '"':
			text[index] = quoteMask[0]
		case quoteMask[0]:
			text[index] = invalidByte[0]
		}
	}
	return text
}

func (o *ImportOptions) unmaskQuotes(record []string) []string {
	if o.Quoting == QuotingNone {
		for index, text := range record {
			record[index] = strings.ReplaceAll(text, quoteMask, `"`)
		}
	}
	return record
}
