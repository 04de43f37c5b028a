package bulk

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// keySource is the origin of a file's key template. The first record that has a key decides it.
type keySource int

const (
	keyUndecided keySource = iota
	keyFromFlag
	// keyFromSchema has one column for each part of the schema's key.
	keyFromSchema
	// keyFromColumn has one column with the whole key.
	keyFromColumn
)

const otherColumnsFlag = "--allow-other-columns"

// columnCoverage compares the columns of a file's records so far with those of the schema.
type columnCoverage struct {
	// hasInput is indexed like the schema's columns. Mappers share it, so a change copies it.
	hasInput   []bool
	inputCount int
	// otherName is the first column that has a value, and names neither a column of the schema nor a family.
	otherName string
}

func (c *columnCoverage) addInput(columnIndex int) {
	if !c.hasInput[columnIndex] {
		c.hasInput = slices.Clone(c.hasInput)
		c.hasInput[columnIndex], c.inputCount = true, c.inputCount+1
	}
}

// checkCoverage refuses a file in which a column of the schema may have another name.
func (m *recordMapper) checkCoverage() error {
	missingIndex := slices.Index(m.coverage.hasInput, false)
	if m.coverage.otherName == "" || missingIndex < 0 || m.options.AllowsOtherColumns {
		return nil
	}
	detail := ""
	if m.options.Family != "" {
		detail = fmt.Sprintf(" in --family %q", m.options.Family)
	}
	return fmt.Errorf("the schema has no column %.64q%s, and the input has no column for the schema's %q; rename the column, or pass %s to store it as a cell that queries omit",
		m.coverage.otherName, detail, m.schema.Columns[missingIndex].Name, otherColumnsFlag)
}

// findDefaultKeyName returns the first of candidates that matches one of names, or "".
func findDefaultKeyName(names []string, candidates ...string) string {
	for _, candidate := range candidates {
		if findColumn(names, candidate) >= 0 {
			return candidate
		}
	}
	return ""
}

// hasStoredNames reports whether recordNames are key and FAMILY:QUALIFIER names, as in a raw export.
func (m *recordMapper) hasStoredNames(recordNames []string) bool {
	return len(recordNames) > 1 && recordNames[0] == keyColumnName && !slices.ContainsFunc(recordNames[1:], func(name string) bool { return !m.hasFamilyPrefix(name) })
}

func (m *recordMapper) hasFamilyPrefix(name string) bool {
	family, err := findFamilyPrefix(name, m.families)
	return family != "" || err != nil
}

// selectTemplate returns the key's template for records with recordNames, which names extend by the partition columns.
func (m *recordMapper) selectTemplate(recordNames, names []string) (keyTemplate, keySource, error) {
	switch {
	case m.keySource == keyFromFlag || m.keySource == keyFromColumn:
		return m.template.joinColumns(names), m.keySource, nil
	case m.schema == nil:
		name := findDefaultKeyName(names, keyColumnName, "row_key", "id")
		if name == "" {
			return nil, 0, fmt.Errorf("no column of %s is named key, row_key or id; pass --key with the key's columns, and --columns if the input has no header", formatNames(names))
		}
		return keyTemplate{{Columns: []string{name}}}, keyFromColumn, nil
	case m.keySource == keyUndecided && m.hasStoredNames(recordNames):
		if !slices.ContainsFunc(recordNames, func(name string) bool { return m.schema.FindColumn(name) < 0 }) && !m.schemaTemplate.isColumn(keyColumnName) {
			return nil, 0, fmt.Errorf("column %q may be the whole key or the schema's column of that name; pass --key '{key}' or --key '%s'", keyColumnName, m.schema.Definition.Key)
		}
		return keyTemplate{{Columns: []string{keyColumnName}}}, keyFromColumn, nil
	}
	template, foundCount := slices.Clone(m.schemaTemplate), 0
	partNames := make([]string, len(m.schema.KeyParts))
	for _, name := range names {
		if index, _ := m.findSchemaColumn(name); index >= 0 && m.schema.Columns[index].KeyIndex >= 0 { // mapField reports the error, and a second name.
			partIndex := m.schema.Columns[index].KeyIndex
			partNames[partIndex], template[partIndex].Columns, foundCount = name, []string{name}, foundCount+1
		}
	}
	missingIndex := slices.Index(partNames, "")
	if missingIndex < 0 {
		return template, keyFromSchema, nil
	}
	if name := findDefaultKeyName(names, keyColumnName, "row_key"); name != "" && foundCount == 0 && m.keySource == keyUndecided {
		if index, err := m.findSchemaColumn(names[findColumn(names, name)]); index < 0 && err == nil && m.schema.FindColumn(name) < 0 {
			return keyTemplate{{Columns: []string{name}}}, keyFromColumn, nil
		}
	}
	return nil, 0, fmt.Errorf("key column %q of the schema's key %s is not among %s; pass --key with the input's names",
		m.schema.Columns[m.schema.KeyParts[missingIndex].Column].Name, m.schema.Definition.Key, formatNames(names))
}

