package timeparse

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

// patternElement is a directive of a strptime pattern, or else literal text.
type patternElement struct {
	directive byte
	literal   string
	// isFixedWidth is set for a number beside another one. With fewer digits, 2024111 would have two readings.
	isFixedWidth bool
}

// pattern reads times as strptime does: numbers need no padding, case is ignored, and a space matches any spaces.
type pattern []patternElement

// numberLimits has the digits and the range of each numeric directive.
type numberLimits struct{ width, minimum, maximum int }

func getNumberLimits(directive byte) numberLimits {
	switch directive {
	case 'Y':
		return numberLimits{4, 0, 9999}
	case 'y':
		return numberLimits{2, 0, 99}
	case 'm', 'I':
		return numberLimits{2, 1, 12}
	case 'd':
		return numberLimits{2, 1, 31}
	case 'j':
		return numberLimits{3, 1, 366}
	case 'H':
		return numberLimits{2, 0, 24}
	case 'M', 'S':
		return numberLimits{2, 0, 59}
	default:
		return numberLimits{}
	}
}

var (
	offsetTextPattern = regexp.MustCompile(`^(?:[Zz]|([-+])(\d\d)(?::?([0-5]\d))?)`)
	zoneTextPattern   = regexp.MustCompile(`^[A-Za-z]{3,5}`)
)

// compilePattern refuses a pattern that has a unit twice, or lacks one between the year and another.
func compilePattern(format string) (compiled pattern, _ error) {
	synonyms := map[string]string{
		"e": "%d", "k": "%H", "l": "%I", "B": "%b", "h": "%b", "A": "%a", "P": "%p", "L": "%f", "N": "%f", "n": " ", "t": " ",
		"F": "%Y-%m-%d", "D": "%m/%d/%y", "x": "%m/%d/%y", "v": "%d-%b-%Y", "R": "%H:%M", "T": "%H:%M:%S", "X": "%H:%M:%S", "r": "%I:%M:%S %p",
		"c": "%a %b %d %H:%M:%S %Y", "+": "%a %b %d %H:%M:%S %Z %Y",
	}
	units := ""
	for format != "" {
		match := directivePattern.FindStringSubmatchIndex(format)
		if match == nil || match[0] > 0 {
			end := len(format)
			if match != nil {
				end = match[0]
			}
			compiled, format = append(compiled, patternElement{literal: format[:end]}), format[end:]
			continue
		}
		name, rest := format[match[2]:match[3]], format[match[1]:]
		switch format = synonyms[name] + rest; {
		case synonyms[name] != "":
		case name == "%":
			compiled = append(compiled, patternElement{literal: name})
		case name == "" || !strings.Contains("YymbdjHIMSfpazZ", name):
			return nil, fmt.Errorf("expected strptime directives such as %%Y%%m%%d%%H; %%%s is not supported", name)
		default:
			element := patternElement{directive: name[0]}
			if last := len(compiled) - 1; last >= 0 && getNumberLimits(name[0]).width > 0 && getNumberLimits(compiled[last].directive).width > 0 {
				element.isFixedWidth, compiled[last].isFixedWidth = true, true
			}
			compiled, units = append(compiled, element), units+name
		}
	}
	return compiled, checkUnits(units)
}

func checkUnits(directives string) error {
	units := strings.NewReplacer("y", "Y", "b", "m", "j", "md", "I", "H").Replace(directives)
	if !strings.Contains(units, "Y") {
		return errors.New("expected unix, unixms or a strptime pattern with a year, such as %Y%m%d%H")
	}
	maxCount := 1
	for _, name := range "YmdHMSf" {
		count := strings.Count(units, string(name))
		if count > maxCount {
			return fmt.Errorf("expected one month (%%m or %%b), day, hour, minute (%%M) and second, or only the first of these; %%%c is repeated or lacks a larger unit", name)
		}
		maxCount = count
	}
	if strings.Contains(directives, "I") && !strings.Contains(directives, "p") {
		return errors.New("expected %p with the 12-hour clock %I, or %H")
	}
	return nil
}

func (p pattern) hasDirective(directive byte) bool {
	return slices.ContainsFunc(p, func(element patternElement) bool { return element.directive == directive })
}

// scannedTime has the fields of one text.
type scannedTime struct {
	// numbers is indexed by directive. The value of p is 12 for PM, and that of f is nanoseconds.
	numbers      [128]int32
	hasOffset    bool
	abbreviation string
}

