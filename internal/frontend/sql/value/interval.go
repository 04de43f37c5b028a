package value

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// Interval has three independent fields, because the lengths of a month and a day vary.
type Interval struct{ Months, Days, Microseconds int64 }

// maxIntervalMicroseconds is half of PostgreSQL's limit, so that the sum of two cannot overflow.
const maxIntervalMicroseconds = math.MaxInt64 / 2

func newIntervalRangeError() *Error { return Errorf(DatetimeFieldOverflow, "interval out of range") }

// Add returns the sum of each field.
func (i Interval) Add(other Interval) Interval {
	i = Interval{i.Months + other.Months, i.Days + other.Days, i.Microseconds + other.Microseconds}
	if max(i.Months, -i.Months, i.Days, -i.Days) > math.MaxInt32 || max(i.Microseconds, -i.Microseconds) > maxIntervalMicroseconds {
		panic(newIntervalRangeError())
	}
	return i
}

// Negate returns the negation of each field.
func (i Interval) Negate() Interval { return Interval{-i.Months, -i.Days, -i.Microseconds} }

// normalize returns days and the microseconds of a partial day, where a month has 30 days.
func (i Interval) normalize() [2]int64 {
	days := DivideDown(i.Microseconds, Day)
	return [2]int64{30*i.Months + i.Days + days, i.Microseconds - days*Day}
}

func truncateField(field float64) int64 {
	if !(math.Abs(field) < maxIntervalMicroseconds) {
		panic(newIntervalRangeError())
	}
	return int64(field)
}

// Scale applies a multiplication or division to each field, and carries fractions into the smaller fields.
func (i Interval) Scale(scaleField func(int64) float64) Interval {
	roundToMicros := func(number float64) float64 { return math.RoundToEven(number*1e6) / 1e6 }
	months, days := scaleField(i.Months), scaleField(i.Days)
	result := Interval{Months: truncateField(months), Days: truncateField(days)}
	carriedDays := roundToMicros((months - math.Trunc(months)) * 30)
	carriedSeconds := roundToMicros((days - math.Trunc(days) + carriedDays - math.Trunc(carriedDays)) * 86400)
	wholeDays := math.Trunc(carriedSeconds / 86400)
	result.Days += int64(wholeDays) + int64(carriedDays)
	result.Microseconds = truncateField(math.RoundToEven(scaleField(i.Microseconds) + float64((carriedSeconds-wholeDays*86400)*1e6)))
	return Interval{}.Add(result)
}

// AddTo adds i to a timestamp. Months and days are those of location's calendar.
func (i Interval) AddTo(instant int64, location *time.Location) Value {
	if i.Months != 0 {
		CheckDate(i.Months / 1000)
		local := ConvertToLocal(instant, location)
		year, month, day := SplitLocal(local).Date()
		lastDay := time.Date(year, month+time.Month(i.Months)+1, 0, 0, 0, 0, 0, time.UTC)
		days := CheckDate(lastDay.Unix()/86400 - int64(max(lastDay.Day()-day, 0))).GetInteger()
		instant = ConvertToInstant(days*Day+local-RoundDown(local, Day), location)
	}
	if i.Days != 0 {
		CheckDate(DivideDown(instant, Day) + i.Days)
		instant = ConvertToInstant(ConvertToLocal(instant, location)+i.Days*Day, location)
	}
	return CheckTimestamp(instant + i.Microseconds)
}

var (
	// intervalFieldPattern matches a sign, and then a time of day or a number with an optional unit.
	intervalFieldPattern = regexp.MustCompile(`^(?:([-+]) *)?(?:(\d{1,9}):([0-5]?\d)(?::([0-5]?\d)(\.\d{1,9})?)?|(\d{1,18})(\.\d{1,15})?(?: *([a-z]+))?)(?: +|$)`)
	// UnitNames maps each spelling of a unit of time to its singular.
	UnitNames = func() map[string]string {
		names := map[string]string{}
		for _, spellings := range []string{
			"microsecond microseconds us usec usecs", "millisecond milliseconds ms msec msecs", "second seconds s sec secs",
			"minute minutes m min mins", "hour hours h hr hrs", "day days d", "week weeks w", "month months mon mons", "quarter qtr", "year years y yr yrs",
		} {
			for _, spelling := range strings.Fields(spellings) {
				names[spelling] = strings.Fields(spellings)[0]
			}
		}
		return names
	}()
	// Units holds the length of each unit that an interval's text may have.
	Units = map[string]Interval{
		"microsecond": {Microseconds: 1}, "millisecond": {Microseconds: 1000}, "second": {Microseconds: Second}, "minute": {Microseconds: Minute},
		"hour": {Microseconds: Hour}, "day": {Days: 1}, "week": {Days: 7}, "month": {Months: 1}, "year": {Months: 12},
	}
)

