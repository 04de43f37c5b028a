package aggregate

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSumNumbersReportsTheMagnitudeOfSelectedNumbers(t *testing.T) {
	for _, large := range []int64{math.MinInt64, -maxSummedMagnitude - 2, maxSummedMagnitude + 1} {
		numbers := []int64{1, large, -1, large, 2}
		for _, mask := range [][]uint8{nil, {1, 1, 0, 1, 1}, {1, 0, 1, 0, 1}} {
			_, magnitude, _ := sumNumbers(numbers, mask, span{end: 5})
			require.Equal(t, mask == nil || mask[1] == 1, magnitude > maxSummedMagnitude, "numbers %v, mask %v", numbers, mask)
		}
	}
}