// parseText returns the time that text shows, in its own UTC offset if hasOffset, and otherwise in UTC.
func (p pattern) parseText(text string) (_ time.Time, hasOffset bool, abbreviation string, isValid bool) {
	var scanned scannedTime
	numbers := &scanned.numbers
	numbers['m'], numbers['d'], numbers['y'], numbers['p'] = 1, 1, -1, -1
	for _, element := range p {
		if text, isValid = scanned.scanElement(element, text); !isValid {
			return time.Time{}, false, "", false
		}
		if element.directive == 'S' && len(text) > 1 && (text[0] == '.' || text[0] == ',') && !p.hasDirective('f') && CountLeadingDigits(text[1:]) > 0 {
			text, _ = scanned.scanElement(patternElement{directive: 'f'}, text[1:])
		}
	}
	if text == " UTC" || text == " GMT" {
		text, scanned.hasOffset = "", true
	}
	year, month, day, hour := int(numbers['Y']), time.Month(numbers['m']), int(numbers['d']), int(numbers['H'])
	if shortYear := int(numbers['y']); shortYear >= 0 {
		year = 1969 + (shortYear+31)%100
	}
	if halfDay := int(numbers['p']); halfDay >= 0 {
		isValid = hour <= 12 || halfDay == 12
		hour = (hour+int(numbers['I']))%12 + halfDay
	}
	zone := time.UTC
	if numbers['z'] != 0 {
		zone = time.FixedZone("", int(numbers['z']))
	}
	date := time.Date(year, month, max(day, int(numbers['j'])), 0, 0, 0, 0, zone)
	clock := time.Duration(hour*3600+int(numbers['M']*60+numbers['S']))*time.Second + time.Duration(numbers['f'])
	isValid = isValid && text == "" && clock <= 24*time.Hour && date.Year() == year && (numbers['j'] > 0 || date.Day() == day)
	return date.Add(clock), scanned.hasOffset, scanned.abbreviation, isValid
}

// scanElement returns the text after element.
func (s *scannedTime) scanElement(element patternElement, text string) (rest string, isValid bool) {
	switch directive := element.directive; directive {
	case 0:
		return cutLiteral(text, element.literal)
	case 'a':
		_, rest, isValid = cutName(text, 7, func(index int) string { return time.Weekday(index).String() })
	case 'b':
		s.numbers['m'], rest, isValid = cutName(text, 12, func(index int) string { return time.Month(index + 1).String() })
		s.numbers['m']++
	case 'p':
		s.numbers['p'], rest, isValid = cutName(text, 2, func(index int) string { return [...]string{"AM", "PM"}[index] })
		s.numbers['p'] *= 12
	case 'f':
		count := min(CountLeadingDigits(text), 9)
		nanoseconds, _ := strconv.ParseInt((text[:count] + "000000000")[:9], 10, 32)
		s.numbers['f'], rest, isValid = int32(nanoseconds), text[count:], count > 0
	case 'z':
		if match := offsetTextPattern.FindStringSubmatch(text); match != nil {
			hours, _ := strconv.ParseInt(match[1]+match[2], 10, 32) // An absent number is 0.
			minutes, _ := strconv.ParseInt(match[1]+match[3], 10, 32)
			s.numbers['z'], s.hasOffset, rest, isValid = int32(hours*3600+minutes*60), true, text[len(match[0]):], true
		}
	case 'Z':
		name := strings.ToUpper(zoneTextPattern.FindString(text))
		if name == "UTC" || name == "GMT" {
			s.hasOffset = true
		} else {
			s.abbreviation = name
		}
		rest, isValid = text[len(name):], name != "" || text == "" // cutAbbreviation has removed a last one.
	default:
		limits := getNumberLimits(directive)
		digits := strings.TrimLeft(text, " ")
		count := min(CountLeadingDigits(digits), limits.width)
		number, err := strconv.ParseInt(digits[:count], 10, 32)
		hasWidth := count == limits.width || (!element.isFixedWidth && directive != 'Y' && directive != 'y')
		s.numbers[directive], rest, isValid = int32(number), digits[count:], err == nil && hasWidth && int(number) >= limits.minimum && int(number) <= limits.maximum
	}
	return rest, isValid
}

func cutLiteral(text, literal string) (rest string, isFound bool) {
	for _, character := range literal {
		expected := string(character)
		switch {
		case unicode.IsSpace(character):
			text = strings.TrimLeftFunc(text, unicode.IsSpace)
		case len(text) >= len(expected) && strings.EqualFold(text[:len(expected)], expected):
			text = text[len(expected):]
		default:
			return "", false
		}
	}
	return text, true
}

// cutName returns the index of the name, whole or in three letters, with which text begins.
func cutName(text string, nameCount int, getName func(index int) string) (_ int32, rest string, isFound bool) {
	for index := range nameCount {
		name := getName(index)
		for _, spelling := range []string{name, name[:min(len(name), 3)]} {
			if rest, isFound := cutLiteral(text, spelling); isFound {
				return int32(index), rest, true
			}
		}
	}
	return 0, "", false
}
