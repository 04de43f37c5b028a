package bulk

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/bulk/timeparse"
	"github.com/kobalt-grid/regiondb/internal/protocol/keytemplate"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// field is one value of a record. An absent field writes no cell.
type field struct {
	text      string
	isPresent bool
	// isEscaped is set if a CSV field gave the bytes of text as an export does.
	isEscaped bool
}

// recordMapper converts records, which are named fields, to rows.
type recordMapper struct {
	typedMapper
	families, aggregateFamilies []string
	defaultFamily               string
	times                       *timeparse.Parser
	reportWarning               func(message string)
	// template is nil until the first call of setNames, unless the user gave one.
	template keyTemplate
	// timestampTemplate is nil, or has the one part that replaces timestamp.
	timestampTemplate keyTemplate
	timestamp         int64
	nullTexts         []string
	hasWarnedOfNull   bool
	ambiguousTime     string
	onTotals          string
	isIntervalEnd     bool
	partitionColumns  []partitionColumn

	// names are those of a record. The fields of partitionFields follow a record's own in all indexes.
	names                        []string
	partitionFields              []field
	keyIndexes, timestampIndexes []int
	// columns has a nil Family for the fields of the key and the timestamp, and for unnamed ones.
	columns []client.Column
	// cellOrder has the indexes of columns in the order of a row, which saves sorting each row.
	cellOrder []int

	// partValues has the values of template, and then that of timestampTemplate.
	partValues []partValue
	fields     []field
	result     client.Row
	values     []byte
	// transition describes the line of the last buildRow.
	transition transitionLine
}

func newRecordMapper(info client.TableInfo, options *ImportOptions) (mapper *recordMapper, err error) {
	mapper = &recordMapper{
		defaultFamily: options.Family, reportWarning: options.ReportWarning, nullTexts: options.NullTexts, onTotals: options.OnTotals,
		ambiguousTime: options.AmbiguousTime, isIntervalEnd: options.IsIntervalEnd, partitionColumns: options.partitionColumns,
	}
	for _, family := range info.Families {
		mapper.families = append(mapper.families, family.Name)
		if family.Aggregator != client.AggregatorNone {
			mapper.aggregateFamilies = append(mapper.aggregateFamilies, family.Name)
		}
	}
	if options.Family != "" {
		if err := mapper.checkFamily(options.Family); err != nil {
			return nil, err
		}
	}
	if options.KeyTemplate != "" {
		mapper.template, err = parseKeyTemplate(options.KeyTemplate)
		if err != nil {
			return nil, err
		}
	}
	if err := mapper.loadSchema(info); err != nil {
		return nil, err
	}
	if options.TimestampColumn != "" {
		mapper.timestampTemplate = keyTemplate{{Columns: keytemplate.ParseColumns(options.TimestampColumn), TimeUnit: time.Microsecond}}
	}
	mapper.timestamp, err = parseTimestampOption(options)
	if err != nil {
		return nil, err
	}
	mapper.times, err = newTimeParser(options, options.TimeFormat, options.IsIntervalEnd)
	return mapper, err
}

// cloneMapper returns a mapper with the same names, for another goroutine.
func (m *recordMapper) cloneMapper(reportWarning func(string)) *recordMapper {
	cloned := *m
	cloned.times, cloned.reportWarning, cloned.partValues = m.times.Clone(), reportWarning, make([]partValue, len(m.partValues))
	cloned.fields, cloned.result, cloned.values, cloned.transition = nil, client.Row{}, nil, transitionLine{}
	cloned.keyValues = slices.Clone(m.keyValues)
	return &cloned
}

func newTimeParser(options *ImportOptions, format string, isIntervalEnd bool) (*timeparse.Parser, error) {
	return timeparse.NewParser(timeparse.Options{
		Format: format, TimeZone: options.TimeZone, ShouldForceTimeZone: options.ShouldForceTimeZone, DateOrder: options.DateOrder, IsIntervalEnd: isIntervalEnd,
	})
}

func parseTimestampOption(options *ImportOptions) (int64, error) {
	if options.Timestamp == "" {
		return row.ServerTimestamp, nil
	}
	if options.TimestampColumn != "" {
		return 0, errors.New("expected only one of --timestamp and --timestamp-column")
	}
	times, err := newTimeParser(options, "", false)
	if err != nil {
		return 0, err
	}
	part := keyPart{Columns: []string{"--timestamp"}, TimeUnit: time.Microsecond}
	var parsed partValue
	err = part.parseValue(&parsed, options.Timestamp, times)
	if err == nil && parsed.time.IsRepeated() && options.AmbiguousTime == "" {
		err = fmt.Errorf("occurs twice in %s; %s", options.TimeZone, ambiguousTimeAdvice)
	}
	if err != nil {
		return 0, part.wrapError(options.Timestamp, err)
	}
	return parsed.getInstant(options.AmbiguousTime == AmbiguousTimeLater).UnixMicro(), nil
}