// findSchemaColumn returns the index of the schema's column that an input's name stands for, or -1. The first rule
// that matches decides: the column's name, FAMILY:QUALIFIER, the qualifier, or the name or qualifier in another case.
// With --family, only FAMILY:QUALIFIER matches a cell of another family.
func (m *recordMapper) findSchemaColumn(name string) (int, error) {
	if m.schema == nil {
		return -1, nil
	}
	family, err := findFamilyPrefix(name, m.families)
	isCandidate := func(column *schema.Column) bool {
		return column.KeyIndex >= 0 || m.options.Family == "" || string(column.Cell.Family) == m.options.Family
	}
	if index, isDeclared := m.columnIndexes[name]; isDeclared && isCandidate(&m.schema.Columns[index]) {
		return index, nil
	} else if err != nil {
		return -1, err
	} else if family != "" {
		return m.findCellIndex([]byte(family), []byte(name[len(family)+1:])), nil
	}
	for _, indexes := range [][]int{m.qualifierIndexes[name], m.foldedIndexes[strings.ToLower(name)]} {
		found := -1
		for _, index := range indexes {
			if !isCandidate(&m.schema.Columns[index]) {
				continue
			} else if found >= 0 {
				return -1, fmt.Errorf("column %.64q may be the schema's %q or %q; give it the exact name", name, m.schema.Columns[found].Name, m.schema.Columns[index].Name)
			}
			found = index
		}
		if found >= 0 {
			return found, nil
		}
	}
	return -1, nil
}

// checkKeyColumns returns an error unless a record with recordNames has the columns of the key and the timestamp.
func (m *recordMapper) checkKeyColumns(recordNames []string) error {
	names := m.addPartitionColumns(recordNames)
	template, _, err := m.selectTemplate(recordNames, names)
	if err != nil {
		return err
	}
	if _, err := template.findColumns(names); err != nil {
		return fmt.Errorf("key %w", err)
	}
	if _, err := m.timestampTemplate.joinColumns(names).findColumns(names); err != nil {
		return fmt.Errorf("timestamp %w", err)
	}
	return nil
}

