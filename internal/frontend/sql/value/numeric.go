package value

import (
	"bytes"
	"math/big"
	"strings"

	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// maxScale is PostgreSQL's limit for the scale of a quotient.
const maxScale = 1000

// NewNumeric returns coefficient / 10^scale. The functions on numerics also accept integers.
func NewNumeric(coefficient int64, scale int) Value {
	return Value{kind: schema.TypeNumeric, scale: int32(scale), integer: coefficient}
}

func newLargeNumeric(coefficient *big.Int, scale int) Value {
	return checkNumeric(schema.NewLargeNumeric(coefficient, scale))
}

func checkNumeric(result schema.Value) Value {
	if result.IsOverflowed() {
		panic(Errorf(NumericValueOutOfRange, "%v", schema.ErrNumericOverflow))
	}
	return ConvertFromStored(result)
}

func parseNumeric(_ *Context, text string) Value {
	number, isValid := schema.ParseNumeric([]byte(trimSpace(text)))
	if lowerText := strings.ToLower(text); !isValid && (strings.Contains(lowerText, "nan") || strings.Contains(lowerText, "inf")) {
		panic(Unsupportedf("a numeric that is NaN or infinite"))
	} else if !isValid {
		panic(newSyntaxError("numeric", text))
	}
	return ConvertFromStored(number)
}

// NewDivisionError returns the error for a divisor of zero.
func NewDivisionError() *Error { return Errorf(DivisionByZero, "division by zero") }

// NewNegativeRootError returns the error for the square root of a negative number.
func NewNegativeRootError() *Error {
	return Errorf(InvalidArgumentForPower, "cannot take square root of a negative number")
}

// IsZeroNumeric reports whether a numeric is 0.
func IsZeroNumeric(v Value) bool { return v.integer == 0 && v.object == nil }

// AddNumerics returns a sum with the larger of the scales.
func AddNumerics(a, b Value) Value {
	if sum := a.integer + b.integer; a.object == nil && b.object == nil && a.scale == b.scale && (sum < a.integer) == (b.integer < 0) {
		return NewNumeric(sum, int(a.scale))
	}
	return ConvertFromStored(schema.AddNumerics(a.getScalar(), b.getScalar()))
}

// NegateNumeric returns -v.
func NegateNumeric(v Value) Value { return MultiplyNumerics(v, NewNumeric(-1, 0)) }

// MultiplyNumerics returns a product with the sum of the scales.
func MultiplyNumerics(a, b Value) Value {
	left, right, scale := a.integer, b.integer, int(a.scale+b.scale)
	if a.object == nil && b.object == nil && left == int64(int32(left)) && right == int64(int32(right)) && scale <= maxScale {
		return NewNumeric(left*right, scale)
	}
	return checkNumeric(schema.MultiplyNumerics(a.getScalar(), b.getScalar()))
}

// DivideNumerics returns a quotient with scale digits after the point.
func DivideNumerics(a, b Value, scale int, mode schema.RoundingMode) Value {
	if IsZeroNumeric(b) {
		panic(NewDivisionError())
	}
	return checkNumeric(schema.DivideNumerics(a.getScalar(), b.getScalar(), scale, mode))
}

// RoundNumeric rounds to scale digits after the point, or, if scale is negative, before it.
func RoundNumeric(v Value, scale int64, mode schema.RoundingMode) Value {
	if max(scale, -scale) > maxScale {
		panic(Unsupportedf("rounding to %d digits, or to more than %d,", scale, maxScale))
	}
	if scale >= 0 {
		return DivideNumerics(v, NewNumeric(1, 0), int(scale), mode)
	}
	unit := newLargeNumeric(schema.NewBigint(1).GetLargeCoefficient(int(-scale)), 0)
	return MultiplyNumerics(DivideNumerics(v, unit, 0, mode), unit)
}

// RoundToInteger returns the nearest integer, if that fits.
func RoundToInteger(v Value) (integer int64, fits bool) {
	if int(v.scale) > 0 {
		v = RoundNumeric(v, 0, schema.RoundHalfAway)
	}
	return v.getScalar().GetCoefficient(0)
}

// RoundToFloat returns the double that is nearest to an integer, or to a numeric if one division finds that.
func RoundToFloat(v Value) (float float64, isNearest bool) {
	const maxExactInteger, maxExactScale = 1 << 53, 18
	if v.object != nil || v.scale > maxExactScale || v.scale > 0 && (v.integer > maxExactInteger || v.integer < -maxExactInteger) {
		return 0, false
	}
	return float64(v.integer) / float64(schema.GetPowerOfTen(int(v.scale))), true
}

// findLeadingGroup returns the exponent and the value of the first nonzero digit of v in base
// 10,000, from which PostgreSQL estimates the magnitude of a result.
func findLeadingGroup(v Value) (weight int, group int64) {
	if IsZeroNumeric(v) {
		return 0, 0
	}
	coefficient := v
	coefficient.scale = 0
	digits := bytes.TrimPrefix(coefficient.getScalar().AppendDecimal(make([]byte, 0, 32)), []byte("-"))
	exponent := len(digits) - int(v.scale) - 1
	weight = int(DivideDown(int64(exponent), 4))
	for _, digit := range append(digits, "000"...)[:exponent-4*weight+1] {
		group = 10*group + int64(digit-'0')
	}
	return weight, group
}

// ChooseQuotientScale returns the scale of a / b in PostgreSQL: about 16 significant digits.
func ChooseQuotientScale(a, b Value) int {
	weight, group := findLeadingGroup(a)
	divisorWeight, divisorGroup := findLeadingGroup(b)
	if weight -= divisorWeight; group <= divisorGroup {
		weight--
	}
	return min(max(16-4*weight, int(a.scale), int(b.scale)), maxScale)
}

// ChooseRootScale returns the scale of sqrt(v) in PostgreSQL.
func ChooseRootScale(v Value) int {
	weight, _ := findLeadingGroup(v)
	return min(max(15-2*weight, int(v.scale)), maxScale)
}

// ComputeSquareRoot returns the nearest numeric with scale digits after the point.
func ComputeSquareRoot(v Value, scale int) Value {
	if Compare(v, NewNumeric(0, 0)) < 0 {
		panic(NewNegativeRootError())
	}
	rootScale := max(scale+1, int(v.scale))
	root := v.getScalar().GetLargeCoefficient(2 * rootScale)
	return RoundNumeric(newLargeNumeric(root.Sqrt(root), rootScale), int64(scale), schema.RoundHalfAway)
}
