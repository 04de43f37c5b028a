package serverhealth

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func TestSlowServerCountsAsAReplacementOfAnImpairedOne(t *testing.T) {
	now := time.Now()
	var servers []*Evidence
	for index := range 4 {
		servers = append(servers, &Evidence{Server: &pb.Server{MachineId: fmt.Sprint(index), Live: true}, ReportTime: now})
	}
	servers[0].Server.DemotionCause = "it answers late"
	servers[1].RegionCount, servers[1].Impairment = 1, Symptom{"its disk is stuck", now.Add(-drainDelay), now}
	require.Equal(t, []Decision{{servers[1].Server, Drain, "it is impaired: its disk is stuck"}}, Decide(servers, now))
}
