package bulk

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/row"
)

// jsonRow is a line of `export` and of `scan --json`.
type jsonRow struct {
	Key   []byte `json:"key"`
	Cells []struct {
		Family    string `json:"family"`
		Qualifier []byte `json:"qualifier"`
		Timestamp *int64 `json:"timestamp"`
		Value     []byte `json:"value"`
	} `json:"cells"`
}

// jsonReader reads one object per line. An object with an array named
// "cells" is a jsonRow unless a key template is given. Any other is a record.
type jsonReader struct {
	input          *recordInput
	lines          *bufio.Scanner
	mapper         *recordMapper
	hasKeyTemplate bool

	line    int
	decoder jsontext.Decoder
	encoded jsonRow
	cells   []client.Cell
	names   []string
	fields  []field
}

func newJSONReader(input *recordInput, mapper *recordMapper) *jsonReader {
	lines := bufio.NewScanner(input)
	lines.Buffer(make([]byte, bufferBytes), 2*maxRecordBytes)
	return &jsonReader{input: input, lines: lines, mapper: mapper, hasKeyTemplate: mapper.template != nil}
}

func (r *jsonReader) readRow() (client.Row, int, error) {
	for r.lines.Scan() && r.lines.Err() == nil {
		r.line, r.input.recordBytes = r.line+1, 0
		text := bytes.TrimSpace(r.lines.Bytes())
		if len(text) == 0 {
			continue
		}
		result, err := r.parseLine(text)
		if err != nil {
			return client.Row{}, r.line, &lineError{r.line, err}
		}
		return result, r.line, nil
	}
	if err := r.lines.Err(); err != nil {
		return client.Row{}, r.line, fmt.Errorf("read the record after line %d: %w", r.line, err)
	}
	return client.Row{}, r.line, io.EOF
}

func (r *jsonReader) parseLine(text []byte) (client.Row, error) {
	if text[0] != '{' || text[len(text)-1] != '}' {
		return client.Row{}, fmt.Errorf("%.64q is not a JSON object; expected one whole object per line", text)
	}
	// The usual member order identifies a jsonRow without parsing the line twice.
	if !r.hasKeyTemplate && bytes.HasPrefix(text, []byte(`{"key":"`)) && bytes.Contains(text, []byte(`","cells":[{"family":`)) {
		return r.parseEncodedRow(text)
	}
	hasCells, err := r.parseRecord(text)
	switch {
	case err != nil:
		return client.Row{}, err
	case hasCells && !r.hasKeyTemplate:
		return r.parseEncodedRow(text)
	case len(r.names) == 0:
		return client.Row{}, errors.New("the object has no members")
	case !slices.Equal(r.names, r.mapper.names):
		if err := r.mapper.setNames(r.names); err != nil {
			return client.Row{}, err
		}
	}
	return r.mapper.buildRow(r.fields, r.line)
}

// parseRecord sets names and fields. A null is absent, and any other value that
// is not a string is its JSON text.
func (r *jsonReader) parseRecord(text []byte) (hasCells bool, _ error) {
	r.names, r.fields = r.names[:0], r.fields[:0]
	r.decoder.Reset(bytes.NewBuffer(text))
	_, err := r.decoder.ReadToken()
	for err == nil && r.decoder.PeekKind() != '}' {
		var token jsontext.Token
		if token, err = r.decoder.ReadToken(); err != nil {
			break
		}
		name, kind := token.String(), r.decoder.PeekKind()
		var value jsontext.Value
		if value, err = r.decoder.ReadValue(); err == nil && kind == '"' {
			value, err = jsontext.AppendUnquote(nil, value)
		}
		if kind == 'n' {
			value = nil
		}
		hasCells = hasCells || (name == "cells" && kind == '[')
		r.names, r.fields = append(r.names, name), append(r.fields, field{string(value), kind != 'n'})
	}
	if err == nil {
		_, err = r.decoder.ReadToken()
	}
	if err == nil && r.decoder.InputOffset() != int64(len(text)) {
		err = errors.New("text follows the object; expected one object per line")
	}
	return hasCells, err
}

func (r *jsonReader) parseEncodedRow(text []byte) (client.Row, error) {
	r.encoded = jsonRow{Cells: r.encoded.Cells[:0]}
	if err := json.Unmarshal(text, &r.encoded, json.RejectUnknownMembers(true)); err != nil {
		return client.Row{}, fmt.Errorf("expected {key, cells} with base64 data, as export writes: %w", err)
	}
	r.cells = r.cells[:0]
	for _, cell := range r.encoded.Cells {
		if err := r.mapper.checkFamily(cell.Family); err != nil {
			return client.Row{}, err
		}
		if cell.Timestamp != nil && *cell.Timestamp < 0 {
			return client.Row{}, fmt.Errorf("timestamp %d is negative", *cell.Timestamp)
		}
		timestamp := row.ServerTimestamp
		r.cells = append(r.cells, client.Cell{
			Family: []byte(cell.Family), Qualifier: cell.Qualifier, Timestamp: *cmp.Or(cell.Timestamp, &timestamp), Value: cell.Value,
		})
	}
	return client.Row{Key: r.encoded.Key, Cells: r.cells}, nil
}
