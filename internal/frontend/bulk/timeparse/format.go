package timeparse

import (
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
	// literalOffsetPattern matches a UTC offset in the result of formatPattern. A minus sign also separates
	// numbers, as in %H-%M-00, so it counts after a zone or a clock with a colon, or before hours and minutes.
	literalOffsetPattern = regexp.MustCompile(`[+−] ?\d|(?:(?i:UTC?|GMT)|%[Zzfp]|:(?:%[MS]|\d\d)[.,\d]*)[ (\[]*- ?\d|%[HMS][ (\[]*-\d\d:?\d\d`)
	offsetPattern        = regexp.MustCompile(`([-+−]) ?(\d\d?):?(\d\d)?`)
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

// checkLiteralOffset refuses literal text of p that is a UTC offset, unless location has that offset all year.
// isUTC is hasLiteralUTC, unless another offset follows that word.
func checkLiteralOffset(p pattern, hasLiteralUTC bool, location *time.Location) (isUTC bool, _ error) {
	format := formatPattern(p)
	match := literalOffsetPattern.FindStringIndex(format)
	if match == nil {
		return hasLiteralUTC, nil
	}
	parts := offsetPattern.FindStringSubmatch(format[match[0]:])
	sign := strings.Replace(parts[1], "−", "-", 1)
	offset, _ := time.ParseDuration(fmt.Sprintf("%s%sh0%sm", sign, parts[2], parts[3])) // It has only digits.
	if offset == 0 && hasLiteralUTC {
		return true, nil
	}
	if offset != 0 && (p.hasDirective('Z') || p.hasDirective('z')) {
		return false, fmt.Errorf("expected the literal text of the zone before the offset %s, and neither %%Z nor %%z", parts[0])
	}
	for _, month := range []time.Month{time.January, time.July} {
		if _, seconds := time.Date(2024, month, 1, 0, 0, 0, 0, location).Zone(); seconds != int(offset.Seconds()) {
			return false, fmt.Errorf("expected --time-zone UTC%s%s:%02s for its offset, or %%z in place of it", sign, parts[2], parts[3])
		}
	}
	return false, nil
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
