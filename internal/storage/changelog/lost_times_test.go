package changelog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func TestLossTimeOfAnEarlierReleaseCoversAllEarlierTimes(t *testing.T) {
	for lossTime, expected := range map[int64]int64{199: 50, 300: 301} {
		var clock Clock
		clock.AdoptLog(&pb.ChangeLog{LossTime: lossTime, LostTimes: []*pb.IssueTimeRange{{Start: 100, End: 200}}})
		require.Equal(t, expected, clock.skipLostTimes(50))
	}
}
