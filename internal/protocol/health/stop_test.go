package health

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func newHealthyStatus() *pb.ClusterStatus {
	status := &pb.ClusterStatus{Leader: "c0"}
	for index := range 3 {
		status.Coordinators = append(status.Coordinators, &pb.CoordinatorStatus{Name: fmt.Sprint("c", index), Reachable: true, Version: &pb.NodeVersion{}})
	}
	for index := range 4 {
		name := fmt.Sprint("s", index)
		status.Servers = append(status.Servers, &pb.ServerStatus{Server: &pb.Server{Name: name, MachineId: name, Live: true, State: pb.Server_STATE_ACTIVE}})
	}
	return status
}

func TestCheckStopCountsOnlyNodesThatWork(t *testing.T) {
	for name, testCase := range map[string]struct {
		change                                  func(*pb.ClusterStatus)
		refusedName, permittedName, expectedErr string
	}{
		"full server":     {func(s *pb.ClusterStatus) { s.Servers[1].Server.DiskState = pb.DiskState_DISK_STATE_FULL }, "s0", "s1", "s1.* is full or impaired"},
		"impaired server": {func(s *pb.ClusterStatus) { s.Servers[1].Impairment = "its disk hangs" }, "s0", "s1", "s1.* is full or impaired"},
		"hung coordinator": {func(s *pb.ClusterStatus) {
			s.Coordinators[1].IsJoining, s.Coordinators[1].Impairment = true, "its disk hangs"
		}, "c0", "c1", "c1 is impaired: its disk hangs"},
		"full coordinator": {func(s *pb.ClusterStatus) {
			s.Coordinators[1].Impairment = "its disk is full"
		}, "c0", "c1", "c1 is impaired: its disk is full"},
		"cut":          {func(s *pb.ClusterStatus) { s.Coordinators[1].UnreachableCoordinators = []string{"c2"} }, "c0", "c2", "c1 cannot reach c2"},
		"unknown vote": {func(s *pb.ClusterStatus) { s.Coordinators[1].Version = nil }, "c0", "c1", "c1 has not reported whether it votes"},
	} {
		status := newHealthyStatus()
		require.NoError(t, CheckStop(status, testCase.refusedName), name)
		testCase.change(status)
		err := CheckStop(status, testCase.refusedName)
		require.Error(t, err, name)
		require.Regexp(t, testCase.expectedErr, err.Error())
		require.NoError(t, CheckStop(status, testCase.permittedName), name)
	}
}

func TestCheckStopKeepsAWritableServerInTheSecondRack(t *testing.T) {
	status := newHealthyStatus()
	fifth := &pb.Server{Name: "s4", MachineId: "s4", Live: true, State: pb.Server_STATE_ACTIVE}
	status.Servers = append(status.Servers, &pb.ServerStatus{Server: fifth})
	for index, rack := range []string{"a", "a", "a", "b", "b"} {
		status.Servers[index].Server.Rack = rack
	}
	require.NoError(t, CheckStop(status, "s3"))
	fifth.DiskState = pb.DiskState_DISK_STATE_FULL
	require.ErrorContains(t, CheckStop(status, "s3"), "only in rack a")
	require.NoError(t, CheckStop(status, "s4"))
	require.NoError(t, CheckStop(status, "s0"))
	fifth.Live = false
	require.NoError(t, CheckStop(status, "s3"), "a single live rack takes writes")
}

func TestSlowServerCountsAsAWriter(t *testing.T) {
	status := newHealthyStatus()
	status.Servers[1].Impairment, status.Servers[1].Server.DemotionCause = "it is slow", "it is slow"
	require.NoError(t, CheckStop(status, "s0"))
}

func TestImpairedCoordinatorIsNotHealthy(t *testing.T) {
	status := newHealthyStatus()
	status.Coordinators[1].Impairment = "the metastore has reached its quota"
	assessment := AssessStatus(status)
	require.Equal(t, "degraded: check the metastore and disk of c1, because it is impaired.", assessment.FormatSummary())
	require.Equal(t, []string{"c1: the metastore has reached its quota."}, assessment.ListDetails())
}
