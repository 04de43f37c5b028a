package bulk

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kobalt-grid/regiondb/internal/frontend/bulk/spool"
	"github.com/kobalt-grid/regiondb/internal/frontend/bulk/timeparse"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

const (
	// maxTimeDistance is the distance from a line's first time up to which that can decide another time.
	maxTimeDistance = 6 * time.Hour
	// maxRepeatedTimeCount bounds the alternative rows of a line, of which each repeated time doubles the number.
	maxRepeatedTimeCount = 6
)

// timeColumn is a column of a file, or DAY+CLOCK, that holds times.
type timeColumn struct {
	name string
	// ignoresTimeZone is set for a column whose name says UTC, beside one to which --time-zone can apply.
	ignoresTimeZone bool
}

// lineTime is a parsed time of the current line.
type lineTime struct {
	*partValue
	// cellIndex is -1 for a time of the key or the timestamp. Otherwise that cell of the row belongs to column.
	cellIndex int
	column    *schema.Column
}

// assignTimeParsers sets partValues and cellValues for the fields with names. Each column has a parser of its own.
func (m *recordMapper) assignTimeParsers(names []string) error {
	m.partValues, m.cellValues = make([]partValue, len(m.template)+len(m.timestampTemplate)), nil
	var values []*partValue
	for index, part := range slices.Concat(m.template, m.timestampTemplate) {
		if part.TimeUnit > 0 {
			m.partValues[index].name, values = strings.Join(part.Columns, "+"), append(values, &m.partValues[index])
		}
	}
	for index, column := range m.typedColumns {
		if column == nil || column.Type != schema.TypeTimestamp {
			continue
		}
		if m.cellValues == nil {
			m.cellValues = make([]partValue, len(names))
		}
		value := &m.cellValues[index]
		if value.name, values = names[index], append(values, value); m.hasFamilyPrefix(value.name) {
			value.name = string(column.Cell.Qualifier)
		}
	}
	hasLocalColumn := slices.ContainsFunc(values, func(value *partValue) bool { return !timeparse.IsUTCName(value.name) })
	if m.mayOmitColumns && m.schema != nil {
		hasLocalColumn = hasLocalColumn || slices.ContainsFunc(m.schema.Columns, func(column schema.Column) bool {
			return column.KeyIndex < 0 && column.Type == schema.TypeTimestamp && !timeparse.IsUTCName(column.Name)
		})
	}
	for _, value := range values {
		column := timeColumn{value.name, hasLocalColumn && !m.options.ShouldForceTimeZone && timeparse.IsUTCName(value.name)}
		if value.parserIndex = slices.Index(m.timeColumns, column); value.parserIndex >= 0 {
			continue
		}
		options := *m.options
		if column.ignoresTimeZone {
			options.TimeZone = "UTC"
		}
		parser, err := newTimeParser(&options, options.TimeFormat, options.IsIntervalEnd)
		if err != nil {
			return err
		}
		value.parserIndex, m.timeColumns, m.timeParsers = len(m.timeColumns), append(slices.Clip(m.timeColumns), column), append(m.timeParsers, parser)
	}
	return nil
}

// selectOccurrences sets the key, the timestamps and the time cells of result from lineTimes.
func (m *recordMapper) selectOccurrences() (err error) {
	timestamp := m.timestamp
	if m.timestampTemplate != nil {
		timestamp = m.partValues[len(m.template)].getInstant().UnixMicro()
	}
	for index := range m.result.Cells {
		m.result.Cells[index].Timestamp = timestamp
	}
	for _, parsed := range m.lineTimes {
		if parsed.cellIndex >= 0 {
			start := len(m.values)
			m.values = parsed.column.AppendCell(m.values, schema.NewTimestamp(parsed.getInstant().UnixMicro()))
			m.result.Cells[parsed.cellIndex].Value = m.values[start:]
		}
	}
	m.result.Key, err = m.template.appendKey(m.result.Key[:0], m.partValues)
	return err
}

// resolveTimes completes result, with the first occurrence of each repeated time that it leaves to a
// repeatedHourResolver. The line's first time, if that is in its key or its timestamp, orders the lines.
func (m *recordMapper) resolveTimes() error {
	var transition time.Time
	// followers have the text of the first time. The other times of near get their own occurrence.
	var nearBuffer, followerBuffer [4]*partValue
	near, followers, phase, isOrdered := nearBuffer[:0], followerBuffer[:0], 0, false
	for index, parsed := range m.lineTimes {
		first := m.lineTimes[0]
		switch parsed.isLater = false; {
		case index == 0 && parsed.cellIndex < 0:
			transition, phase = parsed.time.FindTransition()
			near, isOrdered = append(near, parsed.partValue), !transition.IsZero()
		case len(near) > 0 && parsed.text == first.text && findColumn([]string{parsed.name}, first.name) == 0:
			followers = append(followers, parsed.partValue)
		case len(near) > 0 && len(near) < maxRepeatedTimeCount && parsed.time.Earlier.Sub(first.time.Earlier).Abs() < maxTimeDistance:
			if near = append(near, parsed.partValue); transition.IsZero() {
				transition, _ = parsed.time.FindTransition()
			}
		case parsed.time.IsRepeated() && m.options.AmbiguousTime == "":
			return fmt.Errorf("%s %.64q occurs twice; %s", parsed.name, parsed.text, ambiguousTimeAdvice)
		default:
			parsed.isLater = m.options.AmbiguousTime == AmbiguousTimeLater
		}
	}
	if transition.IsZero() {
		return m.selectOccurrences()
	}
	m.describeTransition(transition, near, phase, isOrdered)
	repeated := slices.DeleteFunc(slices.Clone(near), func(value *partValue) bool { return !value.time.IsRepeated() })
	for choices := 0; len(repeated) > 0 && choices < 1<<len(repeated); choices++ {
		for index, value := range repeated {
			value.isLater = choices>>index&1 == 1
		}
		for _, value := range followers {
			value.isLater = near[0].isLater
		}
		if err := m.selectOccurrences(); err != nil {
			return err
		}
		m.transition.records = spool.AppendRecord(m.transition.records, m.result.Key, m.result.Cells)
	}
	for _, value := range slices.Concat(repeated, followers) {
		value.isLater = false
	}
	return m.selectOccurrences()
}

// describeTransition sets all of m.transition but its records. isOrdered is set if the first of times is local, and has phase.
func (m *recordMapper) describeTransition(transition time.Time, times []*partValue, phase int, isOrdered bool) {
	line, first := &m.transition, &times[0].time
	line.series, line.wallClock, line.phase, line.edge = binary.AppendVarint(line.series[:0], transition.Unix()), 0, -1, 0
	if isOrdered {
		line.wallClock, line.phase = first.WallClock.UnixMicro(), int64(phase)
	}
	line.series = binary.AppendVarint(line.series, min(line.wallClock, 1))
	if m.options.IsIntervalEnd && first.IsRepeated() {
		line.edge = int64(first.Earlier.Compare(transition) + first.Later.Compare(transition))
	}
	for index := range m.template {
		if m.template[index].TimeUnit == 0 {
			line.series = row.AppendBytes(line.series, []byte(m.partValues[index].text))
		}
	}
	line.times, line.records = line.times[:0], line.records[:0]
	for _, value := range times {
		line.times = append(line.times, seriesTime{name: value.name, earlier: value.time.Earlier.UnixMicro(), later: value.time.Later.UnixMicro()})
	}
}
