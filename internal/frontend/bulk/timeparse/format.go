package timeparse

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"
)

var (
	directivePattern   = regexp.MustCompile(`(?s)%[-:_0#]?[EO]?(.?)`)
	literalWordPattern = regexp.MustCompile(`[A-Z][A-Za-z]+(/[A-Z][-_A-Za-z]+)+|\pL+`)
	// utcWordPattern matches a name of UTC, also after a unit, as in 14h30m00sZ.
	utcWordPattern = regexp.MustCompile(`^(?i:Z|Zulu|UT|(Etc/)?(UTC|GMT))$|^[a-z]+(Z|UTC|GMT)$`)
	// abbreviationPattern matches CET, and genericZonePattern ET, which stands for EST or EDT.
	abbreviationPattern = regexp.MustCompile(`^[A-Z]{3,5}$`)
	genericZonePattern  = regexp.MustCompile(`^[CEMP]T$`)
	// literalOffsetPattern matches a UTC offset in the result of formatPattern. A minus sign also
	// separates numbers, as in %H-%M-00, so it counts only after a zone or a clock without one, or before hours and minutes.
	literalOffsetPattern = regexp.MustCompile(`[+−] ?\d|(?:(?i:UTC?|GMT)|%[Zzfp]|(?::|%[HM])(?:%[MS]|\d\d)[.,\d]*)[ (\[]*- ?\d|%[HMS][ (\[]*-\d{4}|-\d\d:\d\d`)
	offsetPattern        = regexp.MustCompile(`([-+−]) ?(\d\d??):?(\d\d)?(?:\D|$)`)
)

// checkLiteralZone refuses literal text of a strptime pattern that names a zone other than UTC and location.
func checkLiteralZone(format string, location *time.Location) (isUTC bool, _ error) {
	winterAbbreviation, _ := time.Date(2024, time.January, 1, 0, 0, 0, 0, location).Zone()
	for _, word := range literalWordPattern.FindAllString(directivePattern.ReplaceAllString(format, " "), -1) {
		switch {
		case utcWordPattern.MatchString(word):
			isUTC = true
		case abbreviationPattern.MatchString(word):
			return false, fmt.Errorf("expected %%Z in place of the zone %s", word)
		case strings.Contains(word, "/") && word != location.String(), genericZonePattern.MatchString(word) && winterAbbreviation != word[:1]+"ST":
			return false, fmt.Errorf("expected a --time-zone that matches its zone %s, not %s", word, location)
		}
	}
	return isUTC, nil
}

// formatPattern returns the text of p, without synonyms and flags.
func formatPattern(p pattern) (format string) {
	for _, element := range p {
		if format += element.literal; element.directive != 0 {
			format += "%" + string(element.directive)
		}
	}
	return format
}

// findLiteralOffset returns the zone of a UTC offset in the literal text of p, or nil. Such text may also be
// a part of the clock, so location must have that offset, unless it is zero and follows a name of UTC.
func findLiteralOffset(p pattern, hasLiteralUTC bool, location *time.Location) (*time.Location, error) {
	const maxOffset = 14 * time.Hour
	format := formatPattern(p)
	for _, match := range literalOffsetPattern.FindAllStringIndex(format, -1) {
		parts := offsetPattern.FindStringSubmatch(format[match[0]:])
		if parts == nil {
			return nil, errors.New("expected an offset of hours and minutes after its sign")
		}
		sign := strings.Replace(parts[1], "−", "-", 1)
		offset, _ := time.ParseDuration(fmt.Sprintf("%s%sh0%sm", sign, parts[2], parts[3])) // It has only digits.
		// Minus zero is midnight after a date, or the seconds after a clock.
		isClockText := offset == 0 && sign == "-" && (!p.hasDirective('H') && !p.hasDirective('I') || parts[3] == "" && !p.hasDirective('S'))
		if offset.Abs() > maxOffset || isClockText {
			continue
		} else if offset == 0 && hasLiteralUTC {
			return nil, nil
		} else if offset != 0 && (p.hasDirective('Z') || p.hasDirective('z')) {
			return nil, errors.New("expected the literal text of the zone before its offset, and neither %Z nor %z")
		}
		name := fmt.Sprintf("UTC%s%s:%02s", sign, parts[2], parts[3])
		for _, month := range []time.Month{time.January, time.July} {
			if _, seconds := time.Date(2024, month, 1, 0, 0, 0, 0, location).Zone(); seconds != int(offset.Seconds()) {
				return nil, fmt.Errorf("expected --time-zone %s for its offset, or directives such as %%z in place of it", name)
			}
		}
		return time.FixedZone(name, int(offset.Seconds())), nil // location may have had other offsets in other years.
	}
	return nil, nil
}

// checkDateOrder refuses a dateOrder that contradicts p.
func checkDateOrder(p pattern, dateOrder string) error {
	format := formatPattern(p)
	yearIndex, monthIndex, dayIndex := strings.Index(strings.ToLower(format), "%y"), strings.Index(format, "%m"), strings.Index(format, "%d")
	if dateOrder != "" && min(monthIndex, dayIndex) >= 0 && yearIndex > max(monthIndex, dayIndex) && (dayIndex < monthIndex) != (dateOrder == DayFirst) {
		return fmt.Errorf("which is %s and contradicts --date-order %s", format, dateOrder)
	}
	return nil
}
