package value

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// Durations in microseconds.
const (
	Second int64 = 1_000_000
	Minute       = 60 * Second
	Hour         = 60 * Minute
	Day          = 24 * Hour
)

// Dates and timestamps are from 0001-01-01 to 9999-12-31, without the infinities.
const minDay, maxDay = -719_162, 2_932_896

// CheckTimestamp returns a timestamp, with or without time zone, if it is in the supported range.
func CheckTimestamp(microseconds int64) Value {
	CheckDate(DivideDown(microseconds, Day))
	return NewInteger(microseconds)
}

// CheckDate returns a date if it is in the supported range.
func CheckDate(days int64) Value {
	if days < minDay || days > maxDay {
		panic(Errorf(DatetimeFieldOverflow, "date or timestamp out of range, expected a year from 1 to 9999"))
	}
	return NewInteger(days)
}

// DivideDown divides by a positive divisor, and rounds toward negative infinity.
func DivideDown(dividend, divisor int64) int64 {
	if dividend%divisor < 0 {
		return dividend/divisor - 1
	}
	return dividend / divisor
}

// RoundDown returns the greatest multiple of a positive unit that is at most number.
func RoundDown(number, unit int64) int64 { return DivideDown(number, unit) * unit }

// SplitLocal returns the calendar fields of a timestamp without time zone.
func SplitLocal(local int64) time.Time { return time.UnixMicro(local).UTC() }

// ComposeDate returns midnight of a date, whose fields must be in their ranges.
func ComposeDate(year, month, day int64) int64 {
	date := time.Date(int(year), time.Month(month), int(day), 0, 0, 0, 0, time.UTC)
	if year < 1 || year > 9999 || int64(date.Month()) != month || int64(date.Day()) != day || int64(date.Year()) != year {
		panic(Errorf(DatetimeFieldOverflow, "date field value out of range: %d-%02d-%02d", year, month, day))
	}
	return date.UnixMicro()
}

const timePatternText = `(\d\d?):(\d\d)(?::(\d\d)(\.\d{1,9})?)?`
const offsetPatternText = `([-+])(\d\d?)(?::?([0-5]\d)(?::([0-5]\d))?)?`

var (
	timePattern      = regexp.MustCompile(`^` + timePatternText + `(?: *` + offsetPatternText + `)?$`)
	timestampPattern = regexp.MustCompile(`^(\d{4})-(\d\d?)-(\d\d?)(?:(?: +|T)` + timePatternText + ` *| +|$)` +
		`(?:` + offsetPatternText + `|(Z|UTC|GMT|[A-Z]\w+/[\w/]+))?$`)
	relativeDays = map[string]int64{"yesterday": -1, "today": 0, "tomorrow": 1}
)

// otherFormatPattern finds a text that PostgreSQL, which knows many more formats, may accept.
var otherFormatPattern = regexp.MustCompile(`(?i)\d|infinity|epoch|now|allballs`)

func newFormatError(text, expectedFormat string) *Error {
	if otherFormatPattern.MatchString(text) {
		return Errorf(FeatureNotSupported, "the format of %.100q is not supported, expected %s", text, expectedFormat)
	}
	return Errorf(InvalidDatetimeFormat, "invalid input syntax %.100q, expected %s", text, expectedFormat)
}

// parseDigits returns 0 for an empty text.
func parseDigits(text string) int64 {
	number, _ := strconv.ParseInt(text, 10, 64)
	return number
}

func parseFraction(text string) int64 {
	fraction, _ := strconv.ParseFloat("0"+text, 64)
	return int64(math.RoundToEven(fraction * 1e6))
}

// composeTime takes the groups of timePatternText.
func composeTime(text string, groups []string) int64 {
	minutes, seconds := parseDigits(groups[1]), parseDigits(groups[2])
	microseconds := parseDigits(groups[0])*Hour + minutes*Minute + seconds*Second + parseFraction(groups[3])
	if minutes > 59 || seconds > 60 || microseconds > Day {
		panic(Errorf(DatetimeFieldOverflow, "date/time field value out of range: %.100q", text))
	}
	return microseconds
}

// composeOffset takes the groups of offsetPatternText.
func composeOffset(text string, groups []string) int64 {
	offset := parseDigits(groups[1])*Hour + parseDigits(groups[2])*Minute + parseDigits(groups[3])*Second
	if offset >= 16*Hour {
		panic(Errorf("22009", "time zone displacement out of range: %.100q", text))
	}
	return parseDigits(groups[0]+"1") * offset
}

