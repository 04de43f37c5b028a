package function

import (
	"math"
	"time"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

func init() {
	defineDatetimeCasts()
	defineDatetimeArithmetic()
	timestamp, timestamptz := value.Timestamp, value.Timestamptz
	Define("now transaction_timestamp", timestamptz, func(c *value.Context, _ []value.Value) value.Value { return value.NewInteger(c.Now) })
	Define("statement_timestamp", timestamptz, func(c *value.Context, _ []value.Value) value.Value { return value.NewInteger(c.StatementStart) })
	Define("timezone", timestamp, func(_ *value.Context, a []value.Value) value.Value {
		return value.CheckTimestamp(value.ConvertToLocal(a[1].GetInteger(), value.FindLocation(a[0].GetText())))
	}, value.Text, timestamptz)
	Define("timezone", timestamptz, func(_ *value.Context, a []value.Value) value.Value {
		return value.CheckTimestamp(value.ConvertToInstant(a[1].GetInteger(), value.FindLocation(a[0].GetText())))
	}, value.Text, timestamp)
	Define("to_timestamp", timestamptz, func(_ *value.Context, a []value.Value) value.Value {
		const postgresEpoch = 946_684_800 // PostgreSQL rounds relative to the year 2000.
		if !(math.Abs(a[0].GetFloat()) < 1e12) {
			panic(value.Errorf(value.DatetimeFieldOverflow, "timestamp out of range: %g", a[0].GetFloat()))
		}
		return value.CheckTimestamp(int64(math.RoundToEven((a[0].GetFloat()-postgresEpoch)*1e6)) + postgresEpoch*value.Second)
	}, value.Float8)
	Define("make_date", value.Date, func(_ *value.Context, a []value.Value) value.Value {
		return value.NewInteger(value.ComposeDate(a[0].GetInteger(), a[1].GetInteger(), a[2].GetInteger()) / value.Day)
	}, value.Int4, value.Int4, value.Int4)
	for _, moment := range []*value.Type{timestamp, timestamptz} {
		Define("date", value.Date, FindCast(moment, value.Date).Call, moment)
		Define("date_bin", moment, func(_ *value.Context, a []value.Value) value.Value {
			return value.CheckTimestamp(a[2].GetInteger() + value.RoundDown(a[1].GetInteger()-a[2].GetInteger(), GetStride(a[0])))
		}, value.IntervalType, moment, moment)
	}
	Define("date", value.Date, ReturnArgument, value.Date)
}

// GetStride returns the microseconds of the first argument of date_bin.
func GetStride(stride value.Value) int64 {
	interval := stride.GetInterval()
	if interval.Months != 0 {
		panic(value.Errorf(value.FeatureNotSupported, "timestamps cannot be binned into intervals containing months or years"))
	}
	value.CheckDate(interval.Days / 10)
	microseconds := interval.Days*value.Day + interval.Microseconds
	if microseconds <= 0 {
		panic(value.Errorf(value.DatetimeFieldOverflow, "stride must be greater than zero"))
	}
	return microseconds
}

// getLocation returns the zone of the calendar of a timestamp type.
func getLocation(c *value.Context, moment *value.Type) *time.Location {
	if moment == value.Timestamptz {
		return c.Location
	}
	return time.UTC
}

func defineDatetimeCasts() {
	for _, moment := range []*value.Type{value.Timestamp, value.Timestamptz} {
		DefineCast(value.Date, moment, true, func(c *value.Context, a []value.Value) value.Value {
			return value.CheckTimestamp(value.ConvertToInstant(a[0].GetInteger()*value.Day, getLocation(c, moment)))
		})
		DefineCast(moment, value.Date, false, func(c *value.Context, a []value.Value) value.Value {
			return value.CheckDate(value.DivideDown(value.ConvertToLocal(a[0].GetInteger(), getLocation(c, moment)), value.Day))
		})
		DefineCast(moment, value.Time, false, func(c *value.Context, a []value.Value) value.Value {
			local := value.ConvertToLocal(a[0].GetInteger(), getLocation(c, moment))
			return value.NewInteger(local - value.RoundDown(local, value.Day))
		})
	}
	DefineCast(value.Timestamp, value.Timestamptz, true, func(c *value.Context, a []value.Value) value.Value {
		return value.CheckTimestamp(value.ConvertToInstant(a[0].GetInteger(), c.Location))
	})
	DefineCast(value.Timestamptz, value.Timestamp, false, func(c *value.Context, a []value.Value) value.Value {
		return value.CheckTimestamp(value.ConvertToLocal(a[0].GetInteger(), c.Location))
	})
}

// defineCommutative defines an operator for both orders of its operands.
func defineCommutative(name string, result, left, right *value.Type, compute func(c *value.Context, a, b value.Value) value.Value) {
	Define(name, result, func(c *value.Context, a []value.Value) value.Value { return compute(c, a[0], a[1]) }, left, right)
	Define(name, result, func(c *value.Context, a []value.Value) value.Value { return compute(c, a[1], a[0]) }, right, left)
}

func scaleInterval(interval value.Value, factor float64) value.Interval {
	return interval.GetInterval().Scale(func(field int64) float64 { return float64(float64(field) * factor) })
}

func divideInterval(interval value.Value, divisor float64) value.Value {
	return value.NewInterval(interval.GetInterval().Scale(func(field int64) float64 { return float64(field) / checkDivisor(divisor) }))
}

func addIntervals(a, b value.Value) value.Value {
	return value.NewInterval(a.GetInterval().Add(b.GetInterval()))
}

func negateInterval(a value.Value) value.Value { return value.NewInterval(a.GetInterval().Negate()) }

func defineDatetimeArithmetic() {
	date, interval := value.Date, value.IntervalType
	defineShift := func(result, moment, distance *value.Type, negate func(value.Value) value.Value, add func(c *value.Context, a, b value.Value) value.Value) {
		defineCommutative("+", result, moment, distance, add)
		Define("-", result, func(c *value.Context, a []value.Value) value.Value { return add(c, a[0], negate(a[1])) }, moment, distance)
	}
	for _, moment := range []*value.Type{value.Timestamp, value.Timestamptz} {
		defineShift(moment, moment, interval, negateInterval, func(c *value.Context, a, b value.Value) value.Value {
			return b.GetInterval().AddTo(a.GetInteger(), getLocation(c, moment))
		})
		Define("-", interval, func(_ *value.Context, a []value.Value) value.Value {
			difference := a[0].GetInteger() - a[1].GetInteger()
			return value.NewInterval(value.Interval{Days: difference / value.Day, Microseconds: difference % value.Day})
		}, moment, moment)
	}
	defineShift(value.Timestamp, date, interval, negateInterval, func(_ *value.Context, a, b value.Value) value.Value {
		return b.GetInterval().AddTo(a.GetInteger()*value.Day, time.UTC)
	})
	defineShift(date, date, value.Int4, func(days value.Value) value.Value { return value.NewInteger(-days.GetInteger()) },
		func(_ *value.Context, a, b value.Value) value.Value {
			return value.CheckDate(a.GetInteger() + b.GetInteger())
		})
	// These are refused, but keep an untyped literal beside a time from being read as a date.
	Define("+", value.Time, nil, value.Time, interval)
	Define("+", value.Time, nil, interval, value.Time)
	defineCommutative("+", value.Timestamp, date, value.Time, func(_ *value.Context, a, b value.Value) value.Value {
		return value.CheckTimestamp(a.GetInteger()*value.Day + b.GetInteger())
	})
	Define("-", value.Int4, func(_ *value.Context, a []value.Value) value.Value {
		return value.NewInteger(a[0].GetInteger() - a[1].GetInteger())
	}, date, date)
	Define("+", interval, func(_ *value.Context, a []value.Value) value.Value { return addIntervals(a[0], a[1]) }, interval, interval)
	Define("-", interval, func(_ *value.Context, a []value.Value) value.Value { return addIntervals(a[0], negateInterval(a[1])) }, interval, interval)
	Define("-", interval, func(_ *value.Context, a []value.Value) value.Value { return negateInterval(a[0]) }, interval)
	defineCommutative("*", interval, interval, value.Float8, func(_ *value.Context, a, b value.Value) value.Value {
		return value.NewInterval(scaleInterval(a, b.GetFloat()))
	})
	Define("/", interval, func(_ *value.Context, a []value.Value) value.Value { return divideInterval(a[0], a[1].GetFloat()) }, interval, value.Float8)
}
