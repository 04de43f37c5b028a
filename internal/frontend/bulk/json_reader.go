package bulk

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	jsonParserCount = 8
	jsonChunkBytes  = 1 << 20
)

// jsonReader reads one object per line. It parses a chunk of lines in parallel,
// and returns them in order.
type jsonReader struct {
	input    *recordInput
	buffered *bufio.Reader
	mapper   *recordMapper
	parsers  [jsonParserCount]jsonParser

	lineCount int
	readErr   error
	lines     []jsonLine
	nextIndex int
}

func newJSONReader(input *recordInput, mapper *recordMapper) *jsonReader {
	reader := &jsonReader{input: input, buffered: bufio.NewReaderSize(input, bufferBytes), mapper: mapper}
	for index := range reader.parsers {
		reader.parsers[index].hasKeyTemplate = mapper.template != nil || mapper.timestampTemplate != nil
	}
	return reader
}

func (r *jsonReader) readRow() (client.Row, int, error) {
	if r.nextIndex == len(r.lines) {
		r.parseChunk()
	}
	if len(r.lines) == 0 {
		if !errors.Is(r.readErr, io.EOF) {
			return client.Row{}, r.lineCount, fmt.Errorf("read the record after line %d: %w", r.lineCount, r.readErr)
		}
		return client.Row{}, r.lineCount, io.EOF
	}
	line := &r.lines[r.nextIndex]
	r.nextIndex++
	result, err := r.convertLine(line)
	if err != nil {
		return result, line.number, &lineError{line.number, err}
	}
	return result, line.number, nil
}

// parseChunk replaces lines with the next non-blank ones.
func (r *jsonReader) parseChunk() {
	clear(r.lines)
	r.lines, r.nextIndex = r.lines[:0], 0
	for byteCount := 0; byteCount < jsonChunkBytes && r.readErr == nil; {
		var text []byte
		text, r.readErr = r.buffered.ReadBytes('\n')
		if r.readErr != nil && !errors.Is(r.readErr, io.EOF) {
			break
		}
		r.lineCount, r.input.recordBytes = r.lineCount+1, 0
		if trimmed := bytes.TrimSpace(text); len(trimmed) > 0 {
			r.lines, byteCount = append(r.lines, jsonLine{number: r.lineCount, text: trimmed}), byteCount+len(text)
		}
	}
	var group sync.WaitGroup
	for index := range r.parsers {
		lines := r.lines[len(r.lines)*index/jsonParserCount : len(r.lines)*(index+1)/jsonParserCount]
		group.Go(func() {
			for lineIndex := range lines {
				lines[lineIndex].err = r.parsers[index].parseLine(&lines[lineIndex])
			}
		})
	}
	group.Wait()
}

func (r *jsonReader) convertLine(line *jsonLine) (client.Row, error) {
	if line.err != nil {
		return client.Row{}, line.err
	}
	if line.names == nil {
		for index := range line.row.Cells {
			cell := &line.row.Cells[index]
			if err := r.mapper.checkFamily(string(cell.Family)); err != nil {
				return client.Row{}, err
			}
			if cell.Timestamp == row.ServerTimestamp {
				cell.Timestamp = r.mapper.timestamp
			}
		}
		return line.row, nil
	}
	if !slices.Equal(line.names, r.mapper.names) {
		if err := r.mapper.setNames(line.names); err != nil {
			return client.Row{}, err
		}
	}
	return r.mapper.buildRow(line.fields, line.number)
}
