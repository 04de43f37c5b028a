package timeparse

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// These match the result of separateWords.
var (
	localNamePattern = regexp.MustCompile(
		`\b((?i:local|lokal|ortszeit|([CE]ES?T|MES?Z|[CEMP][DS]T|BST|AE[DS]T)\b|(UTC|GMT) ?[-+] ?0?[1-9])|[CEMW]ES?[TZ]\b)`)
	utcNamePattern   = regexp.MustCompile(`(?i)\b(utc|gmt)|(utc|[^m]gmt)\b`)
	estimatedPattern = regexp.MustCompile(`\b[Ee]st\b`)
	// conversionNamePattern matches a name whose values may have been converted from UTC, as in utc_to_berlin and utc_est.
	conversionNamePattern = regexp.MustCompile(`(?i)(utc|(^|[^m])gmt)\W*((to\b|2|>|→)\W*\pL|est\b)`)
	easternNamePattern    = regexp.MustCompile(`(?i)(utc|gmt) to est$`)
	// sourceZonePattern matches the words before UTC in a name whose values were converted to it, as in cet_to_utc.
	sourceZonePattern = regexp.MustCompile(`(?i)^.*(?:\b(?:to|as|in)\b|2|>|→)\W*(utc|gmt)`)
	// utcSuffixPattern matches a final conversion from a zone's abbreviation, which is certain enough to need no flag.
	utcSuffixPattern = regexp.MustCompile(`(?i)\b[a-z]{2,3}[tz]\W+(to|2|>|→)\W*(utc|gmt)\W*$`)
	// offsetNamePattern captures a number that may be the hours of an offset, as in utc8.
	offsetNamePattern = regexp.MustCompile(`(?i)(?:utc|gmt) ?(?:plus|minus|[−–])? ?0?([1-9]|1[0-4])(?:00|30|45)?\b`)
)

var camelCasePattern = regexp.MustCompile(`([a-z])([A-Z])|([A-Z])([A-Z][a-z])`)

// separateWords returns "start Local" for startLocal and start_Local.
func separateWords(columnName string) string {
	return camelCasePattern.ReplaceAllString(strings.ReplaceAll(columnName, "_", " "), "$1$3 $2$4")
}

// isLocalName reports whether words name a local time. Beside UTC, est means estimated, except in utc_to_est.
func isLocalName(words string) bool {
	if utcNamePattern.MatchString(words) && !easternNamePattern.MatchString(words) {
		words = estimatedPattern.ReplaceAllString(words, "")
	}
	return localNamePattern.MatchString(words)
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
	// IsZoneAssumed is set if neither the text nor the user has named a zone.
	IsZoneAssumed bool
	// IsShiftedByOption is set if the text has no zone, and Options.TimeZone gives it an offset other than 0.
	IsShiftedByOption bool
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
	switch start, end := t.Earlier.ZoneBounds(); {
	case t.IsRepeated():
		return end, 0
	case t.Earlier.Sub(start) < transitionWindow:
		return start, 1
	case end.Sub(t.Earlier) < transitionWindow:
		return end, -1
	default:
		return time.Time{}, 0
	}
}

// resolveLocalTime returns the instants at which location's clocks show what
// wallClock shows in UTC, and its zone has abbreviation, unless that is empty.
func resolveLocalTime(wallClock time.Time, location *time.Location, abbreviation string) (Result, error) {
	resolved := Result{WallClock: wallClock}
	for _, distance := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
		_, offset := wallClock.Add(distance).In(location).Zone()
		candidate := wallClock.Add(-time.Duration(offset) * time.Second).In(location)
		if name, actualOffset := candidate.Zone(); actualOffset != offset || (abbreviation != "" && name != abbreviation) {
			continue
		}
		if resolved.Earlier.IsZero() {
			resolved.Earlier = candidate
		}
		resolved.Later = candidate
	}
	switch {
	case !resolved.Earlier.IsZero():
		return resolved, nil
	case abbreviation != "":
		return resolved, fmt.Errorf("has the abbreviation %s, which %s does not use at that time; pass its zone as --time-zone", abbreviation, location)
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
	parsed.IsZoneAssumed, parsed.IsShiftedByOption = false, false
	_, offset := parsed.Earlier.Zone()
	if _, zoneOffset := parsed.Earlier.In(p.suffixLocation).Zone(); err == nil && offset != zoneOffset && !strings.HasSuffix(text, "Z") {
		err = fmt.Errorf("has an offset that %s does not have at that time", zoneName)
	}
	return parsed, err
}

// CheckOptionZone refuses Options.TimeZone for a column whose name says that it is in UTC,
// unless the name also has the hours of instant's offset.
func (p *Parser) CheckOptionZone(columnName string, instant time.Time) error {
	words := separateWords(columnName)
	_, offsetSeconds := instant.In(p.location).Zone()
	if match := offsetNamePattern.FindStringSubmatch(words); match != nil && match[1] == strconv.Itoa(max(offsetSeconds, -offsetSeconds)/3600) {
		return nil
	}
	if utcNamePattern.MatchString(words) && !isLocalName(sourceZonePattern.ReplaceAllString(words, "$1")) && !p.isZoneForced {
		return ContradictionError{fmt.Errorf("has no UTC offset, and the column's name says UTC, but --time-zone is %s; pass --time-zone UTC, or --force-time-zone", p.location)}
	}
	return nil
}

// CheckAssumedZone refuses UTC for text if the name of its column contradicts that.
func (p *Parser) CheckAssumedZone(columnName, text string) error {
	switch words := separateWords(columnName); {
	case isLocalName(utcSuffixPattern.ReplaceAllString(words, "$2")):
		return ContradictionError{errors.New("has no UTC offset, and the column's name says that it is a local time; pass --time-zone")}
	case offsetNamePattern.MatchString(words):
		return ContradictionError{errors.New("has no UTC offset, and the number in the column's name may be one; pass --time-zone")}
	case conversionNamePattern.MatchString(words):
		return ContradictionError{errors.New("has no UTC offset, and the column's name may mean a conversion from UTC; pass --time-zone")}
	case !p.hasWarnedOfZone && !utcNamePattern.MatchString(words):
		p.hasWarnedOfZone = true
		p.reportWarning(fmt.Sprintf("%s %.64q has no zone and is read as UTC; pass --time-zone, such as Europe/Berlin or UTC", columnName, text))
	}
	return nil
}
