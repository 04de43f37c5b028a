package bulk

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// The values of ImportOptions.DateOrder.
const (
	dayFirst   = "dmy"
	monthFirst = "mdy"
)

var yearLastPattern = regexp.MustCompile(`^(\d\d?)[-./](\d\d?)[-./](\d{4})(.*)$`)

type timeLayout struct {
	layout  string
	hasZone bool
}

// timeParser reads the spellings of a time that have exactly one meaning.
type timeParser struct {
	location  *time.Location
	dateOrder string
	// layouts has the most recently matched layout first.
	layouts []timeLayout
}

func newTimeParser(zoneName, dateOrder string) (*timeParser, error) {
	if dateOrder != "" && dateOrder != dayFirst && dateOrder != monthFirst {
		return nil, fmt.Errorf("--date-order is %q, expected %s or %s", dateOrder, dayFirst, monthFirst)
	}
	location, err := time.LoadLocation(zoneName)
	if err != nil {
		return nil, fmt.Errorf("--time-zone: %w", err)
	}
	parser := &timeParser{location: location, dateOrder: dateOrder}
	for _, date := range []string{
		"2006-1-2", "2006/1/2", "2006.1.2", "2 Jan 2006", "2-Jan-2006", "2 January 2006", "Jan 2, 2006", "Jan 2 2006", "January 2, 2006",
	} {
		parser.layouts = append(parser.layouts, timeLayout{date, false})
		for _, separator := range []string{"T", " ", ", "} {
			for _, clock := range []string{"15:04:05", "15:04", "3:04:05 PM", "3:04 PM", "3:04:05 pm", "3:04 pm"} {
				for _, zone := range []string{"", "Z07:00", "Z0700", "Z07", " Z07:00", " Z0700", " UTC", " GMT"} {
					parser.layouts = append(parser.layouts, timeLayout{date + separator + clock + zone, zone != ""})
				}
			}
		}
	}
	return parser, nil
}

func (p *timeParser) parseTime(text string) (time.Time, error) {
	digitCount := countLeadingDigits(text)
	if digitCount == len(text) {
		return parseUnixTime(text)
	}
	if digitCount <= 2 {
		var err error
		if text, err = p.moveYearFirst(text); err != nil {
			return time.Time{}, err
		}
	}
	for index, candidate := range p.layouts {
		if parsed, err := time.Parse(candidate.layout, text); err == nil {
			p.layouts[0], p.layouts[index] = candidate, p.layouts[0]
			if candidate.hasZone || p.location == time.UTC {
				return parsed, nil
			}
			return p.resolveLocalTime(parsed)
		}
	}
	return time.Time{}, errors.New("is not a valid date with a four-digit year, such as 2024-01-31 14:30:00")
}

// parseUnixTime refuses other lengths, which may be spreadsheet serial numbers
// or dates without separators.
func parseUnixTime(digits string) (time.Time, error) {
	number, _ := strconv.ParseInt(digits, 10, 64)
	switch len(digits) {
	case 9, 10:
		return time.Unix(number, 0), nil
	case 13:
		return time.UnixMilli(number), nil
	default:
		return time.Time{}, errors.New("is neither Unix seconds (9 or 10 digits) nor milliseconds (13 digits); format the column as a date")
	}
}

// moveYearFirst rewrites 31/01/2024 as 2024-01-31, and returns other text unchanged.
func (p *timeParser) moveYearFirst(text string) (string, error) {
	match := yearLastPattern.FindStringSubmatch(text)
	if match == nil {
		return text, nil
	}
	first, _ := strconv.Atoi(match[1])
	second, _ := strconv.Atoi(match[2])
	day, month := match[1], match[2]
	switch {
	case p.dateOrder == "" && first <= 12 && second <= 12 && first != second:
		return "", fmt.Errorf("may have the day or the month first; pass --date-order %s or %s", dayFirst, monthFirst)
	case p.dateOrder == monthFirst || (p.dateOrder == "" && second > 12):
		day, month = month, day
	}
	return match[3] + "-" + month + "-" + day + match[4], nil
}

// resolveLocalTime returns the only instant at which the location's clocks show
// what wallClock shows in UTC.
func (p *timeParser) resolveLocalTime(wallClock time.Time) (time.Time, error) {
	var resolved time.Time
	for _, distance := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
		_, offset := wallClock.Add(distance).In(p.location).Zone()
		candidate := wallClock.Add(-time.Duration(offset) * time.Second)
		if _, actualOffset := candidate.In(p.location).Zone(); actualOffset != offset {
			continue
		}
		if !resolved.IsZero() && !resolved.Equal(candidate) {
			return resolved, fmt.Errorf("occurs twice in %s; add its UTC offset", p.location)
		}
		resolved = candidate
	}
	if resolved.IsZero() {
		return resolved, fmt.Errorf("does not occur in %s", p.location)
	}
	return resolved, nil
}

func countLeadingDigits(text string) int {
	if index := strings.IndexFunc(text, func(r rune) bool { return r < '0' || r > '9' }); index >= 0 {
		return index
	}
	return len(text)
}