// setNames declares the fields of the following records. recordNames is not empty.
func (m *recordMapper) setNames(recordNames []string) (err error) {
	m.names = nil
	if err := m.checkKeyColumns(recordNames); err != nil {
		return err
	}
	names := m.addPartitionColumns(recordNames)
	m.template, m.keySource, _ = m.selectTemplate(recordNames, names) // checkKeyColumns has returned these errors.
	m.timestampTemplate = m.timestampTemplate.joinColumns(names)
	m.keyIndexes, _ = m.template.findColumns(names)
	m.timestampIndexes, _ = m.timestampTemplate.findColumns(names)
	m.isStoredForm = m.keySource != keyFromSchema && m.template.isColumn(keyColumnName) && m.hasStoredNames(recordNames)
	m.columns, m.cellOrder, m.isOther = make([]client.Column, len(names)), make([]int, len(names)), make([]bool, len(names))
	m.typedColumns, m.fieldTypes = make([]*schema.Column, len(names)), make([]schema.Type, len(names))
	m.mapKeyParts(names)
	// targets has the name of the field that each name, cell or key part has been given to.
	targets := map[[2]string]string{}
	for index, name := range names {
		if m.cellOrder[index] = index; name == "" {
			continue
		}
		target, err := m.mapField(index, name)
		if err != nil {
			return err
		}
		for _, target := range [][2]string{{"name", name}, target} {
			if earlier, isTaken := targets[target]; isTaken && earlier == name {
				return fmt.Errorf("column %.64q occurs twice", name)
			} else if isTaken {
				return fmt.Errorf("column %.64q occurs twice, also as %.64q", name, earlier)
			}
			targets[target] = name
		}
	}
	if err := m.assignTimeParsers(names); err != nil {
		return err
	}
	slices.SortStableFunc(m.cellOrder, func(a, b int) int { return m.columns[a].Compare(m.columns[b]) })
	m.names = slices.Clone(recordNames)
	return nil
}

// mapKeyParts finds the parts of the schema's key that those of the template stand for: by name, or else by position if both have the same form.
func (m *recordMapper) mapKeyParts(names []string) {
	if m.schema == nil {
		return
	}
	hasSchemaForm := slices.EqualFunc(m.template, m.schemaTemplate, func(a, b keyPart) bool {
		return a.Literal == b.Literal && a.Width == b.Width && a.TimeUnit == b.TimeUnit
	})
	m.schemaParts, m.mayHaveOtherKeys = make([]*schema.KeyPart, len(m.template)), m.isStoredForm || (m.keySource == keyFromFlag && !hasSchemaForm)
	if m.misplacedName = ""; m.keySource == keyFromColumn || m.isStoredForm {
		return
	}
	fieldIndexes, previousKeyIndex := m.keyIndexes, -1
	hasSchemaLiterals := slices.EqualFunc(m.template, m.schemaTemplate, func(a, b keyPart) bool { return a.Literal == b.Literal })
	for partIndex, part := range m.template {
		if len(part.Columns) == 1 {
			name := names[fieldIndexes[0]]
			if keyIndex := max(m.findKeyIndex(name), m.findKeyIndex(part.Columns[0])); keyIndex >= 0 {
				if keyIndex < previousKeyIndex || ((hasSchemaLiterals || partIndex == 0 && part.Literal == "") && keyIndex != partIndex) {
					m.misplacedName = name
				}
				previousKeyIndex = keyIndex
			}
			if keyIndex := m.findKeyIndex(name); keyIndex >= 0 {
				m.schemaParts[partIndex] = &m.schema.KeyParts[keyIndex]
			} else if hasSchemaForm {
				m.schemaParts[partIndex] = &m.schema.KeyParts[partIndex]
			}
			if schemaPart := m.schemaParts[partIndex]; schemaPart != nil {
				m.fieldTypes[fieldIndexes[0]] = m.schema.Columns[schemaPart.Column].Type
			}
		}
		fieldIndexes = fieldIndexes[len(part.Columns):]
	}
	for _, part := range m.schema.KeyParts {
		m.coverage.addInput(part.Column)
	}
}

// findKeyIndex returns the index of the part of the schema's key that has name, or a negative number.
func (m *recordMapper) findKeyIndex(name string) int {
	if index, _ := m.findSchemaColumn(name); index >= 0 { // mapField reports the error.
		return m.schema.Columns[index].KeyIndex
	}
	return -1
}

