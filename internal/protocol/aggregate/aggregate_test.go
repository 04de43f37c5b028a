package aggregate

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

func TestDecimalSyntax(t *testing.T) {
	for text, expectedText := range map[string]string{
		"0": "0", "-0": "0", "007": "7", "+.5": "0.5", "5.": "5", "-0.050": "-0.050", "1.2e-3": "0.0012", "-12E+2": "-1200", "0e3": "0",
		"-9223372036854775809": "-9223372036854775809", "+0.1234567890123456789012": "0.1234567890123456789012",
	} {
		number, isValid := schema.ParseNumeric([]byte(text))
		require.True(t, isValid, text)
		require.Equal(t, expectedText, number.String())
	}
	for _, text := range []string{
		"", "-", ".", "1.2.3", "1,5", " 1", "1 ", "1 2", "--1", "1-2", "e5", "1e", "1e1.5", "1e401", "1e-401", "0x10", "1_000", "NaN", "Inf",
		strings.Repeat("1", 401),
	} {
		_, isValid := schema.ParseNumeric([]byte(text))
		require.False(t, isValid, text)
	}
}

func parseRational(t *testing.T, text string) *big.Rat {
	rational, isValid := new(big.Rat).SetString(text)
	require.True(t, isValid, text)
	return rational
}

func generateNumber(t *testing.T, random *rand.Rand) (schema.Value, *big.Rat) {
	coefficient := int64(random.Uint64()) >> random.IntN(64)
	if random.IntN(4) == 0 {
		coefficient = []int64{math.MinInt64, math.MaxInt64, -1, 0, coefficient}[random.IntN(5)]
		return schema.NewBigint(coefficient), big.NewRat(coefficient, 1)
	}
	text := fmt.Sprintf("%d.%de%d", coefficient, random.IntN(1000), (random.IntN(61)-30)>>random.IntN(6))
	number, isValid := schema.ParseNumeric([]byte(text))
	require.True(t, isValid, text)
	return number, parseRational(t, text)
}

func TestEncodedAndAddedGroupsEqualRationalArithmetic(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		left, expectedMin := generateNumber(t, random)
		right, expectedMax := generateNumber(t, random)
		if expectedMin.Cmp(expectedMax) > 0 {
			expectedMin, expectedMax = expectedMax, expectedMin
		}
		merged := Group{[]byte("prefix"), 1, left, left, left}
		merged.AddGroup(&Group{nil, 1, right, right, right})
		encoded := merged.appendEncoding(nil)
		var decoded Group
		rest, err := decoded.Decode(encoded)
		require.NoError(t, err)
		require.Empty(t, rest)
		require.Equal(t,
			fmt.Sprint(new(big.Rat).Add(expectedMin, expectedMax), expectedMin, expectedMax),
			fmt.Sprint(parseRational(t, decoded.Sum.String()), parseRational(t, decoded.Min.String()), parseRational(t, decoded.Max.String())))
		_, err = decoded.Decode(encoded[:random.IntN(len(encoded))])
		require.ErrorIs(t, err, row.ErrMalformed)
	}
}
