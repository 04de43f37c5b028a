package health

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func TestSummaryNamesStateCauseAndAction(t *testing.T) {
	testCases := []struct {
		name            string
		change          func(*pb.ClusterStatus)
		expectedPattern string
	}{
		{"paused balancer", func(s *pb.ClusterStatus) { s.Settings = &pb.Settings{BalancerPaused: true} }, `^healthy`},
		{"paused compaction", func(s *pb.ClusterStatus) { s.Settings = &pb.Settings{CompactionPaused: true} }, `^degraded: run .* because compaction`},
		{"dead server", func(s *pb.ClusterStatus) {
			s.Servers[1].Server.Live, s.UnderReplicatedCount = false, 3
			s.Repair = &pb.RepairStatus{RemainingBytes: 3 << 30, DelayReason: "it waits for s1"}
		}, `^degraded: start or reconnect s1, because it is down\.\n.*machine m1.*\nStop no server, because 3 files.* Repair has 3.0 GiB left, and copies 0 B/s: it waits for s1`},
		{"expired consumer", func(s *pb.ClusterStatus) {
			s.Consumers = []*pb.ConsumerStatus{{Table: "t", Name: "late", LagMilliseconds: 9000, RetentionMilliseconds: 8000}, {LagMilliseconds: 7000, RetentionMilliseconds: 8000}}
		}, `^healthy.*\nCheck the consumers .* 1 is stopped or slow. "late" of table t is 9.0s behind, and has left the change retention\.$`},
		{"many dead servers", func(s *pb.ClusterStatus) {
			for _, server := range s.Servers[:20] {
				server.Server.Live = false
			}
		}, `s0, s1 and 18 more, because they are down\.\n.*m3\) and 16 more`},
		{"slow server", func(s *pb.ClusterStatus) { s.Servers[2].Impairment = "it is slow" }, `^degraded: check .* s2, because it is impaired\.\n.*it is slow`},
		{"overload precedes warnings", func(s *pb.ClusterStatus) { s.Servers[2].IsOverloaded, s.UnderReplicatedCount = true, 1 }, `^overloaded: reduce the load .* s2 has a backlog.*\n.*\nStop no server`},
		{"failure precedes overload", func(s *pb.ClusterStatus) { s.Servers[2].IsOverloaded, s.Servers[1].Server.Live = true, false }, `^degraded: start .*\n.*\nReduce the load`},
		{"long errors", func(s *pb.ClusterStatus) { s.Servers[2].Impairment = strings.Repeat("failed\n", 500) }, `impaired\.\n.{200}…\.$`},
		{"rack violation", func(s *pb.ClusterStatus) { s.RackViolationCount = 2 }, `^degraded: stop no rack, because 2 files .* fewer racks`},
		{"cut", func(s *pb.ClusterStatus) { s.Cuts = []string{"s1 cannot reach s2"} }, `^degraded: repair the network.*\ns1 cannot reach s2`},
		{"clock", func(s *pb.ClusterStatus) { s.ClockWarnings = []string{"s1 is ahead"} }, `^degraded: check the clocks.*\ns1 is ahead`},
		{"nearly full disk", func(s *pb.ClusterStatus) { s.Servers[1].Server.DiskState = pb.DiskState_DISK_STATE_HIGH }, `^healthy.*\nPlan .* s1 has a nearly full disk`},
		{"full disk", func(s *pb.ClusterStatus) { s.Servers[1].Server.DiskState = pb.DiskState_DISK_STATE_FULL }, `^degraded: free disk space .* s1 has a full disk\.\nAdd servers.* Unless the reserve is exhausted, .*delete rows`},
		{"dead coordinator", func(s *pb.ClusterStatus) { s.Coordinators[0].Reachable = false }, `^degraded: start or reconnect c1, because it does not answer`},
		{"joining coordinator", func(s *pb.ClusterStatus) { s.Coordinators[0].IsJoining = true }, `^degraded: stop no coordinator, because c1 has no vote`},
		{"warning is not the cause of an outage", func(s *pb.ClusterStatus) {
			s.UnavailableRegionCount, s.ClockWarnings = 1, []string{"s1 is ahead"}
		}, `^unavailable: run .* because 1 of 8 regions cannot be read\.\nThey are opening`},
		{"write outage", func(s *pb.ClusterStatus) {
			s.UnavailableRegionCount, s.ReadOnlyRegionCount = 8, 8
			s.Servers[0].Server.Live, s.Blockers = false, []string{"writes need 3 machines"}
		}, `^unavailable: start or reconnect s0, because 8 of 8 regions cannot be written\.\nDown: s0 .* writes need 3 machines`},
		{"too few machines", func(s *pb.ClusterStatus) {
			s.Servers, s.Blockers = s.Servers[:3], []string{"writes need 3 machines"}
			s.Servers[2].Server.MachineId = "m0"
		}, `^degraded: start more servers, because`},
		{"wrong data directories", func(s *pb.ClusterStatus) {
			s.Servers, s.UnavailableRegionCount, s.Blockers = s.Servers[:3], 8, []string{"the log of s0 awaits s1"}
		}, `^unavailable: check the awaited servers' --data-dir.* 8 of 8 regions cannot be read\.\nthe log of s0 awaits s1`},
		{"no coordinator", func(s *pb.ClusterStatus) { s.Leader, s.Coordinators[0].Reachable = "", false }, `^unknown`},
		{"no majority", func(s *pb.ClusterStatus) {
			s.Coordinators = append(s.Coordinators, &pb.CoordinatorStatus{Name: "c2", Reachable: true})
			s.Leader, s.Coordinators[0].Reachable, s.Blockers = "", false, []string{"c1: connection refused"}
			s.Proposal = &pb.DeclarationProposal{Declaration: &pb.DeclareGone{Names: []string{"c1"}}, Consequence: "Writes can be lost."}
		}, `^unavailable: start or reconnect c1, .*no majority\.\n.*c1: connection refused.*declare-gone c1.*Writes can be lost\.$`},
	}
	for _, testCase := range testCases {
		status := &pb.ClusterStatus{
			Leader: "c2", RegionCount: 8, Coordinators: []*pb.CoordinatorStatus{{Name: "c1", PeerAddress: "host:1", Reachable: true}},
		}
		for index := range 60 {
			server := &pb.Server{Name: fmt.Sprint("s", index), MachineId: fmt.Sprint("m", index), Live: true}
			status.Servers = append(status.Servers, &pb.ServerStatus{Server: server})
		}
		testCase.change(status)
		assessment := AssessStatus(status)
		require.Less(t, len(assessment.FormatSummary()), 120, testCase.name)
		require.Regexp(t, testCase.expectedPattern, strings.Join(append([]string{assessment.FormatSummary()}, assessment.ListDetails()...), "\n"), testCase.name)
	}
}
