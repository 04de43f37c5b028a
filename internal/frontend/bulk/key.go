package bulk

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/kobalt-grid/regiondb/internal/frontend/bulk/timeparse"
	"github.com/kobalt-grid/regiondb/internal/protocol/keytemplate"
)

// keyPart adds to a part of a template the conversion of a record's fields.
type keyPart keytemplate.Part

// keyTemplate builds row keys such as {meter_id:10}#{time:unix}.
type keyTemplate []keyPart

func parseKeyTemplate(text string) (template keyTemplate, _ error) {
	parts, err := keytemplate.Parse(text)
	if err != nil {
		return nil, fmt.Errorf("--key %q %w", text, err)
	}
	for _, part := range parts {
		template = append(template, keyPart(part))
	}
	return template, nil
}

// joinColumns returns a copy of t in which a + that is part of one of names separates no columns.
func (t keyTemplate) joinColumns(names []string) (joined keyTemplate) {
	for _, part := range t {
		joined = append(joined, keyPart(keytemplate.Part(part).JoinColumns(func(name string) bool { return findColumn(names, name) >= 0 })))
	}
	return joined
}

// findColumns returns the index in names of each column of the template, in order.
func (t keyTemplate) findColumns(names []string) ([]int, error) {
	var indexes []int
	for _, part := range t {
		for _, column := range part.Columns {
			index := findColumn(names, column)
			if index < 0 {
				return nil, fmt.Errorf("column %q is not among %s", column, formatNames(names))
			}
			if other := index + 1 + findColumn(names[index+1:], column); other > index && getMatchRank(names[other], column) == getMatchRank(names[index], column) && names[index] != column {
				return nil, fmt.Errorf("column %q may be %.64q or %.64q; give the exact name", column, names[index], names[other])
			}
			indexes = append(indexes, index)
		}
	}
	return indexes, nil
}

func (t keyTemplate) hasColumn(name string) bool {
	return slices.ContainsFunc(t, func(part keyPart) bool { return findColumn(part.Columns, name) >= 0 })
}

func (t keyTemplate) hasIntegerColumn(name string) bool {
	return slices.ContainsFunc(t, func(part keyPart) bool {
		return part.Width > 0 && part.TimeUnit == 0 && findColumn(part.Columns, name) >= 0
	})
}

// isColumn reports whether the key is the value of the column name, as it is written.
func (t keyTemplate) isColumn(name string) bool {
	return slices.Equal(t[0].Columns, []string{name}) && t[0].Literal == "" && t[0].Width == 0 && (len(t) == 1 || (len(t) == 2 && t[1].Literal == ""))
}

// findColumn returns the index of the first of names with the highest getMatchRank, or -1 if none matches.
func findColumn(names []string, column string) int {
	bestIndex, bestRank := slices.Index(names, column), 0
	if bestIndex >= 0 {
		return bestIndex
	}
	for index, name := range names {
		if rank := getMatchRank(name, column); rank > bestRank {
			bestIndex, bestRank = index, rank
		}
	}
	return bestIndex
}

// getMatchRank returns 2 if name is column in any case, 1 if it also differs in spaces and punctuation, and otherwise 0.
func getMatchRank(name, column string) int {
	switch {
	case strings.EqualFold(name, column):
		return 2
	case normalizeName(name) == normalizeName(column):
		return 1
	default:
		return 0
	}
}

func normalizeName(name string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsSpace(r) || r == '_' || r == '-' {
			return -1
		}
		return unicode.ToLower(r)
	}, name)
}

func normalizeNames(names []string) (normalized []string) {
	for _, name := range names {
		normalized = append(normalized, normalizeName(name))
	}
	return normalized
}

func formatNames(names []string) string {
	return fmt.Sprintf("%.40q", names[:min(len(names), 20)])
}

// partValue is the value of a keyPart in one record.
type partValue struct {
	// name is that of the columns of a time, and otherwise empty. parserIndex is an index in recordMapper.timeParsers.
	name        string
	parserIndex int

	text string
	// isLater selects the second occurrence of a repeated time.
	isLater bool
	// A part that is a time sets time, and any other sets formatted.
	time      timeparse.Result
	formatted []byte
	// checkedZone is the zone of the last time that matched the name of its column.
	checkedZone timeparse.ImpliedZone
}

