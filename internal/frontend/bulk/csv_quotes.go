package bulk

import (
	"bytes"
	"encoding/csv"
	"errors"
	"io"
	"regexp"
	"strings"
)

// textFormulaPattern matches the start of a field such as ="0042", with which portals
// keep a spreadsheet from rounding a long number. Its first group skips quoted text.
var textFormulaPattern = regexp.MustCompile(`(?m)("[^"]*")|(^|[,;\t|])=("[^",;\t|]*")`)

// fieldParser adds to csv.Reader what needs the text of a record: it keeps spaces and carriage
// returns only inside quotes, and reads ="0042" as 0042.
type fieldParser struct {
	*csv.Reader
	// unparsed is the input from InputOffset on, as far as Reader has read it.
	unparsed bytes.Buffer
	// beginsWithMark is set if the last record begins with a byte-order mark outside quotes.
	beginsWithMark bool
}

func newFieldParser(source io.Reader, delimiter rune) *fieldParser {
	parser := &fieldParser{}
	parser.Reader = newCSVParser(io.TeeReader(source, &parser.unparsed), delimiter)
	return parser
}

// readFields returns the next record, which is valid until the next call, and its line.
func (p *fieldParser) readFields() (record []string, line int, err error) {
	startOffset := p.InputOffset()
	record, err = p.Read()
	text := p.unparsed.Next(int(p.InputOffset() - startOffset))
	p.beginsWithMark = len(record) > 0 && strings.HasPrefix(record[0], byteOrderMark) && bytes.HasPrefix(bytes.TrimLeft(text, "\r\n"), []byte(byteOrderMark))
	if parseErr, found := errors.AsType[*csv.ParseError](err); found && errors.Is(err, csv.ErrBareQuote) {
		quoted := textFormulaPattern.ReplaceAll(text, []byte("$1$2$3"))
		second := newCSVParser(bytes.NewReader(quoted), p.Comma)
		if record, err := second.Read(); err == nil {
			return trimUnquotedFields(record, quoted, second), parseErr.StartLine, nil
		}
	}
	if err != nil {
		return nil, 0, err
	}
	line, _ = p.FieldPos(0)
	return trimUnquotedFields(record, text, p.Reader), line, nil
}

// trimUnquotedFields edits the record that parser has just read from text.
func trimUnquotedFields(record []string, text []byte, parser *csv.Reader) []string {
	for bytes.HasPrefix(text, []byte("\n")) || bytes.HasPrefix(text, []byte("\r\n")) {
		text = text[1:]
	}
	textLine, _ := parser.FieldPos(0)
	for index, value := range record {
		trimmed := strings.TrimSpace(value)
		if len(trimmed) == len(value) && !strings.Contains(value, "\n") {
			continue
		}
		line, column := parser.FieldPos(index)
		for ; textLine < line; textLine++ {
			_, text, _ = bytes.Cut(text, []byte("\n"))
		}
		if text[column-1] != '"' {
			record[index] = trimmed
		} else {
			record[index] = restoreLineEnds(value, text)
		}
	}
	return record
}

// restoreLineEnds reverses csv.Reader's conversion of CRLF in value, a field that starts in the first line of text.
func restoreLineEnds(value string, text []byte) string {
	var restored strings.Builder
	for valueLine := range strings.Lines(value) {
		var textLine []byte
		textLine, text, _ = bytes.Cut(text, []byte("\n"))
		if bytes.HasSuffix(textLine, []byte("\r")) {
			valueLine = strings.Replace(valueLine, "\n", "\r\n", 1)
		}
		restored.WriteString(valueLine)
	}
	return restored.String()
}
