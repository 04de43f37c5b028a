package bulk

import (
	"fmt"
	"hash/maphash"
	"slices"
	"strings"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// maxSampledKeyCount bounds the keys that are remembered to detect a repeat.
const maxSampledKeyCount = 100_000

// field is one value of a record. An absent field writes no cell.
type field struct {
	text      string
	isPresent bool
}

// recordMapper converts records, which are named fields, to rows.
type recordMapper struct {
	families      []string
	defaultFamily string
	times         *timeParser
	reportWarning func(message string)
	// template is nil until the first call of setNames, unless the user gave one.
	template keyTemplate
	// keyLines maps the hashes of the first keys to their lines. It is nil unless
	// the key is the first column by default, where a repeat suggests a wrong key.
	keyLines map[uint64]int
	seed     maphash.Seed

	names      []string
	keyIndexes []int
	// columns has a nil Family for the key's fields and for unnamed ones.
	columns []client.Column

	result client.Row
	values []byte
}

func newRecordMapper(info client.TableInfo, options *ImportOptions) (mapper *recordMapper, err error) {
	mapper = &recordMapper{defaultFamily: options.Family, reportWarning: options.ReportWarning, seed: maphash.MakeSeed()}
	for _, family := range info.Families {
		mapper.families = append(mapper.families, family.Name)
	}
	if options.Family != "" {
		if err := mapper.checkFamily(options.Family); err != nil {
			return nil, err
		}
	}
	if options.KeyTemplate != "" {
		if mapper.template, err = parseKeyTemplate(options.KeyTemplate); err != nil {
			return nil, err
		}
	}
	mapper.times, err = newTimeParser(options.TimeZone, options.DateOrder)
	return mapper, err
}

func (m *recordMapper) checkFamily(family string) error {
	if !slices.Contains(m.families, family) {
		return fmt.Errorf("family %.64q is not among the table's families %s", family, formatNames(m.families))
	}
	return nil
}

// findDefaultKeyColumn returns the index of the name that declares a key, or -1.
func findDefaultKeyColumn(names []string) int {
	for _, name := range []string{"key", "row_key", "id"} {
		if index := findColumn(names, name); index >= 0 {
			return index
		}
	}
	return -1
}

// setNames declares the fields of the following records. names is not empty.
func (m *recordMapper) setNames(names []string) (err error) {
	if m.template == nil {
		index := findDefaultKeyColumn(names)
		if index < 0 {
			index, m.keyLines = 0, map[uint64]int{}
			m.reportWarning(fmt.Sprintf("the key is the first column, %.64q; --key chooses another", names[0]))
		}
		m.template = keyTemplate{{columns: []string{names[index]}}}
	}
	m.names = nil
	if m.keyIndexes, err = m.template.findColumns(names); err != nil {
		return err
	}
	m.columns = make([]client.Column, len(names))
	isUsed := map[string]bool{}
	for index, name := range names {
		if name == "" {
			continue
		}
		if !slices.Contains(m.keyIndexes, index) {
			if m.columns[index], err = m.resolveColumn(name); err != nil {
				return err
			}
		}
		fullName := string(m.columns[index].Family) + ":" + string(m.columns[index].Qualifier)
		if isUsed[name] || isUsed[fullName] {
			return fmt.Errorf("column %.64q occurs twice", name)
		}
		isUsed[name], isUsed[fullName] = true, m.columns[index].Family != nil
	}
	m.names = slices.Clone(names)
	return nil
}

func (m *recordMapper) resolveColumn(name string) (client.Column, error) {
	for _, family := range m.families {
		if qualifier, found := strings.CutPrefix(name, family+":"); found {
			return client.Column{Family: []byte(family), Qualifier: []byte(qualifier)}, nil
		}
	}
	family := m.defaultFamily
	if family == "" && len(m.families) == 1 && !strings.Contains(name, ":") {
		family = m.families[0]
	}
	if family == "" {
		return client.Column{}, fmt.Errorf("column %.64q names none of the table's families %s; pass --family, or name it FAMILY:QUALIFIER",
			name, formatNames(m.families))
	}
	return client.Column{Family: []byte(family), Qualifier: []byte(name)}, nil
}

// buildRow converts a record with one field per name. The row is valid until the
// next call.
func (m *recordMapper) buildRow(fields []field, line int) (_ client.Row, err error) {
	result := &m.result
	if result.Key, err = m.template.appendKey(result.Key[:0], fields, m.keyIndexes, m.times); err != nil {
		return client.Row{}, err
	}
	result.Cells, m.values = result.Cells[:0], m.values[:0]
	for index, value := range fields {
		if column := &m.columns[index]; value.isPresent && column.Family != nil {
			m.values = append(m.values, value.text...)
			result.Cells = append(result.Cells, client.Cell{
				Family: column.Family, Qualifier: column.Qualifier, Timestamp: row.ServerTimestamp, Value: m.values[len(m.values)-len(value.text):],
			})
		} else if value.isPresent && m.names[index] == "" {
			return client.Row{}, fmt.Errorf("column %d has the value %.64q but no name", index+1, value.text)
		}
	}
	return *result, m.checkKeyIsUnique(result.Key, line)
}

func (m *recordMapper) checkKeyIsUnique(key []byte, line int) error {
	if m.keyLines == nil {
		return nil
	}
	hash := maphash.Bytes(m.seed, key)
	if firstLine, found := m.keyLines[hash]; found {
		return fmt.Errorf("key %.64q repeats line %d; name the key's columns, as in --key '{meter_id:10}#{time:unix}', "+
			"or pass --key %q to let the last line win", key, firstLine, m.template[0].columns[0])
	}
	if len(m.keyLines) < maxSampledKeyCount {
		m.keyLines[hash] = line
	}
	return nil
}
