package row

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// The order is part of the stored format, which a round trip does not check.
func TestElementsAreSortedByLengthAndThenByStart(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, maxLength := range []int{1, 4, 258, 600} {
		var transposer Transposer
		for start := range 1000 {
			transposer.AddElement(start, random.IntN(maxLength))
		}
		expected := slices.Sorted(slices.Values(transposer.elements))
		transposer.sortElements()
		require.Equal(t, expected, transposer.elements)
	}
}
