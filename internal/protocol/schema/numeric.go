package schema

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"math/big"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	// maxDecimalBytes and maxExponent bound the cost of one stored value. They admit the
	// shortest text of every float64.
	maxDecimalBytes = 400
	maxExponent     = 400
	// MaxNumericDigits bounds the scale, and the digits of the coefficient, of a numeric on the wire.
	MaxNumericDigits = 2000
	// maxSmallDigitCount is the most digits that always fit an int64.
	maxSmallDigitCount = 18
)

var powersOfTen = [maxSmallDigitCount + 1]int64{
	1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18,
}

// GetPowerOfTen returns 10^exponent for an exponent of 0 to 18.
func GetPowerOfTen(exponent int) int64 { return powersOfTen[exponent] }

// NewNumeric returns coefficient / 10^scale. scale must not be negative.
func NewNumeric(coefficient int64, scale int) Value {
	return Value{Type: TypeNumeric, small: coefficient, scale: int32(scale)}
}

// NewLargeNumeric is NewNumeric for any coefficient.
func NewLargeNumeric(coefficient *big.Int, scale int) Value {
	if coefficient.IsInt64() {
		return NewNumeric(coefficient.Int64(), scale)
	}
	return Value{Type: TypeNumeric, small: int64(coefficient.Sign()), text: string(coefficient.Bytes()), scale: int32(scale)}
}

func (v Value) isLarge() bool { return v.text != "" }

// ErrNumericOverflow is the error of a result of arithmetic for which IsOverflowed holds.
var ErrNumericOverflow = errors.New("value overflows numeric format, which has at most 1800 digits")

// IsOverflowed reports whether a numeric is too long for a result of arithmetic. Sums of the others are within MaxNumericDigits.
func (v Value) IsOverflowed() bool {
	return v.scale > MaxNumericDigits || 8*len(v.text) > 3*MaxNumericDigits
}

// GetScale returns the number of fraction digits of a numeric or a bigint.
func (v Value) GetScale() int { return int(v.scale) }

// ParseNumeric accepts an optional sign, digits with an optional point, and an optional
// exponent: 12, -0.5, +.5, 1.2e-3. The text has at most 400 bytes, and the exponent is at most 400.
func ParseNumeric(text []byte) (number Value, isValid bool) {
	if len(text) == 0 || len(text) > maxDecimalBytes {
		return Value{}, false
	}
	number.Type = TypeNumeric
	end, digitCount, pointIndex := 0, 0, -1
	if text[0] == '-' || text[0] == '+' {
		end++
	}
	for ; end < len(text); end++ {
		if digit := text[end] - '0'; digit <= 9 {
			number.small = 10*number.small + int64(digit)
			digitCount++
			continue
		}
		if text[end] != '.' || pointIndex >= 0 {
			break
		}
		pointIndex = end
	}
	if pointIndex >= 0 {
		number.scale = int32(end - pointIndex - 1)
	}
	if text[0] == '-' {
		number.small = -number.small
	}
	if end < len(text) {
		exponent, err := strconv.Atoi(string(text[end+1:]))
		if text[end] != 'e' && text[end] != 'E' || err != nil || exponent < -maxExponent || exponent > maxExponent {
			return Value{}, false
		}
		number.scale -= int32(exponent)
	}
	if digitCount > maxSmallDigitCount {
		large, _ := new(big.Int).SetString(strings.Replace(string(text[:end]), ".", "", 1), 10)
		number = NewLargeNumeric(large, int(number.scale))
	}
	return number.removeNegativeScale(), digitCount > 0
}

func (v Value) removeNegativeScale() Value {
	if v.scale >= 0 {
		return v
	}
	return NewLargeNumeric(v.GetLargeCoefficient(0), 0)
}

