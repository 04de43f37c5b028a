package timeparse

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/timezone"
)

// These match the result of separateWords.
var (
	utcNamePattern = regexp.MustCompile(`(?i)\b(utc|gmt)|(utc|[^m]gmt)\b`)
	// plainUTCNamePattern matches a name that is too short to say anything but UTC.
	plainUTCNamePattern = regexp.MustCompile(`(?i)^(\pL+ )?\W?(utc|gmt)\W?$|^(utc|gmt) ?(date|time|stamp| )+$`)
	// offsetNamePattern captures the sign, which may be absent, the hours and the minutes of an offset, as in UTC-5, utc8 and (+05:30).
	offsetNamePattern = regexp.MustCompile(`(?i)(?:(?:utc|(?:^|[^m])gmt) ?([-+−–]|plus|minus)? ?|[ (\[]([-+−]))(0?\d|1[0-4])(?:[:. ]?(00|30|45)|([.,]5))?h?\b`)
)

var camelCasePattern = regexp.MustCompile(`([a-z])([A-Z])|([A-Z])([A-Z][a-z])`)

// separateWords returns "start Local" for startLocal and start_Local.
func separateWords(columnName string) string {
	return camelCasePattern.ReplaceAllString(strings.ReplaceAll(columnName, "_", " "), "$1$3 $2$4")
}

// transitionWindow is the distance from a daylight saving transition within
// which a line shows whether its series ascends or descends.
const transitionWindow = 6 * time.Hour

// Result is the meaning of a time's text.
type Result struct {
	// Earlier and Later differ only for a local time that occurs twice.
	Earlier, Later time.Time
	// WallClock is zero unless the text is a local time. It then shows that time in UTC.
	WallClock time.Time
	Zone      ImpliedZone
}

// ImpliedZone is the offset that a time without a zone of its own gets from Options.TimeZone or by default.
type ImpliedZone struct {
	IsImplied     bool
	OffsetSeconds int
}

func newExactTime(instant time.Time) Result { return Result{Earlier: instant, Later: instant} }

// IsRepeated reports whether t is a local time that occurs twice.
func (t *Result) IsRepeated() bool { return !t.Earlier.Equal(t.Later) }

// FindTransition returns the zone transition near a local time, or the zero
// time. phase is -1 before the repeated interval, 0 in it and 1 after it.
func (t *Result) FindTransition() (transition time.Time, phase int) {
	if t.WallClock.IsZero() {
		return time.Time{}, 0
	}
	switch start, end := t.Later.ZoneBounds(); {
	case t.IsRepeated():
		return start, 0
	case t.Earlier.Sub(start) < transitionWindow:
		return start, 1
	case end.Sub(t.Earlier) < transitionWindow:
		return end, -1
	default:
		return time.Time{}, 0
	}
}

// resolveLocalTime returns the instants at which location's clocks show what
// wallClock shows in UTC, and its zone has abbreviation, unless that is empty. The
// end of an interval may also be shown by the clocks of the moment before it.
func (p *Parser) resolveLocalTime(wallClock time.Time, location *time.Location, abbreviation string) (Result, error) {
	resolved, isFound := Result{WallClock: wallClock}, false
	for _, distance := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
		_, offset := wallClock.Add(distance).In(location).Zone()
		candidate := wallClock.Add(-time.Duration(offset) * time.Second).In(location)
		hasZone := func(instant time.Time) bool {
			name, actualOffset := instant.Zone()
			return actualOffset == offset && (abbreviation == "" || name == abbreviation)
		}
		if !hasZone(candidate) && (!p.isIntervalEnd || !hasZone(candidate.Add(-time.Nanosecond))) {
			continue
		}
		if !isFound {
			isFound, resolved.Earlier, resolved.Zone = true, candidate, ImpliedZone{IsImplied: abbreviation == "", OffsetSeconds: offset}
		}
		resolved.Later = candidate
	}
	switch {
	case isFound:
		return resolved, nil
	case abbreviation != "":
		return resolved, fmt.Errorf("has the abbreviation %s, which %s does not use at that time; pass its zone as --time-zone", abbreviation, location)
	case !p.isIntervalEnd:
		return resolved, fmt.Errorf("does not occur in %s; pass --interval-end if times are the ends of intervals, or a fixed offset as --time-zone if they ignore daylight saving time", location)
	default:
		return resolved, fmt.Errorf("does not occur in %s", location)
	}
}

