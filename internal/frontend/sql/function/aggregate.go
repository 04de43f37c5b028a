package function

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

// Aggregate computes a value from the rows of a group. It has either Combine or Reduce.
type Aggregate struct {
	// Start, if set, converts the first value into a state that Combine may change.
	Start func(first value.Value) value.Value
	// Combine folds the next value into the previous result. Without Start, next may be a partial result.
	Combine func(previous, next value.Value) value.Value
	// Finish, if set, converts the result of Combine over rowCount rows. folded is NULL if there were none.
	Finish func(folded value.Value, rowCount int64) value.Value

	// Reduce takes the arguments of at least one row, in the order that the call asks for.
	Reduce func(rows [][]value.Value) value.Value
	// KeepsNulls includes rows whose first argument is NULL.
	KeepsNulls bool
	// IsOrderedSet requires WITHIN GROUP. Its column comes first in rows, but last in Function.Parameters.
	IsOrderedSet bool
}

func defineAggregate(names string, result *value.Type, aggregate Aggregate, parameters ...*value.Type) {
	for name := range strings.FieldsSeq(names) {
		Register(Function{Name: name, Parameters: parameters, Result: result, Aggregate: &aggregate})
	}
}

func chooseExtreme(direction int) Aggregate {
	return Aggregate{Combine: func(previous, next value.Value) value.Value {
		if value.Compare(previous, next) == direction {
			return previous
		}
		return next
	}}
}

// defineSum defines sum and avg.
func defineSum(operand, sumType, averageType *value.Type, add func(a, b value.Value) value.Value, divide func(sum value.Value, rowCount int64) value.Value) {
	defineAggregate("sum", sumType, Aggregate{Combine: add, Finish: func(sum value.Value, _ int64) value.Value {
		if operand == value.Int8 && !sum.IsNull() { // The sum of one row is still an integer.
			return value.AddNumerics(sum, value.NewNumeric(0, 0))
		}
		return sum
	}}, operand)
	defineAggregate("avg", averageType, Aggregate{Combine: add, Finish: func(sum value.Value, rowCount int64) value.Value {
		if sum.IsNull() {
			return sum
		}
		return divide(sum, rowCount)
	}}, operand)
}