// GetCoefficient returns a numeric or a bigint times 10^scale, if that fits. scale must be at least GetScale.
func (v Value) GetCoefficient(scale int) (coefficient int64, fits bool) {
	shift := scale - int(v.scale)
	if shift == 0 || shift > maxSmallDigitCount {
		return v.small, !v.isLarge() && shift == 0
	}
	high, low := bits.Mul64(uint64(max(v.small, -v.small)), uint64(powersOfTen[shift]))
	return v.small * powersOfTen[shift], !v.isLarge() && high == 0 && low <= math.MaxInt64
}

// GetLargeCoefficient is GetCoefficient for any size. The caller owns the result.
func (v Value) GetLargeCoefficient(scale int) *big.Int {
	coefficient := big.NewInt(v.small)
	if v.isLarge() {
		if coefficient.SetBytes([]byte(v.text)); v.small < 0 {
			coefficient.Neg(coefficient)
		}
	}
	for shift := scale - int(v.scale); shift > 0; shift -= maxSmallDigitCount {
		coefficient.Mul(coefficient, big.NewInt(powersOfTen[min(shift, maxSmallDigitCount)]))
	}
	return coefficient
}

// AddNumerics returns the numeric sum of numerics or bigints, with the larger of their scales.
// It allocates only if a coefficient exceeds 64 bits.
func AddNumerics(a, b Value) Value {
	scale := int(max(a.scale, b.scale))
	left, leftFits := a.GetCoefficient(scale)
	right, rightFits := b.GetCoefficient(scale)
	if sum := left + right; leftFits && rightFits && (sum < left) == (right < 0) {
		return NewNumeric(sum, scale)
	}
	sum := a.GetLargeCoefficient(scale)
	return NewLargeNumeric(sum.Add(sum, b.GetLargeCoefficient(scale)), scale)
}

// MultiplyNumerics returns the numeric product of numerics or bigints, with the sum of their scales.
func MultiplyNumerics(a, b Value) Value {
	scale := int(a.scale + b.scale)
	if high, low := bits.Mul64(uint64(max(a.small, -a.small)), uint64(max(b.small, -b.small))); high == 0 && low <= math.MaxInt64 && !a.isLarge() && !b.isLarge() {
		return NewNumeric(a.small*b.small, scale)
	}
	product := a.GetLargeCoefficient(int(a.scale))
	return NewLargeNumeric(product.Mul(product, b.GetLargeCoefficient(int(b.scale))), scale)
}

// RoundingMode says where a value between two representable ones goes. The values are part of the wire format.
type RoundingMode uint8

// The rounding modes.
const (
	RoundHalfAway RoundingMode = iota
	RoundTowardZero
	RoundFloor
	RoundCeiling
)

// getCorrection returns what is added to a truncated quotient, given the sign of the lost fraction.
func (m RoundingMode) getCorrection(sign int, isAtLeastHalf bool) int64 {
	if m == RoundHalfAway && isAtLeastHalf || m == RoundFloor && sign < 0 || m == RoundCeiling && sign > 0 {
		return int64(sign)
	}
	return 0
}

// GetOffsets returns what is added to a positive and to a negative dividend, so that a truncating division by the positive divisor rounds.
func (m RoundingMode) GetOffsets(divisor int64) (positive, negative int64) {
	if m == RoundHalfAway {
		return divisor / 2, -(divisor / 2)
	}
	return m.getCorrection(1, false) * (divisor - 1), m.getCorrection(-1, false) * (divisor - 1)
}

// DivideNumerics returns a quotient with scale digits after the point. b must not be zero.
func DivideNumerics(a, b Value, scale int, mode RoundingMode) Value {
	commonScale := int(max(a.scale, b.scale))
	dividend, dividendFits := a.GetCoefficient(commonScale + scale)
	if divisor, fits := b.GetCoefficient(commonScale); fits && dividendFits && divisor > 0 {
		remainder := dividend % divisor
		magnitude := max(remainder, -remainder)
		return NewNumeric(dividend/divisor+mode.getCorrection(cmp.Compare(remainder, 0), magnitude >= divisor-magnitude), scale)
	}
	quotient, divisor := a.GetLargeCoefficient(commonScale+scale), b.GetLargeCoefficient(commonScale)
	_, remainder := quotient.QuoRem(quotient, divisor, new(big.Int))
	correction := mode.getCorrection(remainder.Sign()*divisor.Sign(), remainder.Lsh(remainder, 1).CmpAbs(divisor) >= 0)
	return NewLargeNumeric(quotient.Add(quotient, big.NewInt(correction)), scale)
}

