package function

import (
	"math"
	"math/big"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

func init() {
	for _, integer := range integerTypes {
		defineIntegerArithmetic(integer)
	}
	defineNumericArithmetic()
	defineFloatArithmetic()
}

func defineIntegerArithmetic(integer *value.Type) {
	defineBinary := func(names string, compute func(a, b int64) (result int64, fits bool)) {
		Define(names, integer, func(_ *value.Context, a []value.Value) value.Value {
			result, fits := compute(a[0].GetInteger(), a[1].GetInteger())
			if !fits {
				panic(integer.NewRangeError())
			}
			return integer.CheckInteger(result)
		}, integer, integer)
	}
	defineBinary("+", func(a, b int64) (int64, bool) { return a + b, (a+b < a) == (b < 0) })
	defineBinary("-", func(a, b int64) (int64, bool) { return a - b, (a-b > a) == (b < 0) })
	defineBinary("*", func(a, b int64) (int64, bool) { return a * b, a == 0 || a*b/a == b && (a != -1 || b != math.MinInt64) })
	defineBinary("/", func(a, b int64) (int64, bool) { return a / checkDivisor(b), b != -1 || a != math.MinInt64 })
	defineBinary("% mod", func(a, b int64) (int64, bool) { return a % checkDivisor(b), true })
	defineBinary("&", func(a, b int64) (int64, bool) { return a & b, true })
	defineBinary("|", func(a, b int64) (int64, bool) { return a | b, true })
	defineSigns(integer, value.NewInteger(0), func(v value.Value) value.Value {
		if v.GetInteger() == math.MinInt64 {
			panic(integer.NewRangeError())
		}
		return integer.CheckInteger(-v.GetInteger())
	})
}

func defineSigns(number *value.Type, zero value.Value, negate func(value.Value) value.Value) {
	Define("+", number, ReturnArgument, number)
	Define("-", number, func(_ *value.Context, a []value.Value) value.Value { return negate(a[0]) }, number)
	Define("abs", number, func(_ *value.Context, a []value.Value) value.Value {
		if value.Compare(a[0], zero) < 0 {
			return negate(a[0])
		}
		return a[0]
	}, number)
}

func checkDivisor[Number int64 | float64](divisor Number) Number {
	if divisor == 0 {
		panic(value.NewDivisionError())
	}
	return divisor
}

func subtractNumerics(a, b value.Value) value.Value {
	return value.AddNumerics(a, value.NegateNumeric(b))
}

func divideNumerics(a, b value.Value) value.Value {
	return value.DivideNumerics(a, b, value.ChooseQuotientScale(a, b), schema.RoundHalfAway)
}

func defineNumericArithmetic() {
	numeric, zero := value.Numeric, value.NewNumeric(0, 0)
	divideWhole := func(a, b value.Value) value.Value { return value.DivideNumerics(a, b, 0, schema.RoundTowardZero) }
	for names, compute := range map[string]func(a, b value.Value) value.Value{
		"+": value.AddNumerics, "-": subtractNumerics, "*": value.MultiplyNumerics, "/": divideNumerics, "div": divideWhole,
		"% mod": func(a, b value.Value) value.Value {
			return subtractNumerics(a, value.MultiplyNumerics(divideWhole(a, b), b))
		},
	} {
		Define(names, numeric, func(_ *value.Context, a []value.Value) value.Value { return compute(a[0], a[1]) }, numeric, numeric)
	}
	for names, mode := range map[string]schema.RoundingMode{
		"round": schema.RoundHalfAway, "trunc": schema.RoundTowardZero, "floor": schema.RoundFloor, "ceil ceiling": schema.RoundCeiling,
	} {
		Define(names, numeric, func(_ *value.Context, a []value.Value) value.Value { return value.RoundNumeric(a[0], 0, mode) }, numeric)
		if mode == schema.RoundHalfAway || mode == schema.RoundTowardZero {
			Define(names, numeric, func(_ *value.Context, a []value.Value) value.Value {
				return value.RoundNumeric(a[0], a[1].GetInteger(), mode)
			}, numeric, value.Int4)
		}
	}
	defineSigns(numeric, zero, value.NegateNumeric)
	Define("sign", numeric, func(_ *value.Context, a []value.Value) value.Value {
		return value.NewNumeric(int64(value.Compare(a[0], zero)), 0)
	}, numeric)
	Define("sqrt", numeric, func(_ *value.Context, a []value.Value) value.Value {
		return value.ComputeSquareRoot(a[0], value.ChooseRootScale(a[0]))
	}, numeric)
	Define("^ power pow", numeric, nil, numeric, numeric) // Its scale differs between PostgreSQL's releases.
}

// checkFloat fails on an infinite result of finite operands, and on a zero result unless canBeZero.
func checkFloat(result, a, b float64, canBeZero bool) value.Value {
	if math.IsInf(result, 0) && !math.IsInf(a, 0) && !math.IsInf(b, 0) {
		panic(value.Errorf(value.NumericValueOutOfRange, "value out of range: overflow"))
	}
	if result == 0 && !canBeZero {
		panic(value.Errorf(value.NumericValueOutOfRange, "value out of range: underflow"))
	}
	return value.NewFloat(result)
}

func addFloats(a, b float64) value.Value { return checkFloat(a+b, a, b, true) }

// raiseToPower rounds correctly, as the C library does and math.Pow does not.
func raiseToPower(base, exponent float64) value.Value {
	if exponent != math.Trunc(exponent) || math.Abs(exponent) > 400 || math.IsNaN(base) || base == 0 && exponent < 0 {
		panic(value.Unsupportedf("power(%g, %g), or any exponent other than an integer up to 400,", base, exponent))
	}
	power := big.NewFloat(1).SetPrec(256)
	for range int(math.Abs(exponent)) {
		if exponent > 0 {
			power.Mul(power, big.NewFloat(base))
		} else {
			power.Quo(power, big.NewFloat(base))
		}
	}
	result, _ := power.Float64()
	return checkFloat(result, base, exponent, base == 0 || math.IsInf(base, 0))
}

func defineFloatArithmetic() {
	float := value.Float8
	for names, compute := range map[string]func(a, b float64) value.Value{
		"+": addFloats, "^ power pow": raiseToPower,
		"-": func(a, b float64) value.Value { return addFloats(a, -b) },
		"*": func(a, b float64) value.Value { return checkFloat(a*b, a, b, a == 0 || b == 0) },
		"/": func(a, b float64) value.Value {
			if math.IsNaN(a) {
				return value.NewFloat(a)
			}
			return checkFloat(a/checkDivisor(b), a, 0, a == 0 || math.IsInf(b, 0))
		},
	} {
		Define(names, float, func(_ *value.Context, a []value.Value) value.Value { return compute(a[0].GetFloat(), a[1].GetFloat()) }, float, float)
	}
	for names, compute := range map[string]func(float64) float64{
		"round": math.RoundToEven, "trunc": math.Trunc, "floor": math.Floor, "ceil ceiling": math.Ceil, "abs": math.Abs,
		"+": func(a float64) float64 { return a }, "-": func(a float64) float64 { return -a },
		"sign": func(a float64) float64 {
			if a == 0 || math.IsNaN(a) {
				return 0
			}
			return math.Copysign(1, a)
		},
		"sqrt": func(a float64) float64 {
			if a < 0 {
				panic(value.NewNegativeRootError())
			}
			return math.Sqrt(a)
		},
	} {
		Define(names, float, func(_ *value.Context, a []value.Value) value.Value { return value.NewFloat(compute(a[0].GetFloat())) }, float)
	}
	Define("pi", float, func(*value.Context, []value.Value) value.Value { return value.NewFloat(math.Pi) })
}