// clonePartValues returns values for the same columns.
func clonePartValues(values []partValue) (cloned []partValue) {
	for _, value := range values {
		cloned = append(cloned, partValue{name: value.name, parserIndex: value.parserIndex})
	}
	return cloned
}

func (v *partValue) getInstant() time.Time {
	if v.isLater {
		return v.time.Later
	}
	return v.time.Earlier
}

// readValues sets one value per part. indexes is the result of findColumns. A part
// with the same text as in the previous call is not parsed again.
func (t keyTemplate) readValues(values []partValue, fields []field, indexes []int, parsers []*timeparse.Parser) error {
	for partIndex := range t {
		part, value := &t[partIndex], &values[partIndex]
		var text string
		for columnIndex, column := range part.Columns {
			fieldText := fields[indexes[columnIndex]].text
			if part.Width > 0 || part.TimeUnit > 0 {
				fieldText = strings.TrimSpace(fieldText)
			}
			if fieldText == "" {
				return fmt.Errorf("column %q is empty", column)
			}
			if columnIndex > 0 {
				fieldText = text + " " + fieldText
			}
			text = fieldText
		}
		indexes = indexes[len(part.Columns):]
		if text == value.text {
			continue
		}
		var times *timeparse.Parser
		if part.TimeUnit > 0 {
			times = parsers[value.parserIndex]
		}
		if err := part.parseValue(value, text, times); err != nil {
			value.text = ""
			return part.wrapError(text, err)
		}
	}
	return nil
}

func (p *keyPart) parseValue(value *partValue, text string, times *timeparse.Parser) (err error) {
	if p.TimeUnit == 0 {
		value.text = text
		value.formatted, err = p.appendValue(value.formatted[:0], text)
	} else if err = value.parseTime(text, p.TimeUnit, times); err == nil && value.time.Earlier.Unix() < 0 {
		err = errors.New("is before 1970")
	}
	return err
}

func (p *keyPart) wrapError(text string, err error) error {
	return fmt.Errorf("%s %.64q %w", strings.Join(p.Columns, "+"), text, err)
}

func (v *partValue) parseTime(text string, unit time.Duration, times *timeparse.Parser) (err error) {
	v.text = text
	if v.time, err = times.ParseTime(text); err != nil {
		return err
	}
	if v.time.Earlier.Nanosecond()%int(unit) != 0 { // Truncation could give two rows one key.
		return fmt.Errorf("is more precise than the unit of %v", unit)
	}
	if zone := v.time.Zone; zone.IsImplied && zone != v.checkedZone {
		if err = times.CheckImpliedZone(v.name, zone); err == nil {
			v.checkedZone = zone
		}
	}
	return err
}

// appendKey appends the key of values.
func (t keyTemplate) appendKey(key []byte, values []partValue) (_ []byte, err error) {
	for index := range t {
		part := &t[index]
		key = append(key, part.Literal...)
		if part.TimeUnit == 0 {
			key = append(key, values[index].formatted...)
			continue
		}
		unitCount := values[index].getInstant().UnixMilli() / part.TimeUnit.Milliseconds()
		start := len(key)
		if key = strconv.AppendInt(key, unitCount, 10); len(key)-start == part.Width {
			continue
		}
		key, err = part.appendValue(key[:start], string(key[start:]))
		if err != nil {
			return nil, part.wrapError(values[index].text, err)
		}
	}
	return key, nil
}

func (p *keyPart) appendValue(key []byte, text string) ([]byte, error) {
	if p.Width == 0 {
		return append(key, text...), nil
	}
	digitCount := timeparse.CountLeadingDigits(text)
	if fraction := text[digitCount:]; digitCount == 0 || (fraction != "" && strings.TrimRight(fraction, "0") != ".") {
		return nil, errors.New("is not a non-negative integer in plain digits")
	}
	digits := strings.TrimLeft(text[:digitCount], "0")
	if len(digits) > p.Width {
		return nil, fmt.Errorf("needs %d digits, but the key has %d", len(digits), p.Width)
	}
	for range p.Width - len(digits) {
		key = append(key, '0')
	}
	return append(key, digits...), nil
}
