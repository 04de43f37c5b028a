package changelog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func TestClockStepStaysWhileAFileHasItsChanges(t *testing.T) {
	log := &pb.ChangeLog{
		ClockSteps: []*pb.IssueTimeRange{{Start: 100, End: 200}},
		Files:      []*pb.FileReference{{FirstChangeTime: 199, LastChangeTime: 400}, {FirstChangeTime: 300, LastChangeTime: 300}},
	}
	for index, discardTime := range []int64{301, 401} {
		DiscardFiles(log, discardTime)
		var clock Clock
		clock.AdoptLog(log)
		clock.StoreInLog(log)
		require.Len(t, log.ClockSteps, 1-index, "discardTime=%d", discardTime)
	}
}
