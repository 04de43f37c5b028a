package function

import (
	"cmp"
	"strings"
	"time"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
)

// GetUnitName returns the standard spelling of the first argument of date_trunc or extract.
func GetUnitName(unit value.Value) string {
	name := strings.ToLower(unit.GetText())
	return cmp.Or(value.UnitNames[name], name)
}

func newUnitError(unit string, operand *value.Type) *value.Error {
	return value.Unsupportedf("unit %.64q for type %s", unit, operand)
}

func truncateTimestamp(unitValue value.Value, instant int64, location *time.Location) value.Value {
	unit, local := GetUnitName(unitValue), value.ConvertToLocal(instant, location)
	if length := value.Units[unit].Microseconds; length > 0 {
		return value.CheckTimestamp(instant - local + value.RoundDown(local, length)) // It keeps the offset of instant.
	}
	start, exists := aggregate.TruncateDay(aggregate.TimeUnit(unit), value.SplitLocal(value.RoundDown(local, value.Day)))
	if !exists {
		panic(newUnitError(unit, value.Timestamp))
	}
	return value.CheckTimestamp(value.ConvertToInstant(start.UnixMicro(), location))
}

// A field is coefficient / 10^scale.
type field struct {
	coefficient int64
	scale       int
}

func extractTimeField(unit string, microseconds int64) (_ field, exists bool) {
	switch unit {
	case "hour":
		return field{microseconds / value.Hour, 0}, true
	case "minute":
		return field{microseconds / value.Minute % 60, 0}, true
	case "second":
		return field{microseconds % value.Minute, 6}, true
	case "millisecond":
		return field{microseconds % value.Minute, 3}, true
	}
	return field{microseconds % value.Minute, 0}, unit == "microsecond"
}

func extractField(c *value.Context, unit string, operand *value.Type, v value.Value) field {
	if operand == value.IntervalType {
		return extractIntervalField(unit, v.GetInterval())
	}
	local := v.GetInteger()
	switch {
	case unit == "epoch" && operand == value.Date:
		return field{local * 86400, 0}
	case unit == "epoch":
		return field{local, 6}
	case operand == value.Date:
		local *= value.Day
	case operand == value.Timestamptz:
		local = value.CheckTimestamp(value.ConvertToLocal(local, c.Location)).GetInteger()
	}
	timeOfDay := local
	if operand != value.Time {
		if getField := aggregate.DayFields[aggregate.TimeUnit(unit)]; getField != nil {
			return field{int64(getField(value.SplitLocal(local))), 0}
		}
		timeOfDay -= value.RoundDown(local, value.Day)
	}
	extracted, exists := extractTimeField(unit, timeOfDay)
	if !exists || operand == value.Date {
		panic(newUnitError(unit, operand))
	}
	return extracted
}

func extractIntervalField(unit string, interval value.Interval) field {
	switch unit {
	case "year":
		return field{interval.Months / 12, 0}
	case "month":
		return field{interval.Months % 12, 0}
	case "day":
		return field{interval.Days, 0}
	case "epoch":
		quarterDays := 1461*(interval.Months/12) + 120*(interval.Months%12) + 4*interval.Days
		value.CheckDate(quarterDays / 100)
		return field{quarterDays*(value.Day/4) + interval.Microseconds, 6}
	}
	extracted, exists := extractTimeField(unit, interval.Microseconds)
	if !exists {
		panic(newUnitError(unit, value.IntervalType))
	}
	return extracted
}

func init() {
	text := value.Text
	for _, moment := range []*value.Type{value.Timestamp, value.Timestamptz} {
		Define("date_trunc", moment, func(c *value.Context, a []value.Value) value.Value {
			return truncateTimestamp(a[0], a[1].GetInteger(), getLocation(c, moment))
		}, text, moment)
	}
	Define("date_trunc", value.IntervalType, nil, text, value.IntervalType)
	Define("date_trunc", value.Timestamptz, func(_ *value.Context, a []value.Value) value.Value {
		return truncateTimestamp(a[0], a[1].GetInteger(), value.FindLocation(a[2].GetText()))
	}, text, value.Timestamptz, text)
	for _, operand := range []*value.Type{value.Date, value.Time, value.Timestamp, value.Timestamptz, value.IntervalType} {
		Define("extract", value.Numeric, func(c *value.Context, a []value.Value) value.Value {
			extracted := extractField(c, GetUnitName(a[0]), operand, a[1])
			return value.NewNumeric(extracted.coefficient, extracted.scale)
		}, text, operand)
		Define("date_part", value.Float8, func(c *value.Context, a []value.Value) value.Value {
			extracted := extractField(c, GetUnitName(a[0]), operand, a[1])
			divisor := [...]float64{0: 1, 3: 1e3, 6: 1e6}[extracted.scale]
			// PostgreSQL rounds after each of these additions.
			if isEpoch := GetUnitName(a[0]) == "epoch"; isEpoch && operand == value.IntervalType {
				interval := a[1].GetInterval()
				return value.NewFloat(float64(interval.Microseconds)/1e6 + float64(interval.Months/12*31_557_600) + float64(interval.Months%12*30*86400) + float64(interval.Days*86400))
			} else if !isEpoch {
				fraction := extracted.coefficient % value.Second
				return value.NewFloat(float64(extracted.coefficient-fraction)/divisor + float64(fraction)/divisor)
			}
			return value.NewFloat(float64(extracted.coefficient) / divisor)
		}, text, operand)
	}
}