func (m *recordMapper) checkFamily(family string) error {
	if !slices.Contains(m.families, family) {
		return fmt.Errorf("family %.64q is not among the table's families %s", family, formatNames(m.families))
	}
	return nil
}

// completeCell checks a cell in the form of an export, and gives it the default timestamp.
func (m *recordMapper) completeCell(cell *client.Cell) error {
	if cell.Timestamp == row.ServerTimestamp {
		cell.Timestamp = m.timestamp
	}
	return cmp.Or(m.checkFamily(string(cell.Family)), m.checkAggregateValue(cell, true))
}

// checkAggregateValue refuses what an aggregate family would refuse, or would read as another number.
func (m *recordMapper) checkAggregateValue(cell *client.Cell, isBinary bool) error {
	const integerBytes = 8
	if len(m.aggregateFamilies) > 0 && slices.Contains(m.aggregateFamilies, string(cell.Family)) &&
		(len(cell.Value) != integerBytes || (!isBinary && isPlainText(string(cell.Value)))) {
		return fmt.Errorf("column %.64q of the aggregate family %q is %.64q, expected the %d bytes of a big-endian integer, as export writes them",
			cell.Qualifier, cell.Family, cell.Value, integerBytes)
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

// checkKeyColumns returns an error unless a record with recordNames has the columns of the key and the timestamp.
func (m *recordMapper) checkKeyColumns(recordNames []string) error {
	names := m.addPartitionColumns(recordNames)
	if m.template == nil && findDefaultKeyColumn(names) < 0 {
		return fmt.Errorf("no column of %s is named key, row_key or id; pass --key with the key's columns, and --columns if the input has no header", formatNames(names))
	}
	template, _ := m.selectTemplate(names)
	if _, err := template.joinColumns(names).findColumns(names); err != nil {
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
	if m.template, m.usesSchemaKey = m.selectTemplate(names); m.template == nil {
		m.template = keyTemplate{{Columns: []string{names[findDefaultKeyColumn(names)]}}}
	}
	m.template, m.timestampTemplate = m.template.joinColumns(names), m.timestampTemplate.joinColumns(names)
	m.keyIndexes, _ = m.template.findColumns(names) // checkKeyColumns has returned their errors.
	m.timestampIndexes, _ = m.timestampTemplate.findColumns(names)
	m.partValues = make([]partValue, len(m.template)+len(m.timestampTemplate))
	m.columns, m.cellOrder = make([]client.Column, len(names)), make([]int, len(names))
	m.typedColumns, m.fieldTypes = make([]*schema.Column, len(names)), make([]schema.Type, len(names))
	isUsed := map[string]bool{}
	for index, name := range names {
		m.cellOrder[index] = index
		if name == "" {
			continue
		}
		if !slices.Contains(m.keyIndexes, index) && !slices.Contains(m.timestampIndexes, index) {
			if m.typedColumns[index] = m.findTypedColumn(name); m.typedColumns[index] != nil {
				m.columns[index] = client.Column(m.typedColumns[index].Cell)
			} else if m.columns[index], err = m.resolveColumn(name); err != nil {
				return err
			} else if findColumn(names, keyColumnName) < 0 { // Only the stored form has the bytes of a binary column.
				m.typedColumns[index] = m.findCellColumn(m.columns[index].Family, m.columns[index].Qualifier)
			}
		}
		m.fieldTypes[index] = m.findFieldType(index, name)
		fullName := string(m.columns[index].Family) + ":" + string(m.columns[index].Qualifier)
		if isUsed[name] || isUsed[fullName] {
			return fmt.Errorf("column %.64q occurs twice", name)
		}
		isUsed[name], isUsed[fullName] = true, m.columns[index].Family != nil
	}
	slices.SortStableFunc(m.cellOrder, func(a, b int) int { return m.columns[a].Compare(m.columns[b]) })
	m.names = slices.Clone(recordNames)
	return nil
}

// addPartitionColumns sets partitionFields, and returns names with theirs. A record's own
// column takes precedence, and then the innermost directory.
func (m *recordMapper) addPartitionColumns(names []string) []string {
	names, m.partitionFields = slices.Clip(names), nil
	for _, column := range slices.Backward(m.partitionColumns) {
		isUsed := column.isStored || m.template.hasColumn(column.name) || m.timestampTemplate.hasColumn(column.name)
		if isUsed && findColumn(names, column.name) < 0 {
			names, m.partitionFields = append(names, column.name), append(m.partitionFields, column.value)
		}
	}
	return names
}

func (m *recordMapper) hasValueColumn() bool {
	return slices.ContainsFunc(m.columns, func(column client.Column) bool { return column.Family != nil })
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
// next call, and may have no cell. It has the first occurrence of a repeated local time.
func (m *recordMapper) buildRow(fields []field, line int) (client.Row, error) {
	if m.partitionFields != nil {
		m.fields = append(append(m.fields[:0], fields...), m.partitionFields...)
		fields = m.fields
	}
	for _, indexes := range [][]int{m.keyIndexes, m.timestampIndexes} {
		for _, index := range indexes {
			if text := fields[index].text; text != "" && slices.Contains(m.nullTexts, strings.TrimSpace(text)) {
				return client.Row{}, fmt.Errorf("column %d is in the key or the timestamp, but has the --null text %.64q", index+1, text)
			}
		}
	}
	if err := m.template.readValues(m.partValues, fields, m.keyIndexes, m.times); err != nil {
		return client.Row{}, err
	}
	if err := cmp.Or(m.checkSeparators(), m.timestampTemplate.readValues(m.partValues[len(m.template):], fields, m.timestampIndexes, m.times)); err != nil {
		return client.Row{}, err
	}
	result := &m.result
	result.Cells, m.values = result.Cells[:0], m.values[:0]
	for _, index := range m.cellOrder {
		switch column, value := &m.columns[index], &fields[index]; {
		case value.isPresent && index < len(m.names) && m.names[index] == "":
			return client.Row{}, fmt.Errorf("column %d has the value %.64q but no name", index+1, value.text)
		case column.Family == nil, slices.Contains(m.nullTexts, value.text):
		case value.isPresent:
			m.warnOfNullText(value.text, line)
			typed := m.typedColumns[index]
			values, err := m.appendTypedValue(m.values, typed, value.text)
			if err != nil {
				return client.Row{}, err
			}
			m.values, result.Cells = values, append(result.Cells, client.Cell{Family: column.Family, Qualifier: column.Qualifier, Value: values[len(m.values):]})
			if err := m.checkAggregateValue(&result.Cells[len(result.Cells)-1], value.isEscaped || typed != nil && typed.IsBinary); err != nil {
				return client.Row{}, err
			}
		}
	}
	first, err := m.findFirstTime()
	if err != nil {
		return client.Row{}, err
	}
	if err := m.setKeyAndTimestamps(result, false); err != nil || first == nil {
		return *result, err
	}
	return *result, m.describeTransition(first)
}

func (m *recordMapper) warnOfNullText(text string, line int) {
	switch text {
	case "null", "Null", "NULL", "None", "NaN", "nan", "NA", "N/A", "n/a", "#N/A", `\N`, "?", "-":
		if !m.hasWarnedOfNull {
			m.hasWarnedOfNull = true
			m.reportWarning(fmt.Sprintf("line %d: %q is stored as a value; --null '%[2]s' writes no cell for it", line, text))
		}
	}
}

func (m *recordMapper) setKeyAndTimestamps(target *client.Row, isLater bool) (err error) {
	timestamp := m.timestamp
	if m.timestampTemplate != nil {
		timestamp = m.partValues[len(m.template)].getInstant(isLater).UnixMicro()
	}
	for index := range target.Cells {
		target.Cells[index].Timestamp = timestamp
	}
	target.Key, err = m.template.appendKey(target.Key[:0], m.partValues, isLater)
	return err
}

// findFirstTime returns nil or the record's first time, by which its lines are taken to be
// ordered. It applies ambiguousTime to the other times.
func (m *recordMapper) findFirstTime() (first *partValue, _ error) {
	for index := range m.partValues {
		switch value := &m.partValues[index]; {
		case value.time.Earlier.IsZero():
		case first == nil:
			first = value
		case !value.time.IsRepeated() || (index >= len(m.template) && value.text == first.text):
		case m.ambiguousTime == "":
			return nil, fmt.Errorf("local time %.64q occurs twice, and the order of lines decides only a line's first time; %s", value.text, ambiguousTimeAdvice)
		default:
			instant := value.getInstant(m.ambiguousTime == AmbiguousTimeLater)
			value.time.Earlier, value.time.Later, value.text = instant, instant, "" // The next line parses its text again.
		}
	}
	return first, nil
}

// describeTransition sets transition from the record's first time.
func (m *recordMapper) describeTransition(first *partValue) error {
	transition, phase := first.time.FindTransition()
	if transition.IsZero() {
		return nil
	}
	line := &m.transition
	line.series, line.wallClock, line.phase = binary.AppendVarint(line.series[:0], transition.Unix()), first.time.WallClock.UnixMicro(), phase
	line.edge = 0
	if m.isIntervalEnd && line.isRepeated() {
		line.edge = first.time.Earlier.Compare(transition) + first.time.Later.Compare(transition)
	}
	for index := range m.template {
		if m.template[index].TimeUnit == 0 {
			line.series = row.AppendBytes(line.series, []byte(m.partValues[index].text))
		}
	}
	if !line.isRepeated() {
		return nil
	}
	line.laterRow.Cells = append(line.laterRow.Cells[:0], m.result.Cells...)
	return m.setKeyAndTimestamps(&line.laterRow, true)
}