// parseDatetime returns the date's midnight and the time of day as written, and the instant that they name.
func parseDatetime(c *Context, text string) (midnight, timeOfDay, instant int64) {
	trimmed := trimSpace(text)
	if trimmed == "epoch" {
		return 0, 0, 0
	}
	match := timestampPattern.FindStringSubmatch(trimmed)
	if match == nil {
		midnight = RoundDown(ConvertToLocal(c.Now, c.Location), Day)
		days, isRelative := relativeDays[strings.ToLower(trimmed)]
		if !isRelative {
			panic(newFormatError(text, "ISO 8601 such as 2027-01-31 12:00:00+01"))
		}
		return midnight + days*Day, 0, ConvertToInstant(midnight+days*Day, c.Location)
	}
	midnight, timeOfDay = ComposeDate(parseDigits(match[1]), parseDigits(match[2]), parseDigits(match[3])), composeTime(text, match[4:8])
	if match[8] != "" {
		return midnight, timeOfDay, midnight + timeOfDay - composeOffset(text, match[8:12])
	}
	location := c.Location
	if match[12] != "" {
		location = FindLocation(match[12])
	}
	return midnight, timeOfDay, ConvertToInstant(midnight+timeOfDay, location)
}

func parseDate(c *Context, text string) Value {
	midnight, _, _ := parseDatetime(c, text)
	return NewInteger(midnight / Day)
}

func parseTimestamp(c *Context, text string) Value {
	midnight, timeOfDay, _ := parseDatetime(c, text)
	return CheckTimestamp(midnight + timeOfDay)
}

func parseTimestamptz(c *Context, text string) Value {
	_, _, instant := parseDatetime(c, text)
	return CheckTimestamp(instant)
}

func parseTime(_ *Context, text string) Value {
	match := timePattern.FindStringSubmatch(trimSpace(text))
	if match == nil {
		panic(newFormatError(text, "HH:MM or HH:MM:SS"))
	}
	timeOfDay := composeTime(text, match[1:5])
	composeOffset(text, match[5:]) // JDBC sends one. PostgreSQL checks its range, and ignores it.
	return NewInteger(timeOfDay)
}

func appendDate(_ *Context, buffer []byte, v Value) []byte {
	return SplitLocal(CheckDate(v.GetInteger()).GetInteger()*Day).AppendFormat(buffer, time.DateOnly)
}

func appendTwoDigits(buffer []byte, number uint64) []byte {
	if number < 10 {
		buffer = append(buffer, '0')
	}
	return strconv.AppendUint(buffer, number, 10)
}

// appendTime also formats an interval's microseconds, whose sign it omits.
func appendTime(_ *Context, buffer []byte, v Value) []byte {
	microseconds := uint64(max(v.GetInteger(), -v.GetInteger()))
	buffer = appendTwoDigits(buffer, microseconds/uint64(Hour))
	buffer = appendTwoDigits(append(buffer, ':'), microseconds/uint64(Minute)%60)
	buffer = appendTwoDigits(append(buffer, ':'), microseconds/uint64(Second)%60)
	if fraction := microseconds % uint64(Second); fraction != 0 {
		buffer = append(buffer, strings.TrimRight(fmt.Sprintf(".%06d", fraction), "0")...)
	}
	return buffer
}

func appendTimestamp(c *Context, buffer []byte, v Value) []byte {
	days := DivideDown(v.GetInteger(), Day)
	return appendTime(c, append(appendDate(c, buffer, NewInteger(days)), ' '), NewInteger(v.GetInteger()-days*Day))
}

func appendTimestamptz(c *Context, buffer []byte, v Value) []byte {
	offset, sign := ConvertToLocal(v.GetInteger(), c.Location)-v.GetInteger(), byte('+')
	if offset < 0 {
		sign = '-'
	}
	buffer = appendTime(c, append(appendTimestamp(c, buffer, NewInteger(v.GetInteger()+offset)), sign), NewInteger(offset))
	for _, unit := range []int64{Minute, Hour} {
		if offset%unit == 0 {
			buffer = buffer[:len(buffer)-len(":00")]
		}
	}
	return buffer
}
