package bulk

import (
	"cmp"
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
	// isEscaped is set if a field gave the bytes of text as an export does.
	isEscaped bool
	// isNumber is set if text is known to have a decimal point, and no thousands separator.
	isNumber bool
}

// recordMapper converts records, which are named fields, to rows.
type recordMapper struct {
	typedMapper
	families, aggregateFamilies []string
	options                     *ImportOptions
	reportWarning               func(message string)
	// template is nil until the first call of setNames, unless the user or the schema gives one.
	template  keyTemplate
	keySource keySource
	// timestampTemplate is nil, or has the one part that replaces timestamp.
	timestampTemplate keyTemplate
	timestamp         int64
	hasWarnedOfNull   bool
	// mayOmitColumns is set for JSON, whose records need not have every column of their file.
	mayOmitColumns bool
	// timeParsers has an element for each of timeColumns.
	timeColumns []timeColumn
	timeParsers []*timeparse.Parser

	// names are those of a record. The fields of partitionFields follow a record's own in all indexes.
	names                        []string
	partitionFields              []field
	keyIndexes, timestampIndexes []int
	// columns has a nil Family for the fields that become no cell.
	columns []client.Column
	// cellOrder has the indexes of columns in the order of a row, which saves sorting each row.
	cellOrder []int

	// partValues has the values of template, and then that of timestampTemplate.
	partValues []partValue
	// cellValues is nil, or has an element for each field, which those of timestamptz cells use.
	cellValues []partValue
	lineTimes  []lineTime
	fields     []field
	result     client.Row
	values     []byte
	// transition describes the line of the last buildRow.
	transition transitionLine
}

func newRecordMapper(info client.TableInfo, options *ImportOptions) (mapper *recordMapper, err error) {
	mapper = &recordMapper{options: options, reportWarning: options.ReportWarning}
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
		mapper.keySource = keyFromFlag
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
	_, err = newTimeParser(options, options.TimeFormat, options.IsIntervalEnd) // An input without times reports invalid options too.
	return mapper, err
}

// cloneMapper returns a mapper with the same names, for another goroutine.
func (m *recordMapper) cloneMapper(reportWarning func(string)) *recordMapper {
	cloned := *m
	cloned.reportWarning, cloned.partValues, cloned.cellValues = reportWarning, clonePartValues(m.partValues), clonePartValues(m.cellValues)
	cloned.fields, cloned.result, cloned.values, cloned.transition = nil, client.Row{}, nil, transitionLine{}
	cloned.keyValues, cloned.lineTimes, cloned.timeParsers = slices.Clone(m.keyValues), nil, nil
	for _, parser := range m.timeParsers {
		cloned.timeParsers = append(cloned.timeParsers, parser.Clone())
	}
	return &cloned
}

// getChangeCount increases whenever a record changes how later ones are read, or the result of checkWholeFile.
func (m *recordMapper) getChangeCount() int {
	count := int(m.keySource) + m.coverage.inputCount + min(len(m.coverage.otherName), 1)
	for _, parser := range m.timeParsers {
		count += parser.GetChangeCount()
	}
	return count
}

func (m *recordMapper) checkWholeFile() error {
	err := m.checkCoverage()
	for _, parser := range m.timeParsers {
		err = cmp.Or(err, parser.CheckWholeFile())
	}
	return err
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
	parsed := partValue{name: "--timestamp", isLater: options.AmbiguousTime == AmbiguousTimeLater}
	err = part.parseValue(&parsed, options.Timestamp, times)
	if err == nil && parsed.time.IsRepeated() && options.AmbiguousTime == "" {
		err = fmt.Errorf("occurs twice in %s; %s", options.TimeZone, ambiguousTimeAdvice)
	}
	if err != nil {
		return 0, part.wrapError(options.Timestamp, err)
	}
	return parsed.getInstant().UnixMicro(), nil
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

func (m *recordMapper) hasValueColumn() bool {
	return slices.ContainsFunc(m.columns, func(column client.Column) bool { return column.Family != nil })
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
			if text := fields[index].text; text != "" && slices.Contains(m.options.NullTexts, strings.TrimSpace(text)) {
				return client.Row{}, fmt.Errorf("column %d is in the key or the timestamp, but has the --null text %.64q", index+1, text)
			}
		}
	}
	for _, index := range m.keyIndexes {
		if m.fieldTypes[index] == schema.TypeBigint && m.typedColumns[index] == nil {
			fields[index].text = trimZeroFraction(&fields[index])
		}
	}
	if err := m.template.readValues(m.partValues, fields, m.keyIndexes, m.timeParsers); err != nil {
		return client.Row{}, err
	}
	if err := cmp.Or(m.checkSeparators(), m.timestampTemplate.readValues(m.partValues[len(m.template):], fields, m.timestampIndexes, m.timeParsers)); err != nil {
		return client.Row{}, err
	}
	result := &m.result
	result.Cells, m.values, m.lineTimes = result.Cells[:0], m.values[:0], m.lineTimes[:0]
	for index := range m.partValues {
		if value := &m.partValues[index]; value.name != "" {
			m.lineTimes = append(m.lineTimes, lineTime{partValue: value, cellIndex: -1})
		}
	}
	for _, index := range m.cellOrder {
		switch column, value := &m.columns[index], &fields[index]; {
		case value.isPresent && index < len(m.names) && m.names[index] == "":
			return client.Row{}, fmt.Errorf("column %d has the value %.64q but no name", index+1, value.text)
		case column.Family == nil, slices.Contains(m.options.NullTexts, value.text):
		case value.isPresent:
			if m.warnOfNullText(value.text, line); m.isOther[index] && m.coverage.otherName == "" {
				m.coverage.otherName = string(column.Qualifier)
			}
			typed := m.typedColumns[index]
			values, err := m.appendTypedValue(m.values, index, value)
			if err != nil {
				return client.Row{}, err
			}
			m.values, result.Cells = values, append(result.Cells, client.Cell{Family: column.Family, Qualifier: column.Qualifier, Value: values[len(m.values):]})
			if typed != nil && typed.IsBinary {
				continue
			}
			if err := m.checkAggregateValue(&result.Cells[len(result.Cells)-1], value.isEscaped); err != nil {
				return client.Row{}, err
			}
		}
	}
	err := m.resolveTimes()
	return *result, err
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