// cutAbbreviation removes a last word such as CEST. The layouts read UTC and GMT.
func cutAbbreviation(text string) (rest, abbreviation string) {
	rest = strings.TrimRightFunc(text, func(r rune) bool { return r >= 'A' && r <= 'Z' })
	abbreviation = text[len(rest):]
	if len(abbreviation) < 3 || abbreviation == "UTC" || abbreviation == "GMT" || !strings.HasSuffix(rest, " ") {
		return text, ""
	}
	return rest[:len(rest)-1], abbreviation
}

// parseZonedTime reads the two parts of 2024-03-15T14:30:00+01:00[Europe/Berlin].
func (p *Parser) parseZonedTime(text, zoneName string) (Result, error) {
	if p.suffixLocation == nil || p.suffixLocation.String() != zoneName {
		location, err := time.LoadLocation(zoneName)
		if err != nil {
			return Result{}, fmt.Errorf("has the unknown zone %.64q", zoneName)
		}
		p.suffixLocation = location
	}
	parsed, err := p.parseDate(text, p.suffixLocation)
	parsed.Zone = ImpliedZone{}
	_, offset := parsed.Earlier.Zone()
	if _, zoneOffset := parsed.Earlier.In(p.suffixLocation).Zone(); err == nil && offset != zoneOffset && !strings.HasSuffix(text, "Z") {
		err = fmt.Errorf("has an offset that %s does not have at that time", zoneName)
	}
	return parsed, err
}

// IsUTCName reports whether a column's name says that its times are in UTC, and nothing else about their zone.
func IsUTCName(columnName string) bool {
	return plainUTCNamePattern.MatchString(separateWords(columnName))
}

// CheckImpliedZone refuses zone for a column if it is only the default, or if the column's name has another offset.
func (p *Parser) CheckImpliedZone(columnName string, zone ImpliedZone) error {
	words := separateWords(columnName)
	nameSeconds, hasSign, hasOffset := parseNameOffset(words)
	claimsOffset := hasOffset || utcNamePattern.MatchString(words)
	switch {
	case p.isZoneAssumed && !IsUTCName(columnName):
		return ContradictionError{errors.New("has no UTC offset; pass --time-zone, such as Europe/Berlin, UTC or UTC-5")}
	case claimsOffset && !p.isZoneForced && nameSeconds != zone.OffsetSeconds && (hasSign || -nameSeconds != zone.OffsetSeconds):
		return ContradictionError{fmt.Errorf("has no UTC offset, and the column's name says %s, but --time-zone %s is %s at that time; pass --time-zone %[1]s, or --force-time-zone",
			timezone.FormatOffset(nameSeconds), p.location, timezone.FormatOffset(zone.OffsetSeconds))}
	default:
		return nil
	}
}

// parseNameOffset returns the UTC offset in the words of a column's name.
func parseNameOffset(words string) (seconds int, hasSign, isFound bool) {
	for _, match := range offsetNamePattern.FindAllStringSubmatch(words, -1) {
		if match[2] != "" && match[4] == "" { // Without UTC, only a number with minutes is an offset.
			continue
		}
		hours, _ := strconv.Atoi(match[3])
		minutes, _ := strconv.Atoi(match[4]) // Absent minutes are 0.
		if match[5] != "" {
			minutes = 30
		}
		sign := strings.ToLower(match[1] + match[2])
		if seconds = hours*3600 + minutes*60; sign != "" && sign != "+" && sign != "plus" {
			seconds = -seconds
		}
		return seconds, sign != "", true
	}
	return 0, false, false
}
