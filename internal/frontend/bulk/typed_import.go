package bulk

import (
	"encoding/hex"
	"fmt"
	"strings"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// typedMapper is the part of a recordMapper that applies the table's schema.
type typedMapper struct {
	// schema is nil for a table without one.
	schema         *schema.Schema
	schemaTemplate keyTemplate
	// These have indexes of the schema's columns: by name, by name or qualifier in lower case, and by qualifier.
	columnIndexes                   map[string]int
	foldedIndexes, qualifierIndexes map[string][]int
	coverage                        columnCoverage

	// isStoredForm is set for the names of a raw export, whose values are the stored bytes.
	isStoredForm bool
	// mayHaveOtherKeys is set if the input can be meant to have keys that the schema skips.
	mayHaveOtherKeys bool
	// schemaParts has, for each part of the template, nil or the part of the schema's key that it is.
	schemaParts []*schema.KeyPart
	// misplacedName is empty, or a column of --key that has the name of another part of the schema's key.
	misplacedName string
	// typedColumns has, for each field, nil or the column of its cell. isOther is set if it may be a misnamed column.
	typedColumns []*schema.Column
	isOther      []bool
	// fieldTypes has the type of each field's column, in the key too, or TypeNull.
	fieldTypes []schema.Type
	keyValues  []schema.Value
}

func (m *recordMapper) loadSchema(info client.TableInfo) (err error) {
	if m.schema, err = schema.Decode(info.Attributes[schema.Attribute]); m.schema == nil {
		return err
	}
	m.columnIndexes, m.foldedIndexes, m.qualifierIndexes = map[string]int{}, map[string][]int{}, map[string][]int{}
	m.keyValues, m.coverage.hasInput, m.mayHaveOtherKeys = make([]schema.Value, len(m.schema.Columns)), make([]bool, len(m.schema.Columns)), true
	for index, column := range m.schema.Columns {
		folded, qualifier := strings.ToLower(column.Name), string(column.Cell.Qualifier)
		m.columnIndexes[column.Name], m.foldedIndexes[folded] = index, append(m.foldedIndexes[folded], index)
		if column.KeyIndex < 0 {
			m.qualifierIndexes[qualifier] = append(m.qualifierIndexes[qualifier], index)
		}
		if qualifier = strings.ToLower(qualifier); column.KeyIndex < 0 && qualifier != folded {
			m.foldedIndexes[qualifier] = append(m.foldedIndexes[qualifier], index)
		}
	}
	if m.schemaTemplate, err = parseKeyTemplate(m.schema.Definition.Key); m.template == nil {
		m.template = m.schemaTemplate
	}
	return err
}

// findCellIndex returns the index of the schema's column that is stored in a cell, or -1.
func (m *recordMapper) findCellIndex(family, qualifier []byte) int {
	for _, index := range m.qualifierIndexes[string(qualifier)] {
		if string(m.schema.Columns[index].Cell.Family) == string(family) {
			return index
		}
	}
	return -1
}

// decodeBytea replaces the content of f if text has \x and hexadecimal digits, as PostgreSQL and the sql command write a bytea.
func (f *field) decodeBytea(text string, fieldType schema.Type) {
	if digits, hasPrefix := strings.CutPrefix(text, `\x`); hasPrefix && fieldType == schema.TypeBytea {
		if decoded, err := hex.DecodeString(digits); err == nil {
			f.text, f.isEscaped = string(decoded), true
		}
	}
}

// trimZeroFraction returns 12 for 12.0, as pandas and Spark write integers. It keeps 12.000 if that may be thousands.
func trimZeroFraction(value *field) string {
	whole, fraction, _ := strings.Cut(value.text, ".")
	if fraction == "" || strings.Trim(fraction, "0") != "" || (len(fraction) == 3 && !value.isNumber) {
		return value.text
	}
	return whole
}

// appendTypedValue appends the stored bytes of the field at index. It converts only a binary column, and an integer that the
// schema would not read. For a time that the schema would not read, it appends nothing, and adds it to lineTimes.
func (m *recordMapper) appendTypedValue(buffer []byte, index int, input *field) ([]byte, error) {
	const binaryBytes = 8
	column, text := m.typedColumns[index], input.text
	if column == nil || (column.IsBinary && input.isEscaped && len(text) == binaryBytes && m.hasFamilyPrefix(m.names[index])) {
		return append(buffer, text...), nil
	}
	if m.isStoredForm { // Only a binary column is typed there.
		return nil, fmt.Errorf("the binary column %q is %.64q, expected %d escaped bytes, as export writes them; give the column that name if it has text, or import an earlier release's export without the schema",
			column.Name, text, binaryBytes)
	}
	if column.Type == schema.TypeBigint {
		text = trimZeroFraction(input)
	}
	if !column.IsBinary && column.Type != schema.TypeTimestamp {
		return append(buffer, text...), nil
	}
	asText := schema.Column{Type: column.Type}
	switch value, fits := asText.DecodeCell([]byte(text)); {
	case fits && column.IsBinary:
		return column.AppendCell(buffer, value), nil
	case fits:
		return append(buffer, text...), nil
	case column.Type != schema.TypeTimestamp:
		return nil, fmt.Errorf("%s %.64q is not %s", column.Name, text, asText.DescribeCell())
	}
	parsed := &m.cellValues[index]
	if err := parsed.parseTime(strings.TrimSpace(text), time.Microsecond, m.timeParsers[parsed.parserIndex]); err != nil {
		return nil, fmt.Errorf("%s %.64q %w", column.Name, text, err)
	}
	m.lineTimes = append(m.lineTimes, lineTime{parsed, len(m.result.Cells), column})
	return buffer, nil
}

// checkSeparators refuses a key part that the schema would end earlier than its field.
func (m *recordMapper) checkSeparators() error {
	for index, part := range m.schemaParts {
		if part == nil || part.Width > 0 || part == &m.schema.KeyParts[len(m.schema.KeyParts)-1] {
			continue
		}
		if text := m.partValues[index].text; m.template[index].Width == 0 && strings.Index(text+part.Separator, part.Separator) < len(text) {
			return fmt.Errorf("%s %.64q has the separator %q of the schema's key", m.schema.Columns[part.Column].Name, text, part.Separator)
		}
	}
	return nil
}

// checkTypes refuses a row that a query could not read.
func (m *recordMapper) checkTypes(next client.Row) error {
	if m.schema == nil {
		return nil
	}
	if !m.schema.DecodeKey(next.Key, m.keyValues) {
		if m.schema.Definition.SkipsOtherKeys && m.mayHaveOtherKeys {
			return nil
		}
		return fmt.Errorf("key %.64q does not fit the schema's key %s", next.Key, m.schema.Definition.Key)
	}
	if m.misplacedName != "" && !m.options.AllowsOtherColumns {
		return contradictionError{fmt.Errorf("column %.64q has another position in --key than in the schema's key %s, so queries would read it as another column; reorder --key, or pass %s",
			m.misplacedName, m.schema.Definition.Key, otherColumnsFlag)}
	}
	for index := range next.Cells {
		cell := &next.Cells[index]
		if columnIndex := m.findCellIndex(cell.Family, cell.Qualifier); columnIndex >= 0 {
			column := &m.schema.Columns[columnIndex]
			if _, fits := column.DecodeCell(cell.Value); !fits {
				return column.NewCellError(next.Key, cell.Value)
			}
		}
	}
	return nil
}
