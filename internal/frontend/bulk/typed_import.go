package bulk

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// typedMapper is the part of a recordMapper that applies the table's schema.
type typedMapper struct {
	// schema is nil for a table without one.
	schema *schema.Schema
	// schemaTemplate is the schema's key, unless the user gave another. usesSchemaKey is set while it is the template.
	schemaTemplate keyTemplate
	usesSchemaKey  bool
	// cellColumns lists the columns outside the key by qualifier.
	cellColumns map[string][]*schema.Column
	// typedColumns has, for each field, nil or the column whose name it has.
	typedColumns []*schema.Column
	// fieldTypes has the type of each field's column, in the key too, or TypeNull.
	fieldTypes []schema.Type
	keyValues  []schema.Value
}

func (m *recordMapper) loadSchema(info client.TableInfo) (err error) {
	if m.schema, err = schema.Decode(info.Attributes[schema.Attribute]); m.schema == nil {
		return err
	}
	m.cellColumns, m.keyValues = map[string][]*schema.Column{}, make([]schema.Value, len(m.schema.Columns))
	for index := range m.schema.Columns {
		if column := &m.schema.Columns[index]; column.KeyIndex < 0 {
			m.cellColumns[string(column.Cell.Qualifier)] = append(m.cellColumns[string(column.Cell.Qualifier)], column)
		}
	}
	if m.template == nil {
		m.template, err = parseKeyTemplate(m.schema.Definition.Key)
		m.schemaTemplate = m.template
	}
	return err
}

// selectTemplate returns the template for records with names. One that lacks the parts of the schema's key may have the whole key.
func (m *recordMapper) selectTemplate(names []string) (_ keyTemplate, isSchemaKey bool) {
	if m.schemaTemplate == nil {
		return m.template, false
	}
	if _, err := m.schemaTemplate.joinColumns(names).findColumns(names); err != nil && findDefaultKeyColumn(names) >= 0 && !m.schemaTemplate.hasColumn(names[findDefaultKeyColumn(names)]) {
		return keyTemplate{{Columns: []string{names[findDefaultKeyColumn(names)]}}}, false
	}
	return m.schemaTemplate, true
}

// findTypedColumn returns the column outside the key that a field's name stands for, or nil.
func (m *recordMapper) findTypedColumn(name string) *schema.Column {
	if m.schema == nil {
		return nil
	}
	index := m.schema.FindColumn(name)
	if normalized := normalizeName(name); index < 0 {
		index = slices.IndexFunc(m.schema.Columns, func(column schema.Column) bool { return normalizeName(column.Name) == normalized })
	}
	if index < 0 || m.schema.Columns[index].KeyIndex >= 0 {
		return nil
	}
	return &m.schema.Columns[index]
}

// findCellColumn returns the column that is stored in a cell, or nil.
func (m *recordMapper) findCellColumn(family, qualifier []byte) *schema.Column {
	for _, column := range m.cellColumns[string(qualifier)] {
		if string(column.Cell.Family) == string(family) {
			return column
		}
	}
	return nil
}

func (m *recordMapper) findFieldType(index int, name string) schema.Type {
	if m.typedColumns[index] != nil {
		return m.typedColumns[index].Type
	}
	if partIndex := slices.Index(m.keyIndexes, index); m.usesSchemaKey && partIndex >= 0 && len(m.keyIndexes) == len(m.schema.KeyParts) && name != keyColumnName {
		return m.schema.Columns[m.schema.KeyParts[partIndex].Column].Type
	}
	return schema.TypeNull
}

// decodeBytea reads \x and hexadecimal digits, as PostgreSQL and the sql command write a bytea.
func decodeBytea(text string) (content string, isEncoded bool) {
	digits, hasPrefix := strings.CutPrefix(text, `\x`)
	if !hasPrefix {
		return "", false
	}
	decoded, err := hex.DecodeString(digits)
	return string(decoded), err == nil
}

// appendTypedValue appends the stored bytes of a field. It converts only a binary column, and a time or an integer that the schema would not read.
func (m *recordMapper) appendTypedValue(buffer []byte, column *schema.Column, text string) ([]byte, error) {
	if column != nil && column.Type == schema.TypeBigint {
		// Pandas writes 12.0 in a column with a missing value. 12.000 may be thousands.
		text = strings.TrimSuffix(text, ".0")
	}
	if column == nil || !column.IsBinary && column.Type != schema.TypeTimestamp {
		return append(buffer, text...), nil
	}
	asText := schema.Column{Type: column.Type}
	value, fits := asText.DecodeCell([]byte(text))
	switch {
	case fits && !column.IsBinary:
		return append(buffer, text...), nil
	case !fits && column.Type != schema.TypeTimestamp:
		return nil, fmt.Errorf("%s %.64q is not %s", column.Name, text, asText.DescribeCell())
	case !fits:
		part := keyPart{Columns: []string{column.Name}, TimeUnit: time.Microsecond}
		var parsed partValue
		err := part.parseValue(&parsed, strings.TrimSpace(text), m.times)
		if err == nil && parsed.time.IsRepeated() && m.ambiguousTime == "" {
			err = fmt.Errorf("occurs twice; %s", ambiguousTimeAdvice)
		}
		if err != nil {
			return nil, part.wrapError(text, err)
		}
		value = schema.NewTimestamp(parsed.getInstant(m.ambiguousTime == AmbiguousTimeLater).UnixMicro())
	}
	return column.AppendCell(buffer, value), nil
}

// checkSeparators refuses a key part that the schema would end earlier than its field.
func (m *recordMapper) checkSeparators() error {
	for index := 0; m.usesSchemaKey && index < len(m.schema.KeyParts)-1; index++ {
		part, text := &m.schema.KeyParts[index], m.partValues[index].text
		if part.Width == 0 && strings.Index(text+part.Separator, part.Separator) < len(text) {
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
		if m.schema.Definition.SkipsOtherKeys && !m.usesSchemaKey {
			return nil
		}
		return fmt.Errorf("key %.64q does not fit the schema's key %s", next.Key, m.schema.Definition.Key)
	}
	for index := range next.Cells {
		cell := &next.Cells[index]
		if column := m.findCellColumn(cell.Family, cell.Qualifier); column != nil {
			if _, fits := column.DecodeCell(cell.Value); !fits {
				return column.NewCellError(next.Key, cell.Value)
			}
		}
	}
	return nil
}
