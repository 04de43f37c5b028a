package bulk

import (
	"cmp"
	"fmt"
	"net"
	"regexp"
	"strings"
	"unicode"
)

var (
	decimalCommaPattern = regexp.MustCompile(`^[-+]?(\d+|[1-9]\d{0,2}([. \x{A0}\x{202F}]\d{3})+)(,\d+)?$|^[-+]?\d*,\d+([eE][-+]?\d+)?$`)
	decimalPointPattern = regexp.MustCompile(`^[-+]?[\d,]*\.\d+([eE][-+]?\d+)?$`)
	// dottedPattern matches addresses, versions and dates.
	dottedPattern        = regexp.MustCompile(`^\d+(\.\d+){2,}$`)
	groupedNumberPattern = regexp.MustCompile(`^[-+]?\d[\d. \x{A0}\x{202F}]*,\d[\d,.]*$`)
)

const columnTypeAdvice = "give the column the type numeric or text with `regiondb table schema`"

// numberExample is the first number of one notation. Its line is 0 until then.
type numberExample struct {
	text string
	line int
}

func (e *numberExample) setIfFirst(text string, line int) {
	if e.line == 0 {
		*e = numberExample{text, line}
	}
}

// numberExamples are those of one column. undecided is both a number and an IP address, and dotted is no number.
type numberExamples struct{ converted, withPoint, dotted, undecided numberExample }

// decimalCommaConverter applies --decimal-comma to one file. Under that flag
// 4.216 is 4216, so it looks for numbers which show that the flag is wrong.
type decimalCommaConverter struct {
	columns []numberExamples
	// hasComma is set once any number has had a decimal comma.
	hasComma bool
}

func newDecimalCommaConverter(columnCount int) *decimalCommaConverter {
	return &decimalCommaConverter{columns: make([]numberExamples, columnCount)}
}

// getChangeCount counts what the converter has learned.
func (c *decimalCommaConverter) getChangeCount() (count int) {
	for _, column := range c.columns {
		count += min(column.converted.line, 1) + min(column.withPoint.line, 1) + min(column.dotted.line, 1) + min(column.undecided.line, 1)
	}
	if c.hasComma {
		count++
	}
	return count
}

// convertNumber rewrites 1.234,5 as 1234.5, and returns other text unchanged. isNumber is set if the schema says that the column has numbers.
func (c *decimalCommaConverter) convertNumber(text string, columnIndex, line int, isNumber bool) (string, error) {
	column, converted := &c.columns[columnIndex], text
	switch matchesNumber := decimalCommaPattern.MatchString(text); {
	case matchesNumber && !isNumber && strings.Count(text, ".") == 3 && net.ParseIP(text) != nil:
		column.undecided.setIfFirst(text, line)
	case matchesNumber:
		converted = strings.Map(convertSeparator, text)
	case decimalPointPattern.MatchString(text):
		column.withPoint.setIfFirst(text, line)
	case dottedPattern.MatchString(text):
		column.dotted.setIfFirst(text, line)
	}
	if converted != text {
		column.converted.setIfFirst(text, line)
		c.hasComma = c.hasComma || strings.Contains(text, ",")
	}
	if column.converted.line != 0 && column.withPoint.line != 0 {
		return "", contradictionError{fmt.Errorf("%.64q in line %d has a decimal point, but --decimal-comma reads %.64q in line %d of the same column as %.64s",
			column.withPoint.text, column.withPoint.line, column.converted.text, column.converted.line, strings.Map(convertSeparator, column.converted.text))}
	}
	if dotted := cmp.Or(column.dotted, column.undecided); column.converted.line != 0 && dotted.line != 0 {
		return "", contradictionError{fmt.Errorf("%.64q in line %d may be an address, a version or a date, but --decimal-comma reads %.64q in line %d of the same column as a number; %s",
			dotted.text, dotted.line, column.converted.text, column.converted.line, columnTypeAdvice)}
	}
	return converted, nil
}

func convertSeparator(r rune) rune {
	switch {
	case r == ',':
		return '.'
	case r == '.' || unicode.IsSpace(r):
		return -1
	default:
		return r
	}
}

// checkWholeFile accepts a column with points, such as version numbers, only
// beside a column with decimal commas. It accepts addresses only if one of them is no number.
func (c *decimalCommaConverter) checkWholeFile() error {
	for _, column := range c.columns {
		if example := column.undecided; example.line != 0 && column.dotted.line == 0 {
			return fmt.Errorf("line %d: %.64q may be an IP address, or a number under --decimal-comma; %s", example.line, example.text, columnTypeAdvice)
		}
		if example := column.withPoint; example.line != 0 && !c.hasComma {
			return fmt.Errorf("line %d: %.64q has a decimal point and no number has a decimal comma, which contradicts --decimal-comma", example.line, example.text)
		}
	}
	return nil
}
