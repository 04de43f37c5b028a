package bulk

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
)

const maxPaddedWidth = 64

var placeholderPattern = regexp.MustCompile(`\{([^{}]+?)(?::([^{}:]*))?\}`)

// keyPart is literal text, followed by the formatted value of some columns.
type keyPart struct {
	literal string
	// columns are joined by a space. A part without columns is only the literal.
	columns []string
	// width is the number of digits of an integer or a time, and 0 for text.
	width int
	// timeUnit is 0 unless the value is a time.
	timeUnit time.Duration
}

// keyTemplate builds row keys such as {meter_id:10}#{time:unix}.
type keyTemplate []keyPart

func parseKeyTemplate(text string) (keyTemplate, error) {
	if !strings.ContainsAny(text, "{}") {
		text = "{" + text + "}"
	}
	literals := placeholderPattern.Split(text, -1)
	if strings.ContainsAny(strings.Join(literals, ""), "{}") {
		return nil, fmt.Errorf("--key %q has an unmatched brace or an empty placeholder", text)
	}
	var template keyTemplate
	for index, match := range placeholderPattern.FindAllStringSubmatch(text, -1) {
		part := keyPart{literal: literals[index], columns: strings.Split(match[1], "+")}
		switch format := match[2]; format {
		case "":
		case "unix":
			part.width, part.timeUnit = 10, time.Second
		case "unixms":
			part.width, part.timeUnit = 13, time.Millisecond
		default:
			if part.width, _ = strconv.Atoi(format); part.width < 1 || part.width > maxPaddedWidth {
				return nil, fmt.Errorf("--key has the format %q in %s, expected a width of 1 to %d, unix or unixms", format, match[0], maxPaddedWidth)
			}
		}
		template = append(template, part)
	}
	return append(template, keyPart{literal: literals[len(literals)-1]}), nil
}

// findColumns returns the index in names of each column of the template, in order.
func (t keyTemplate) findColumns(names []string) ([]int, error) {
	var indexes []int
	for _, part := range t {
		for _, column := range part.columns {
			index := findColumn(names, column)
			if index < 0 {
				return nil, fmt.Errorf("key column %q is not among %s", column, formatNames(names))
			}
			indexes = append(indexes, index)
		}
	}
	return indexes, nil
}

// findColumn prefers an exact match, and otherwise ignores case, spaces and
// punctuation. It returns -1 if no name matches.
func findColumn(names []string, column string) int {
	if index := slices.Index(names, column); index >= 0 {
		return index
	}
	normalizeName := func(name string) string {
		return strings.Map(func(r rune) rune {
			if unicode.IsSpace(r) || r == '_' || r == '-' {
				return -1
			}
			return unicode.ToLower(r)
		}, name)
	}
	column = normalizeName(column)
	return slices.IndexFunc(names, func(name string) bool { return normalizeName(name) == column })
}

func formatNames(names []string) string {
	return fmt.Sprintf("%.40q", names[:min(len(names), 20)])
}

// appendKey appends the key of a record. indexes is the result of findColumns.
func (t keyTemplate) appendKey(key []byte, fields []field, indexes []int, times *timeParser) ([]byte, error) {
	for partIndex := range t {
		part := &t[partIndex]
		var text string
		for columnIndex, column := range part.columns {
			value := fields[indexes[0]].text
			if indexes = indexes[1:]; value == "" {
				return nil, fmt.Errorf("key column %q is empty", column)
			}
			if columnIndex > 0 {
				value = text + " " + value
			}
			text = value
		}
		var err error
		if key, err = part.appendValue(append(key, part.literal...), text, times); err != nil {
			return nil, fmt.Errorf("%s %.64q %w", strings.Join(part.columns, "+"), text, err)
		}
	}
	return key, nil
}

func (p *keyPart) appendValue(key []byte, text string, times *timeParser) ([]byte, error) {
	if p.width == 0 {
		return append(key, text...), nil
	}
	if p.timeUnit != 0 {
		instant, err := times.parseTime(text)
		switch {
		case err != nil:
			return nil, err
		case instant.Unix() < 0:
			return nil, errors.New("is before 1970")
		case instant.Nanosecond()%int(p.timeUnit) != 0: // Truncation could merge two rows.
			return nil, fmt.Errorf("is more precise than the key's unit of %v", p.timeUnit)
		}
		text = strconv.FormatInt(instant.UnixMilli()/p.timeUnit.Milliseconds(), 10)
	}
	digitCount := countLeadingDigits(text)
	if fraction := text[digitCount:]; digitCount == 0 || (fraction != "" && strings.TrimRight(fraction, "0") != ".") {
		return nil, errors.New("is not a non-negative integer in plain digits")
	}
	digits := strings.TrimLeft(text[:digitCount], "0")
	if len(digits) > p.width {
		return nil, fmt.Errorf("needs %d digits, but the key has %d", len(digits), p.width)
	}
	for range p.width - len(digits) {
		key = append(key, '0')
	}
	return append(key, digits...), nil
}
