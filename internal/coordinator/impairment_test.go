package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/planningtest"
)

func TestUnloadingNeedsThreeHealthyMachinesInTheMajority(t *testing.T) {
	for _, testCase := range []struct {
		serverCount, impairedCount int
		expected                   bool
	}{{3, 1, false}, {4, 1, true}, {5, 2, true}, {6, 3, false}, {60, 60, false}} {
		isHealthy := func(server *pb.Server) bool { return server.Id > uint64(testCase.impairedCount) }
		require.Equal(t, testCase.expected, hasHealthyMajority(planningtest.MakeServers(testCase.serverCount), isHealthy), "%+v", testCase)
	}
}
