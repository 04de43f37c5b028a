// Package keytemplate parses the templates of row keys, such as {meter_id:10}#{time:unix}.
//
// A placeholder has column names joined by +, and optionally a colon and a format. A name in
// double quotes may have any character, with "" for a quotation mark.
package keytemplate

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	maxPaddedWidth = 64
	quotedName     = `"(?:[^"]|"")+"`
	anyName        = `(?:` + quotedName + `|(?:[^{}+"][^{}+]*?)??)`
	quotingAdvice  = `a name with {, }, : or + can be quoted, as in {"hh:mm"}`
)

var (
	// placeholderPattern captures the columns and the format.
	placeholderPattern = regexp.MustCompile(`\{((?:` + anyName + `\+)*` + anyName + `)(?::([^{}:"]*))?\}`)
	// firstColumnPattern captures a quoted or a plain name, and the + after it.
	firstColumnPattern = regexp.MustCompile(`^(?:(` + quotedName + `)|([^+]*))(\+|$)`)
)

// Part is literal text, followed by the formatted value of some columns.
type Part struct {
	Literal string
	// Columns are joined by a space. A part without columns is only the literal.
	Columns []string
	// Width is the number of digits of an integer or a time, and 0 for text.
	Width int
	// TimeUnit is 0 unless the value is a time.
	TimeUnit time.Duration
}

// Parse returns the parts of a template, of which the last has no columns. A text without braces is one placeholder.
func Parse(text string) ([]Part, error) {
	if !strings.ContainsAny(text, "{}") {
		text = "{" + text + "}"
	}
	literals := placeholderPattern.Split(text, -1)
	if strings.ContainsAny(strings.Join(literals, ""), "{}") {
		return nil, errors.New("has an unmatched brace or quotation mark; " + quotingAdvice)
	}
	var parts []Part
	for index, match := range placeholderPattern.FindAllStringSubmatch(text, -1) {
		if match[1] == "" {
			return nil, errors.New("has an empty placeholder")
		}
		part := Part{Literal: literals[index], Columns: ParseColumns(match[1])}
		switch format := match[2]; format {
		case "":
		case "unix":
			part.Width, part.TimeUnit = 10, time.Second
		case "unixms":
			part.Width, part.TimeUnit = 13, time.Millisecond
		default:
			part.Width, _ = strconv.Atoi(format)
			if part.Width < 1 || part.Width > maxPaddedWidth {
				return nil, fmt.Errorf("has the format %q in %s, expected a width of 1 to %d, unix or unixms; %s", format, match[0], maxPaddedWidth, quotingAdvice)
			}
		}
		parts = append(parts, part)
	}
	return append(parts, Part{Literal: literals[len(literals)-1]}), nil
}

// ParseColumns returns the names in a text such as day+"hh:mm".
func ParseColumns(text string) (columns []string) {
	for {
		match := firstColumnPattern.FindStringSubmatch(text)
		name := match[2]
		if quoted := match[1]; quoted != "" {
			name = strings.ReplaceAll(quoted[1:len(quoted)-1], `""`, `"`)
		}
		if columns, text = append(columns, name), text[len(match[0]):]; match[3] == "" {
			return columns
		}
	}
}

// JoinColumns returns p with each + as a character of a name where only that names an existing
// column, so that Time (UTC+1) needs no quotes.
func (p Part) JoinColumns(hasColumn func(name string) bool) Part {
	if !slices.ContainsFunc(p.Columns, func(name string) bool { return !hasColumn(name) }) {
		return p
	}
	remaining := p.Columns
	for p.Columns = nil; len(remaining) > 0; {
		count := len(remaining)
		for count > 1 && !hasColumn(strings.Join(remaining[:count], "+")) {
			count--
		}
		p.Columns, remaining = append(p.Columns, strings.Join(remaining[:count], "+")), remaining[count:]
	}
	return p
}