func init() {
	count := Aggregate{
		Combine: func(previous, _ value.Value) value.Value { return previous },
		Finish:  func(_ value.Value, rowCount int64) value.Value { return value.NewInteger(rowCount) },
	}
	defineAggregate("count", value.Int8, count, AnyElement)
	for _, operand := range []*value.Type{
		value.Text, value.Int2, value.Int4, value.Int8, value.Numeric, value.Float4, value.Float8, value.Date, value.Time, value.Timestamp, value.Timestamptz, value.IntervalType,
	} {
		DefineExtremes(operand)
	}
	defineAggregate("bool_and every", value.Boolean, chooseExtreme(-1), value.Boolean)
	defineAggregate("bool_or", value.Boolean, chooseExtreme(1), value.Boolean)

	averageNumerics := func(sum value.Value, rowCount int64) value.Value {
		return divideNumerics(sum, value.NewNumeric(rowCount, 0))
	}
	addIntegers := func(a, b value.Value) value.Value { return value.NewInteger(a.GetInteger() + b.GetInteger()) }
	defineSum(value.Int2, value.Int8, value.Numeric, addIntegers, averageNumerics)
	defineSum(value.Int4, value.Int8, value.Numeric, addIntegers, averageNumerics)
	defineSum(value.Int8, value.Numeric, value.Numeric, value.AddNumerics, averageNumerics)
	defineSum(value.Numeric, value.Numeric, value.Numeric, value.AddNumerics, averageNumerics)
	defineSum(value.Float8, value.Float8, value.Float8, func(a, b value.Value) value.Value { return addFloats(a.GetFloat(), b.GetFloat()) },
		func(sum value.Value, rowCount int64) value.Value {
			return value.NewFloat((sum.GetFloat() + 0) / float64(rowCount))
		})
	defineSum(value.IntervalType, value.IntervalType, value.IntervalType, addIntervals,
		func(sum value.Value, rowCount int64) value.Value { return divideInterval(sum, float64(rowCount)) })

	defineAggregate("string_agg", value.Text, Aggregate{Reduce: func(rows [][]value.Value) value.Value {
		parts := []value.Value{rows[0][0]}
		for _, row := range rows[1:] {
			parts = append(parts, row[1], row[0])
		}
		return value.NewText(joinTexts(parts, ""))
	}}, value.Text, value.Text)
	defineAggregate("array_agg", AnyArray, Aggregate{KeepsNulls: true, Reduce: func(rows [][]value.Value) value.Value {
		return value.NewArray(mapSlice(rows, func(row []value.Value) value.Value { return row[0] }))
	}}, AnyElement)
	defineDeviations("variance var_samp", "stddev stddev_samp", 1)
	defineDeviations("var_pop", "stddev_pop", 0)
	definePercentiles()

	for _, window := range []Function{
		{Name: "row_number", Result: value.Int8}, {Name: "rank", Result: value.Int8}, {Name: "dense_rank", Result: value.Int8},
		{Name: "percent_rank", Result: value.Float8}, {Name: "cume_dist", Result: value.Float8},
		{Name: "ntile", Result: value.Int4, Parameters: []*value.Type{value.Int4}},
		{Name: "first_value", Result: AnyElement, Parameters: []*value.Type{AnyElement}},
		{Name: "last_value", Result: AnyElement, Parameters: []*value.Type{AnyElement}},
		{Name: "nth_value", Result: AnyElement, Parameters: []*value.Type{AnyElement, value.Int4}},
	} {
		window.IsWindow = true
		Register(window)
	}
	for parameterCount := 1; parameterCount <= 3; parameterCount++ {
		parameters := []*value.Type{AnyElement, value.Int4, AnyElement}[:parameterCount]
		Register(Function{Name: "lag", Result: AnyElement, Parameters: parameters, IsWindow: true})
		Register(Function{Name: "lead", Result: AnyElement, Parameters: parameters, IsWindow: true})
	}
}

// defineDeviations divides the sum of squared deviations by the number of rows less lostDegrees.
func defineDeviations(varianceNames, deviationNames string, lostDegrees int64) {
	for names, takesRoot := range map[string]bool{varianceNames: false, deviationNames: true} {
		finishNumerics := func(state value.Value, rowCount int64) value.Value {
			if rowCount <= lostDegrees {
				return value.Null
			}
			sum, squares, count := state.GetElements()[0], state.GetElements()[1], value.NewNumeric(rowCount, 0)
			dividend := subtractNumerics(value.MultiplyNumerics(count, squares), value.MultiplyNumerics(sum, sum))
			divisor := value.MultiplyNumerics(count, value.NewNumeric(rowCount-lostDegrees, 0))
			if value.IsZeroNumeric(dividend) {
				return value.NewNumeric(0, 0)
			} else if takesRoot {
				return value.ComputeSquareRoot(divideNumerics(dividend, divisor), value.ChooseQuotientScale(dividend, divisor))
			}
			return divideNumerics(dividend, divisor)
		}
		for _, operand := range append(slices.Clone(integerTypes), value.Numeric) {
			defineAggregate(names, value.Numeric, Aggregate{Finish: finishNumerics, Combine: addNumericSquare, Start: func(first value.Value) value.Value {
				return value.NewArray([]value.Value{first, value.MultiplyNumerics(first, first)})
			}}, operand)
		}
		finishFloats := func(state value.Value, rowCount int64) value.Value {
			if rowCount <= lostDegrees {
				return value.Null
			}
			variance := math.Abs(state.GetElements()[1].GetFloat()) / float64(rowCount-lostDegrees)
			if takesRoot {
				return value.NewFloat(math.Sqrt(variance))
			}
			return value.NewFloat(variance)
		}
		defineAggregate(names, value.Float8, Aggregate{Finish: finishFloats, Combine: addFloatDeviation, Start: func(first value.Value) value.Value {
			return value.NewArray([]value.Value{first, value.NewFloat(first.GetFloat() * 0), value.NewFloat(1)}) // Infinity * 0 is NaN.
		}}, value.Float8)
	}
}

