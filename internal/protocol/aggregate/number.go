package aggregate

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/big"
	"math/bits"
	"strconv"
	"strings"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	// maxDecimalBytes and maxExponent bound the cost of one value. They admit the
	// shortest text of every float64.
	maxDecimalBytes = 400
	maxExponent     = 400
	// maxSmallDigitCount is the most digits that always fit an int64.
	maxSmallDigitCount = 18
)

var powersOfTen = [maxSmallDigitCount + 1]int64{
	1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18,
}

// Number is the immutable value coefficient / 10^scale. Arithmetic allocates only if a
// coefficient exceeds 64 bits.
type Number struct {
	// The coefficient is large, or small if large is nil.
	small int64
	large *big.Int
	scale int
}

// parseDecimal accepts an optional sign, digits with an optional point, and an
// optional exponent: 12, -0.5, +.5, 1.2e-3.
func parseDecimal(text []byte) (number Number, isValid bool) {
	if len(text) == 0 || len(text) > maxDecimalBytes {
		return number, false
	}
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
		number.scale = end - pointIndex - 1
	}
	if text[0] == '-' {
		number.small = -number.small
	}
	if end < len(text) {
		exponent, err := strconv.Atoi(string(text[end+1:]))
		if text[end] != 'e' && text[end] != 'E' || err != nil || exponent < -maxExponent || exponent > maxExponent {
			return number, false
		}
		number.scale -= exponent
	}
	if digitCount > maxSmallDigitCount {
		number.large, _ = new(big.Int).SetString(strings.Replace(string(text[:end]), ".", "", 1), 10)
	}
	return number, digitCount > 0
}

// rescaleSmall returns the coefficient for a scale of at least n.scale, if it fits.
func (n Number) rescaleSmall(scale int) (coefficient int64, fits bool) {
	shift := scale - n.scale
	if shift == 0 || shift > maxSmallDigitCount {
		return n.small, n.large == nil && shift == 0
	}
	high, low := bits.Mul64(uint64(max(n.small, -n.small)), uint64(powersOfTen[shift]))
	return n.small * powersOfTen[shift], n.large == nil && high == 0 && low <= math.MaxInt64
}

// rescaleLarge returns a copy of the coefficient for a scale of at least n.scale.
func (n Number) rescaleLarge(scale int) *big.Int {
	coefficient := big.NewInt(n.small)
	if n.large != nil {
		coefficient.Set(n.large)
	}
	for shift := scale - n.scale; shift > 0; shift -= maxSmallDigitCount {
		coefficient.Mul(coefficient, big.NewInt(powersOfTen[min(shift, maxSmallDigitCount)]))
	}
	return coefficient
}

func (n Number) isSmallAt(scale int) bool { return n.large == nil && n.scale == scale }

func addInt64(a, b int64) (sum int64, fits bool) { return a + b, (a+b < a) == (b < 0) }

func addNumbers(a, b Number) Number {
	if sum, fits := addInt64(a.small, b.small); fits && a.large == nil && b.isSmallAt(a.scale) {
		return Number{small: sum, scale: a.scale}
	}
	scale := max(a.scale, b.scale)
	left, leftFits := a.rescaleSmall(scale)
	right, rightFits := b.rescaleSmall(scale)
	if sum, fits := addInt64(left, right); leftFits && rightFits && fits {
		return Number{small: sum, scale: scale}
	}
	sum := a.rescaleLarge(scale)
	return Number{large: sum.Add(sum, b.rescaleLarge(scale)), scale: scale}
}

func compareNumbers(a, b Number) int {
	if a.large == nil && b.isSmallAt(a.scale) {
		return cmp.Compare(a.small, b.small)
	}
	scale := max(a.scale, b.scale)
	left, leftFits := a.rescaleSmall(scale)
	right, rightFits := b.rescaleSmall(scale)
	if leftFits && rightFits {
		return cmp.Compare(left, right)
	}
	return a.rescaleLarge(scale).Cmp(b.rescaleLarge(scale))
}

// String returns decimal text without an exponent. It keeps trailing zeros.
func (n Number) String() string {
	scale := max(n.scale, 0)
	digits, isNegative := strings.CutPrefix(n.formatCoefficient(scale), "-")
	if scale > 0 {
		digits = strings.Repeat("0", max(scale+1-len(digits), 0)) + digits
		digits = digits[:len(digits)-scale] + "." + digits[len(digits)-scale:]
	}
	if isNegative {
		return "-" + digits
	}
	return digits
}

func (n Number) formatCoefficient(scale int) string {
	if coefficient, fits := n.rescaleSmall(scale); fits {
		return strconv.FormatInt(coefficient, 10)
	}
	return n.rescaleLarge(scale).String()
}

func (n Number) appendEncoding(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(n.scale))
	if n.large != nil {
		return row.AppendBytes(buffer, n.large.Append(nil, 10))
	}
	return binary.AppendUvarint(row.AppendBytes(buffer, nil), uint64(n.small))
}

func readNumber(decoder *row.Decoder) (number Number, isValid bool) {
	number.scale, isValid = int(decoder.ReadInt64()), true
	if digits := decoder.ReadBytes(); len(digits) > 0 {
		number.large, isValid = new(big.Int).SetString(string(digits), 10)
	} else {
		number.small = decoder.ReadInt64()
	}
	return number, isValid && number.scale >= -maxExponent && number.scale <= maxExponent+maxDecimalBytes
}
