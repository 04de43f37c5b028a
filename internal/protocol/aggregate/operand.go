package aggregate

import (
	"math"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
	"github.com/kobalt-grid/regiondb/internal/protocol/timezone"
)

const (
	microsecondsPerSecond = 1_000_000
	secondsPerDay         = 24 * 3600
)

// operand evaluates an Operand. It keeps its last results, since consecutive times are close.
type operand struct {
	Operand
	rules *timezone.Rules
	// query is that of timePeriodStart.
	query *Query
	// The times from zoneStartSeconds until before zoneEndSeconds have the UTC offset offsetSeconds.
	zoneStartSeconds, zoneEndSeconds, offsetSeconds int64
	// result is that of the times from firstSeconds until before endSeconds. They are local, except for timePeriodStart.
	firstSeconds, endSeconds, result int64
}

func (o *Operand) isColumn() bool { return o.Function == TimeIdentity && !o.IsLocal }

func roundDown(number, unit int64) int64 {
	remainder := number % unit
	return number - remainder - unit&(remainder>>63)
}

// evaluate returns the operand for a value of its column.
func (o *operand) evaluate(value schema.Value) schema.Value {
	if o.isColumn() || value.IsNull() {
		return value
	}
	return o.evaluateTime(value.GetInt64())
}

func (o *operand) evaluateTime(microseconds int64) schema.Value {
	if o.Function == timePeriodStart && o.query.IsIntervalEnd {
		microseconds-- // An interval that ends with a period belongs to it.
	}
	seconds := roundDown(microseconds, microsecondsPerSecond) / microsecondsPerSecond
	if o.Function == timePeriodStart {
		return schema.NewTimestamp(o.findPeriodStart(o.query.Period, seconds) * microsecondsPerSecond)
	}
	offset := o.getOffset(seconds)
	if o.IsLocal {
		microseconds += offset * microsecondsPerSecond
	}
	switch o.Function {
	case TimeIdentity:
		return schema.NewTimestamp(microseconds)
	case TimeBin:
		return schema.NewTimestamp(o.Origin + roundDown(microseconds-o.Origin, o.Stride))
	case TimeExtract:
		return schema.NewBigint(o.extractField(seconds + offset))
	default:
		return schema.NewTimestamp(o.truncateTime(seconds+offset, offset) * microsecondsPerSecond)
	}
}

// findLastEqual returns a number from microseconds on, up to which the operand does not change.
func (o *operand) findLastEqual(microseconds int64) int64 {
	if o.Function == TimeIdentity {
		return microseconds
	}
	var shift int64
	unit := o.Unit
	if o.Function == timePeriodStart {
		unit, shift = TimeUnit(o.query.Period), int64(convertFlag(o.query.IsIntervalEnd))
	}
	seconds := roundDown(microseconds-shift, microsecondsPerSecond) / microsecondsPerSecond
	offset, length, origin := o.getOffset(seconds)*microsecondsPerSecond, int64(secondsPerDay*microsecondsPerSecond), int64(0)
	switch {
	case o.Function == TimeBin:
		offset, length, origin = offset*int64(convertFlag(o.IsLocal)), o.Stride, o.Origin
	case unit == UnitSecond:
		length = microsecondsPerSecond
	case unit == UnitMinute:
		length = 60 * microsecondsPerSecond
	case unit == UnitHour:
		length = 3600 * microsecondsPerSecond
	}
	end := roundDown(microseconds-shift+offset-origin, length) + length + origin - offset
	zoneEnd := min(o.zoneEndSeconds, math.MaxInt64/(2*microsecondsPerSecond)) * microsecondsPerSecond
	return max(min(end, zoneEnd)-1+shift, microseconds)
}

// getOffset returns the UTC offset in seconds at a time.
func (o *operand) getOffset(seconds int64) int64 {
	if seconds < o.zoneStartSeconds || seconds >= o.zoneEndSeconds {
		o.offsetSeconds, o.zoneStartSeconds, o.zoneEndSeconds = o.rules.FindSpan(seconds)
	}
	return o.offsetSeconds
}

// enterDay returns the start of the day of localSeconds, unless result is already that of the day.
func (o *operand) enterDay(localSeconds int64) (day time.Time, isNew bool) {
	if localSeconds >= o.firstSeconds && localSeconds < o.endSeconds {
		return day, false
	}
	o.firstSeconds = roundDown(localSeconds, secondsPerDay)
	o.endSeconds = o.firstSeconds + secondsPerDay
	return time.Unix(o.firstSeconds, 0).UTC(), true
}

// DayFields has the fields that are the same throughout a day.
var DayFields = map[TimeUnit]func(day time.Time) int{
	UnitDay:          time.Time.Day,
	UnitWeek:         func(day time.Time) int { _, week := day.ISOWeek(); return week },
	UnitMonth:        func(day time.Time) int { return int(day.Month()) },
	UnitQuarter:      func(day time.Time) int { return int(day.Month()+2) / 3 },
	UnitYear:         func(day time.Time) int { return skipYearZero(day.Year()) },
	UnitDayOfWeek:    func(day time.Time) int { return int(day.Weekday()) },
	UnitISODayOfWeek: func(day time.Time) int { return int(day.Weekday()+6)%7 + 1 },
	UnitDayOfYear:    time.Time.YearDay,
	UnitISOYear:      func(day time.Time) int { year, _ := day.ISOWeek(); return skipYearZero(year) },
}

// skipYearZero makes 1 BC the year -1, as PostgreSQL does.
func skipYearZero(year int) int { return year - 1 + min(year, 1) }

func (o *operand) extractField(localSeconds int64) int64 {
	day, isNew := o.enterDay(localSeconds)
	switch {
	case o.Unit == UnitHour:
		return (localSeconds - o.firstSeconds) / 3600
	case o.Unit == UnitMinute:
		return (localSeconds - o.firstSeconds) / 60 % 60
	case isNew:
		o.result = int64(DayFields[o.Unit](day))
	}
	return o.result
}

// truncateTime keeps the offset for a unit below a day, as PostgreSQL does.
func (o *operand) truncateTime(localSeconds, offset int64) int64 {
	if o.IsLocal {
		offset = 0
	}
	switch o.Unit {
	case UnitSecond:
		return localSeconds - offset
	case UnitMinute:
		return roundDown(localSeconds, 60) - offset
	case UnitHour:
		return roundDown(localSeconds, 3600) - offset
	}
	start, isNew := o.enterDay(localSeconds)
	if !isNew {
		return o.result
	}
	start, _ = TruncateDay(o.Unit, start)
	if o.result = start.Unix(); !o.IsLocal {
		o.result -= o.rules.FindLocalOffset(o.result)
	}
	return o.result
}

// TruncateDay returns the start of the day, week, month, quarter or year that contains midnight, which is in UTC.
func TruncateDay(unit TimeUnit, midnight time.Time) (start time.Time, exists bool) {
	switch year, month, day := midnight.Date(); unit {
	case UnitWeek:
		return midnight.AddDate(0, 0, -int(midnight.Weekday()+6)%7), true
	case UnitMonth:
		return midnight.AddDate(0, 0, 1-day), true
	case UnitQuarter:
		return time.Date(year, month-(month-1)%3, 1, 0, 0, 0, 0, time.UTC), true
	case UnitYear:
		return time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC), true
	}
	return midnight, unit == UnitDay
}