// addNumericSquare updates the sum and the sum of squares in state.
func addNumericSquare(state, next value.Value) value.Value {
	sums := state.GetElements()
	sums[0], sums[1] = value.AddNumerics(sums[0], next), value.AddNumerics(sums[1], value.MultiplyNumerics(next, next))
	return state
}

// addFloatDeviation updates the sum, the sum of squared deviations and the count in state, by the method of Youngs and Cramer.
func addFloatDeviation(state, next value.Value) value.Value {
	sums := state.GetElements()
	sum, count := addFloats(sums[0].GetFloat(), next.GetFloat()), sums[2].GetFloat()+1
	deviation := float64(next.GetFloat()*count) - sum.GetFloat()
	sums[0], sums[1], sums[2] = sum, checkFloat(sums[1].GetFloat()+deviation*deviation/(count*(count-1)), 0, 0, true), value.NewFloat(count)
	return state
}

func definePercentiles() {
	definePercentile := func(name string, operand *value.Type, pick func(rows [][]value.Value, fraction float64) value.Value) {
		pickChecked := func(rows [][]value.Value, fraction value.Value) value.Value {
			if fraction.IsNull() {
				return value.Null
			}
			if !(fraction.GetFloat() >= 0 && fraction.GetFloat() <= 1) {
				panic(value.Errorf(value.NumericValueOutOfRange, "percentile value %g is not between 0 and 1", fraction.GetFloat()))
			}
			return pick(rows, fraction.GetFloat())
		}
		defineAggregate(name, operand, Aggregate{IsOrderedSet: true, Reduce: func(rows [][]value.Value) value.Value { return pickChecked(rows, rows[0][1]) }}, value.Float8, operand)
		defineAggregate(name, cmp.Or(operand.Array, AnyArray), Aggregate{IsOrderedSet: true, Reduce: func(rows [][]value.Value) value.Value {
			if rows[0][1].IsNull() {
				return value.Null
			}
			return value.NewArray(mapSlice(rows[0][1].GetElements(), func(fraction value.Value) value.Value { return pickChecked(rows, fraction) }))
		}}, value.Float8.Array, operand)
	}
	definePercentile("percentile_disc", AnyElement, func(rows [][]value.Value, fraction float64) value.Value {
		return rows[max(int(math.Ceil(fraction*float64(len(rows))))-1, 0)][0]
	})
	for operand, interpolate := range map[*value.Type]func(low, high value.Value, weight float64) value.Value{
		value.Float8: func(low, high value.Value, weight float64) value.Value {
			return value.NewFloat(low.GetFloat() + float64(weight*(high.GetFloat()-low.GetFloat())))
		},
		value.IntervalType: func(low, high value.Value, weight float64) value.Value {
			return value.NewInterval(scaleInterval(addIntervals(high, negateInterval(low)), weight).Add(low.GetInterval()))
		},
	} {
		definePercentile("percentile_cont", operand, func(rows [][]value.Value, fraction float64) value.Value {
			index, weight := math.Modf(fraction * float64(len(rows)-1))
			if weight == 0 {
				return rows[int(index)][0]
			}
			return interpolate(rows[int(index)][0], rows[int(index)+1][0], weight)
		})
	}
	defineAggregate("mode", AnyElement, Aggregate{IsOrderedSet: true, Reduce: func(rows [][]value.Value) value.Value {
		bestStart, bestLength, start := 0, 0, 0
		for index, row := range rows {
			if value.Compare(row[0], rows[start][0]) != 0 {
				start = index
			}
			if index-start+1 > bestLength {
				bestStart, bestLength = start, index-start+1
			}
		}
		return rows[bestStart][0]
	}}, AnyElement)
}

// DefineExtremes defines min and max of a type, by value.Compare.
func DefineExtremes(operand *value.Type) {
	defineAggregate("min", operand, chooseExtreme(-1), operand)
	defineAggregate("max", operand, chooseExtreme(1), operand)
}