// mapField decides where the field at index is stored, and returns an identifier of that target. A field
// of the key or the timestamp is also a cell if the schema declares it as one.
func (m *recordMapper) mapField(index int, name string) (target [2]string, err error) {
	isInKey := slices.Contains(m.keyIndexes, index)
	isConsumed, columnIndex := isInKey || slices.Contains(m.timestampIndexes, index), -1
	if !m.isStoredForm {
		if columnIndex, err = m.findSchemaColumn(name); err != nil {
			return target, err
		}
	}
	switch {
	case columnIndex >= 0 && m.schema.Columns[columnIndex].KeyIndex < 0:
		m.columns[index] = client.Column(m.schema.Columns[columnIndex].Cell)
	case columnIndex >= 0 && m.keySource == keyFromSchema:
		return [2]string{"key part", m.schema.Columns[columnIndex].Name}, nil
	case columnIndex >= 0 && !isInKey && !m.options.AllowsOtherColumns:
		return target, fmt.Errorf("column %.64q is a part of the schema's key %s, but the key is built without it; add it to --key, or pass %s", name, m.schema.Definition.Key, otherColumnsFlag)
	case isConsumed:
		return [2]string{"field", name}, nil
	default:
		if m.columns[index], err = m.resolveColumn(name); err != nil {
			return target, err
		}
	}
	cell := m.columns[index]
	if columnIndex = m.findCellIndex(cell.Family, cell.Qualifier); columnIndex < 0 {
		m.isOther[index] = m.schema != nil && !m.hasFamilyPrefix(name)
	} else if column := &m.schema.Columns[columnIndex]; !m.isStoredForm || column.IsBinary {
		m.typedColumns[index], m.fieldTypes[index] = column, column.Type
		m.coverage.addInput(columnIndex)
	}
	return [2]string{"cell in " + string(cell.Family), string(cell.Qualifier)}, nil
}

// addPartitionColumns sets partitionFields, and returns names with theirs. A record's own
// column takes precedence, and then the innermost directory.
func (m *recordMapper) addPartitionColumns(recordNames []string) (names []string) {
	names, m.partitionFields = slices.Clip(recordNames), nil
	for _, column := range slices.Backward(m.options.partitionColumns) {
		isStored := column.isStored || (m.isMissingSchemaCell(column.name, names) && !m.hasStoredNames(recordNames))
		isUsed := isStored && !slices.ContainsFunc(names, func(name string) bool { return strings.EqualFold(name, column.name) })
		if m.template.hasColumn(column.name) || m.timestampTemplate.hasColumn(column.name) {
			isUsed = findColumn(names, column.name) < 0
		}
		if isUsed {
			names, m.partitionFields = append(names, column.name), append(m.partitionFields, column.value)
		}
	}
	return names
}

// isMissingSchemaCell reports whether name stands for a column of the schema outside the key, and none of names does.
func (m *recordMapper) isMissingSchemaCell(name string, names []string) bool {
	columnIndex, _ := m.findSchemaColumn(name)
	return columnIndex >= 0 && m.schema.Columns[columnIndex].KeyIndex < 0 && !slices.ContainsFunc(names, func(other string) bool {
		otherIndex, _ := m.findSchemaColumn(other) // mapField reports the error.
		return otherIndex == columnIndex
	})
}

// findFamilyPrefix returns the FAMILY of the name FAMILY:QUALIFIER, or "" if it is not among families.
func findFamilyPrefix(name string, families []string) (found string, _ error) {
	for _, family := range families {
		if !strings.HasPrefix(name, family+":") {
			continue
		}
		if found != "" {
			return "", fmt.Errorf("column %.64q may be in family %q or %q; only the JSON Lines and Parquet of export distinguish them", name, found, family)
		}
		found = family
	}
	return found, nil
}

func (m *recordMapper) resolveColumn(name string) (client.Column, error) {
	if family, err := findFamilyPrefix(name, m.families); err != nil {
		return client.Column{}, err
	} else if family != "" {
		return client.Column{Family: []byte(family), Qualifier: []byte(name[len(family)+1:])}, nil
	}
	family := m.options.Family
	if family == "" && len(m.families) == 1 && !strings.Contains(name, ":") {
		family = m.families[0]
	}
	if family == "" {
		return client.Column{}, fmt.Errorf("column %.64q names none of the table's families %s; pass --family, or name it FAMILY:QUALIFIER",
			name, formatNames(m.families))
	}
	return client.Column{Family: []byte(family), Qualifier: []byte(name)}, nil
}
