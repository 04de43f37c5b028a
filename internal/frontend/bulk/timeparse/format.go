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