// multiplyUnit returns whole and fraction, which have one sign, times unit.
func multiplyUnit(unit Interval, whole int64, fraction float64) Interval {
	truncateField(float64(whole) * float64(unit.Months+unit.Days+unit.Microseconds))
	result := Interval{whole * unit.Months, whole * unit.Days, whole * unit.Microseconds}
	if unit.Months == 12 {
		result.Months += int64(math.RoundToEven(fraction * 12))
		return result
	}
	days, dayFraction := math.Modf(fraction * float64(30*unit.Months+unit.Days))
	microseconds, remainder := math.Modf(float64(dayFraction*float64(Day)) + float64(fraction*float64(unit.Microseconds)))
	result.Days += int64(days)
	result.Microseconds += int64(microseconds) + int64(math.RoundToEven(remainder))
	return result
}

func parseInterval(_ *Context, text string) Value {
	rest, isNegated := strings.CutSuffix(strings.TrimPrefix(strings.ToLower(trimSpace(text)), "@ "), " ago")
	var sum Interval
	usedUnits := map[string]bool{}
	for isValid := true; isValid; {
		match := intervalFieldPattern.FindStringSubmatch(rest)
		if match == nil {
			break
		}
		rest = rest[len(match[0]):]
		var field Interval
		units := []string{UnitNames[match[8]]}
		if match[8] == "" && rest == "" && !isNegated {
			units[0] = "second"
		}
		if match[2] != "" {
			units = []string{"hour", "minute", "second", "millisecond", "microsecond"}
			field.Microseconds = parseDigits(match[2])*Hour + parseDigits(match[3])*Minute + parseDigits(match[4])*Second + parseFraction(match[5])
			isValid = rest == "" // PostgreSQL lets a time overwrite the fractions of later fields.
		} else {
			fraction, _ := strconv.ParseFloat("0"+match[7], 64)
			field, isValid = multiplyUnit(Units[units[0]], parseDigits(match[6]), fraction), Units[units[0]] != Interval{}
			if units[0] == "second" && fraction != 0 {
				units = append(units, "millisecond", "microsecond")
			}
		}
		for _, unit := range units {
			isValid, usedUnits[unit] = isValid && !usedUnits[unit], true
		}
		if (match[1] == "-") != isNegated {
			field = field.Negate()
		}
		if sum = sum.Add(field); isValid && rest == "" {
			return NewInterval(sum)
		}
	}
	panic(newFormatError(text, "an interval such as '1 day 2 hours' or '02:30:00'"))
}

func appendInterval(c *Context, buffer []byte, v Value) []byte {
	interval := v.GetInterval()
	var parts []string
	positiveSign := "" // A positive field has a sign after a negative one.
	for index, number := range []int64{interval.Months / 12, interval.Months % 12, interval.Days} {
		unit := []string{"year", "mon", "day"}[index]
		switch {
		case number < 0:
			parts, positiveSign = append(parts, fmt.Sprintf("%d %ss", number, unit)), "+"
		case number == 1:
			parts, positiveSign = append(parts, positiveSign+"1 "+unit), ""
		case number > 1:
			parts, positiveSign = append(parts, fmt.Sprintf("%s%d %ss", positiveSign, number, unit)), ""
		}
	}
	if interval.Microseconds < 0 {
		positiveSign = "-"
	}
	if interval.Microseconds != 0 || parts == nil {
		parts = append(parts, string(appendTime(c, []byte(positiveSign), NewInteger(interval.Microseconds))))
	}
	return append(buffer, strings.Join(parts, " ")...)
}
