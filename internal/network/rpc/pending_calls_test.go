package rpc

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPendingCallsAgreeWithAListAcrossAWrapAround(t *testing.T) {
	var calls pendingCalls
	var expectedIDs []uint32
	random, lastCallID, calledID := rand.New(rand.NewPCG(1, 1)), uint32(math.MaxUint32-500), uint32(0)
	for range 3000 {
		if index := random.IntN(12); index < len(expectedIDs) {
			callID := expectedIDs[index]
			require.NotNil(t, calls.findCall(callID))
			calls.removeCall(callID)(nil, nil)
			require.Equal(t, callID, calledID)
			require.Nil(t, calls.findCall(callID))
			require.Nil(t, calls.removeCall(callID))
			expectedIDs = slices.Delete(expectedIDs, index, index+1)
		} else {
			callID := lastCallID + 1
			calls.addCall(callID, func([]byte, error) { calledID = callID })
			lastCallID, expectedIDs = callID, append(expectedIDs, callID)
		}
		require.Equal(t, len(expectedIDs), calls.count)
		require.True(t, slices.Equal(expectedIDs, calls.listCallIDs(lastCallID)))
	}
}
