package bulk

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// jsonRow is a line of `export` and of `scan --json`.
type jsonRow struct {
	Key   []byte     `json:"key"`
	Cells []jsonCell `json:"cells"`
}

type jsonCell struct {
	Family    string `json:"family"`
	Qualifier []byte `json:"qualifier"`
	Timestamp *int64 `json:"timestamp"`
	Value     []byte `json:"value"`
}

// jsonLine is a line and, once parsed, its record or its row.
type jsonLine struct {
	text []byte

	names  []string
	fields []field
	row    client.Row
}

// jsonParser is the reusable state of one goroutine that parses lines. An object
// with an array named "cells" is a jsonRow unless hasKeyTemplate is set. Any
// other object is a record.
type jsonParser struct {
	hasKeyTemplate bool
	decoder        jsontext.Decoder
	cells          []jsonCell
	memberCount    int
}

func (p *jsonParser) parseLine(line *jsonLine) error {
	text := line.text
	if text[0] != '{' || text[len(text)-1] != '}' {
		return fmt.Errorf("%.64q is not a JSON object; expected one whole object per line", text)
	}
	// The usual member order identifies a jsonRow without parsing the line twice.
	afterKey := bytes.TrimPrefix(text, []byte(`{"key":"`))
	_, afterKey, _ = bytes.Cut(afterKey, []byte(`"`))
	hasCells := bytes.HasPrefix(afterKey, []byte(`,"cells":[`))
	if !hasCells || p.hasKeyTemplate {
		var err error
		hasCells, err = p.parseRecord(line)
		if err != nil || !hasCells || p.hasKeyTemplate {
			return err
		}
	}
	return p.parseRow(line)
}

// parseRecord sets the line's names and fields. A null is absent, and any other
// value that is not a string is its JSON text.
func (p *jsonParser) parseRecord(line *jsonLine) (hasCells bool, _ error) {
	line.names, line.fields = make([]string, 0, p.memberCount), make([]field, 0, p.memberCount)
	p.decoder.Reset(bytes.NewBuffer(line.text))
	_, err := p.decoder.ReadToken()
	for err == nil && p.decoder.PeekKind() != '}' {
		var token jsontext.Token
		token, err = p.decoder.ReadToken()
		if err != nil {
			break
		}
		name, kind := token.String(), p.decoder.PeekKind()
		var value jsontext.Value
		value, err = p.decoder.ReadValue()
		if err == nil && kind == '"' {
			value, err = jsontext.AppendUnquote(nil, value)
		}
		if kind == 'n' {
			value = nil
		}
		hasCells = hasCells || (name == "cells" && kind == '[')
		line.names, line.fields = append(line.names, name), append(line.fields, field{text: string(value), isPresent: kind != 'n', isNumber: kind == '0'})
	}
	if err == nil {
		_, err = p.decoder.ReadToken()
	}
	switch p.memberCount = len(line.names); {
	case err == nil && p.decoder.InputOffset() != int64(len(line.text)):
		err = errors.New("text follows the object; expected one object per line")
	case err == nil && p.memberCount == 0:
		err = errors.New("the object has no members")
	}
	return hasCells, err
}

func (p *jsonParser) parseRow(line *jsonLine) error {
	encoded := jsonRow{Cells: p.cells[:0]}
	if err := json.Unmarshal(line.text, &encoded, json.RejectUnknownMembers(true)); err != nil {
		return fmt.Errorf("expected {key, cells} with base64 data, as export writes: %w", err)
	}
	p.cells, line.names = encoded.Cells, nil
	line.row = client.Row{Key: encoded.Key, Cells: make([]client.Cell, len(encoded.Cells))}
	for index, cell := range encoded.Cells {
		timestamp := row.ServerTimestamp
		if cell.Timestamp != nil {
			timestamp = *cell.Timestamp
			if timestamp < 0 {
				return fmt.Errorf("timestamp %d is negative", timestamp)
			}
		}
		line.row.Cells[index] = client.Cell{Family: []byte(cell.Family), Qualifier: cell.Qualifier, Timestamp: timestamp, Value: cell.Value}
	}
	return nil
}
