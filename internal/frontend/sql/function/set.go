package function

import (
	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

// defineSeries defines generate_series with a step, and for numbers also without one.
func defineSeries(element, step *value.Type, zero, defaultStep value.Value, add func(c *value.Context, a, b value.Value) value.Value) {
	generate := func(c *value.Context, a []value.Value, emit func(value.Value) bool) {
		increment := defaultStep
		if len(a) == 3 {
			increment = a[2]
		}
		direction := value.Compare(increment, zero)
		if direction == 0 {
			panic(value.Errorf(value.InvalidParameterValue, "step size cannot equal zero"))
		}
		for current := a[0]; value.Compare(current, a[1]) != direction && emit(current); {
			if current = add(c, current, increment); current.IsNull() {
				return
			}
		}
	}
	Register(Function{Name: "generate_series", Parameters: []*value.Type{element, element, step}, Result: element, Generate: generate})
	if !defaultStep.IsNull() {
		Register(Function{Name: "generate_series", Parameters: []*value.Type{element, element}, Result: element, Generate: generate})
	}
}

func init() {
	for _, integer := range []*value.Type{value.Int4, value.Int8} {
		defineSeries(integer, integer, value.NewInteger(0), value.NewInteger(1), func(_ *value.Context, a, b value.Value) value.Value {
			if sum := a.GetInteger() + b.GetInteger(); (sum < a.GetInteger()) == (b.GetInteger() < 0) {
				return value.NewInteger(sum)
			}
			return value.Null
		})
	}
	defineSeries(value.Numeric, value.Numeric, value.NewNumeric(0, 0), value.NewNumeric(1, 0),
		func(_ *value.Context, a, b value.Value) value.Value { return value.AddNumerics(a, b) })
	for _, moment := range []*value.Type{value.Timestamp, value.Timestamptz} {
		defineSeries(moment, value.IntervalType, value.NewInterval(value.Interval{}), value.Null, func(c *value.Context, a, b value.Value) value.Value {
			return b.GetInterval().AddTo(a.GetInteger(), getLocation(c, moment))
		})
	}
	Register(Function{Name: "unnest", Parameters: []*value.Type{AnyArray}, Result: AnyElement,
		Generate: func(_ *value.Context, a []value.Value, emit func(value.Value) bool) {
			for _, element := range a[0].GetElements() {
				if !emit(element) {
					return
				}
			}
		}})
	Define("cardinality", value.Int4, func(_ *value.Context, a []value.Value) value.Value {
		return value.NewInteger(int64(len(a[0].GetElements())))
	}, AnyArray)
	Register(Function{Name: ArrayName, Parameters: []*value.Type{AnyElement}, Result: AnyArray, IsVariadic: true, AcceptsNulls: true,
		Call: func(_ *value.Context, a []value.Value) value.Value {
			checkTextBytes(int64(value.CountBytes(a...)))
			return value.NewArray(append([]value.Value(nil), a...))
		}})
	for name, direction := range map[string]int{"greatest": 1, "least": -1} {
		Register(Function{Name: name, Parameters: []*value.Type{AnyElement}, Result: AnyElement, IsVariadic: true, AcceptsNulls: true,
			Call: func(_ *value.Context, a []value.Value) (extreme value.Value) {
				for _, v := range a {
					if extreme.IsNull() || !v.IsNull() && value.Compare(v, extreme) == direction {
						extreme = v
					}
				}
				return extreme
			}})
	}
}

// The names of the functions behind array[index] and ARRAY[element, ...].
const (
	SubscriptName = "array[]"
	ArrayName     = "ARRAY[]"
)
