package wal

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
)

func TestServerBeingRemovedReplacesOnlyARecentSuspect(t *testing.T) {
	const laggingID, removingID = 3, 4
	var servers []*pb.Server
	for id := uint64(1); id <= removingID; id++ {
		servers = append(servers, &pb.Server{Id: id, ProcessId: id, MachineId: fmt.Sprint(id), Live: true})
	}
	servers[removingID-1].State = pb.Server_STATE_REMOVING
	for suspicionAge, expectedAvoidedID := range map[time.Duration]uint64{time.Second: laggingID, 5 * time.Second: removingID} {
		now := time.Now()
		open := openSegments{ownerID: 1, suspects: map[uint64]suspicion{laggingID: {laggingID, now.Add(-suspicionAge)}}}
		require.Equal(t, []uint64{expectedAvoidedID}, open.updateSuspects(servers, placement.NewRing(servers), now))
	}
}
