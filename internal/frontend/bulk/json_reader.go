package bulk

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/kobalt-grid/regiondb/client"
)

// jsonSource divides JSON Lines into chunks.
type jsonSource struct {
	input          *recordInput
	buffered       *bufio.Reader
	hasKeyTemplate bool
	lineCount      int
}

func newJSONSource(input *recordInput, hasKeyTemplate bool) *jsonSource {
	return &jsonSource{input: input, buffered: bufio.NewReaderSize(input, bufferBytes), hasKeyTemplate: hasKeyTemplate}
}

func (s *jsonSource) readChunk() (_ chunkOpener, sizeBytes int, err error) {
	text, precedingLineCount := make([]byte, 0, chunkBytes*9/8), s.lineCount
	for sizeBytes < chunkBytes && err == nil {
		var part []byte
		part, err = s.buffered.ReadSlice('\n')
		text = append(text, part...)
		switch {
		case errors.Is(err, bufio.ErrBufferFull):
			err = nil
		case err == nil || errors.Is(err, io.EOF):
			sizeBytes, s.lineCount, s.input.recordBytes = len(text), s.lineCount+1, 0
		default:
			err = fmt.Errorf("read the record after line %d: %w", s.lineCount, err)
		}
	}
	return func(mapper *recordMapper) rowReader {
		return &jsonReader{text: text[:sizeBytes], mapper: mapper, lineNumber: precedingLineCount, parser: jsonParser{hasKeyTemplate: s.hasKeyTemplate}}
	}, sizeBytes, err
}

// jsonReader reads one object per line of a chunk.
type jsonReader struct {
	text       []byte
	lineNumber int
	parser     jsonParser
	mapper     *recordMapper
}

func (r *jsonReader) readRow() (client.Row, int, error) {
	var line []byte
	for ; len(line) == 0; line = bytes.TrimSpace(line) {
		if len(r.text) == 0 {
			return client.Row{}, r.lineNumber, io.EOF
		}
		line, r.text, _ = bytes.Cut(r.text, []byte("\n"))
		r.lineNumber++
	}
	result, err := r.convertLine(&jsonLine{text: line})
	if err != nil {
		err = &lineError{r.lineNumber, err}
	}
	return result, r.lineNumber, err
}

func (r *jsonReader) convertLine(line *jsonLine) (client.Row, error) {
	if err := r.parser.parseLine(line); err != nil {
		return client.Row{}, err
	}
	if line.names == nil {
		for index := range line.row.Cells {
			if err := r.mapper.completeCell(&line.row.Cells[index]); err != nil {
				return client.Row{}, err
			}
		}
		return line.row, nil
	}
	if len(line.fields) > 1 && !slices.ContainsFunc(line.fields, func(value field) bool { return !strings.HasPrefix(value.text, `{"`) }) {
		return client.Row{}, errors.New("every member is an object, as in a table by columns; write one object per row, as pandas does with orient='records'")
	}
	if !slices.Equal(line.names, r.mapper.names) {
		r.mapper.mayOmitColumns = true
		if err := r.mapper.setNames(line.names); err != nil {
			return client.Row{}, err
		}
	}
	for index := range line.fields {
		line.fields[index].decodeBytea(line.fields[index].text, r.mapper.fieldTypes[index])
	}
	return r.mapper.buildUnorderedRow(line.fields, r.lineNumber)
}