func compareNumerics(a, b Value) int {
	if !a.isLarge() && !b.isLarge() && a.scale == b.scale {
		return cmp.Compare(a.small, b.small)
	}
	scale := int(max(a.scale, b.scale))
	left, leftFits := a.GetCoefficient(scale)
	right, rightFits := b.GetCoefficient(scale)
	if leftFits && rightFits {
		return cmp.Compare(left, right)
	}
	return a.GetLargeCoefficient(scale).Cmp(b.GetLargeCoefficient(scale))
}

// trimScale removes the trailing zeros of the fraction.
func (v Value) trimScale() Value {
	for v.isLarge() && v.scale > 0 {
		quotient, remainder := new(big.Int).QuoRem(v.GetLargeCoefficient(int(v.scale)), big.NewInt(10), new(big.Int))
		if remainder.Sign() != 0 {
			break
		}
		v = NewLargeNumeric(quotient, int(v.scale)-1)
	}
	for !v.isLarge() && v.scale > 0 && v.small%10 == 0 {
		v.small, v.scale = v.small/10, v.scale-1
	}
	return v
}

// AppendDecimal appends a numeric or a bigint as text without an exponent. It keeps trailing zeros.
func (v Value) AppendDecimal(buffer []byte) []byte {
	start, scale := len(buffer)+int(uint64(v.small)>>63), int(v.scale)
	if v.isLarge() {
		buffer = v.GetLargeCoefficient(scale).Append(buffer, 10)
	} else {
		buffer = strconv.AppendInt(buffer, v.small, 10)
	}
	if scale == 0 {
		return buffer
	}
	for len(buffer)-start <= scale {
		buffer = slices.Insert(buffer, start, '0')
	}
	return slices.Insert(buffer, len(buffer)-scale, '.')
}

// AppendNumeric appends what ReadNumeric reads. A bigint or NULL counts as a numeric.
func (v Value) AppendNumeric(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(v.scale))
	if v.isLarge() {
		return row.AppendBytes(buffer, v.GetLargeCoefficient(int(v.scale)).Append(nil, 10))
	}
	return binary.AppendUvarint(row.AppendBytes(buffer, nil), uint64(v.small))
}

// ReadNumeric also accepts the negative scales that servers of release 0.5.0 send.
func ReadNumeric(decoder *row.Decoder) (_ Value, isValid bool) {
	scale, digits := decoder.ReadInt64(), decoder.ReadBytes()
	if scale < -maxExponent || scale > MaxNumericDigits || len(digits) > MaxNumericDigits {
		return Value{}, false
	}
	if len(digits) == 0 {
		return NewNumeric(decoder.ReadInt64(), int(scale)).removeNegativeScale(), true
	}
	large, isValid := new(big.Int).SetString(string(digits), 10)
	if !isValid {
		return Value{}, false
	}
	return NewLargeNumeric(large, int(scale)).removeNegativeScale(), true
}

// AddCoefficient is the usual case of AddNumerics, which the compiler inlines. It adds
// coefficient / 10^scale if v is a numeric of that scale and the sum fits, and reports whether it did.
func (v *Value) AddCoefficient(coefficient int64, scale int) bool {
	sum := v.small + coefficient
	if v.Type != TypeNumeric || v.isLarge() || int(v.scale) != scale || (sum < v.small) != (coefficient < 0) {
		return false
	}
	v.small = sum
	return true
}

// GetSmallCoefficient is GetCoefficient for the value's own scale. It reports false for other types too.
func (v Value) GetSmallCoefficient() (coefficient int64, isSmall bool) {
	return v.small, !v.isLarge() && (v.Type == TypeNumeric || v.Type == TypeBigint)
}
