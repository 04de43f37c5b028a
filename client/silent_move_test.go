package client

import (
	"testing"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func TestMoveBetweenSilentConnectionsRestartsNoTimeout(t *testing.T) {
	for _, moveDelay := range []time.Duration{13 * time.Second, 19 * time.Second} {
		runWithCluster(t, []string{"m"}, func(t *testing.T, cluster *fakeCluster, _ *Table) {
			network := &discardingNetwork{Network: cluster.fabric.GetHost("client")}
			table := cluster.openTable("client", Config{Network: network})
			for range 2 { // Both servers then count as slow.
				requireValue(t, table, "a", "")
				requireValue(t, table, "z", "")
				network.generation.Add(1)
			}
			time.AfterFunc(moveDelay, func() { cluster.assignRange("", "m", 2, pb.RouteCause_ROUTE_CAUSE_MOVE) })
			requireRecovery(t, time.Minute, 0, 26*time.Second, newGetCall(table))
		})
	}
}
