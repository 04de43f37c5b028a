package rpc

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCallTableMatchesAListAcrossGrowthAndWrapAround(t *testing.T) {
	table, random := callTable{lastCallID: math.MaxUint32 - 1000}, rand.New(rand.NewPCG(1, 2))
	var expectedIDs, removedIDs []uint32
	var answeredID uint32
	for range 5000 {
		if len(expectedIDs) == 0 || random.IntN(100) < 55 {
			var callID uint32
			callID = table.addCall(func([]byte, error) { answeredID = callID })
			require.False(t, slices.Contains(expectedIDs, callID) || slices.Contains(removedIDs, callID), "callID=%d is reused", callID)
			expectedIDs = append(expectedIDs, callID)
			continue
		}
		index := random.IntN(len(expectedIDs))
		table.removeCall(expectedIDs[index])(nil, nil)
		require.Equal(t, expectedIDs[index], answeredID)
		expectedIDs, removedIDs = slices.Delete(expectedIDs, index, index+1), append(removedIDs, answeredID)
		require.Nil(t, table.removeCall(removedIDs[random.IntN(len(removedIDs))]), "a late reply matches another call")
	}
	var actualIDs []uint32
	for _, removed := range table.removeAllCalls() {
		actualIDs = append(actualIDs, removed.callID)
	}
	require.Equal(t, expectedIDs, actualIDs)
	require.Nil(t, table.removeCall(expectedIDs[0]))
}
