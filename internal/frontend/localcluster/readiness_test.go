package localcluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func TestReadOnlyRegionsAreAvailableOnlyOnAFullDisk(t *testing.T) {
	server := &pb.Server{Live: true}
	status := &pb.ClusterStatus{Servers: []*pb.ServerStatus{{Server: server}}, UnavailableRegionCount: 2, ReadOnlyRegionCount: 2}
	require.ErrorContains(t, checkAvailability(status, 1), "2 regions are unavailable")
	server.DiskState = pb.DiskState_DISK_STATE_FULL
	require.NoError(t, checkAvailability(status, 1))
	require.ErrorContains(t, checkAvailability(status, 2), "1 of 2 servers")
	status.UnavailableRegionCount++
	require.ErrorContains(t, checkAvailability(status, 1), "1 regions are unavailable")
}
