package server

import (
	"cmp"
	"context"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/cluster/membership"
	"github.com/kobalt-grid/regiondb/internal/network/overlay"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/noderpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
)

func (s *Server) getReport(ctx context.Context, request *pb.ServerReportRequest) (*pb.ServerReport, error) {
	s.coordinatorDirectory.SuggestAddresses(request.CoordinatorAddresses)
	waitCtx, cancel := context.WithTimeout(ctx, noderpc.ReportWaitDuration)
	defer cancel()
	if _, err := s.catalog.WaitForVersion(waitCtx, request.MinCatalogVersion); err != nil {
		return nil, rpc.Errorf(rpc.CodeUnavailable, "wait for catalog version %d: %w", request.MinCatalogVersion, err)
	}
	var diskImpairment string
	if !request.AcceptsDisks {
		diskImpairment = s.acceptOwnDisks(waitCtx)
	}
	regions := s.current.Load().index.Load().sorted
	if len(request.Regions) > 0 {
		// After the timeout, the report lists the regions that are open.
		_ = s.changed.WaitUntil(waitCtx, func() bool {
			regions = nil
			isComplete := true
			for _, target := range request.Regions {
				owned := s.current.Load().regionsByID.Get(target.RegionId)
				if owned != nil {
					regions = append(regions, owned)
				}
				isComplete = isComplete && owned != nil && owned.route.Epoch >= target.Epoch &&
					owned.GetManifest().Schema.GetVersion() >= request.MinSchemaVersion
			}
			return isComplete
		})
	}
	n := s.current.Load()
	// The digest is read first, so that the counts are not older.
	membershipDigest := membership.ComputeDigest(s.directory.ListServers())
	report := &pb.ServerReport{
		Incarnation:                 n.id,
		IsConnectingClients:         !n.hasConnectedClients.Load(),
		IsStopping:                  n.isStopping.Load(),
		Impairment:                  cmp.Or(diskImpairment, s.getImpairment(n), s.getLinkImpairment()),
		OpenErrors:                  n.listOpenErrors(),
		UnderReplicatedSegmentCount: uint64(n.log.GetHealth().UnderReplicatedCount),
		DiskFreeBytes:               uint64(s.files.GetSpace().FreeBytes),
		DiskCapacityBytes:           uint64(s.files.GetSpace().CapacityBytes),
		ClockErrorMicroseconds:      s.clusterTime.GetWallClockError(),
	}
	report.MembershipDigest, report.RackViolationSegmentCount = membershipDigest, uint64(n.log.CountRackViolations())
	report.IsLeaseLapsed, report.IsReadOnly = n.lease.HasLapsed(), !n.log.GetHealth().IsWritable || checkSpace(s.directory.ListServers()) != nil
	report.RelayedAddresses = s.peerNetwork.ListAddresses(overlay.StateRelayed)
	report.UnreachableAddresses = s.peerNetwork.ListAddresses(overlay.StateUnreachable)
	if len(request.Regions) == 0 {
		report.Latencies, report.BusiestClients = s.metrics.gatherLatencies(), s.usage.ListBusiest()
		clusterTime, _ := s.clusterTime.ReadTime()
		report.Repair, report.Consumers = n.repairer.GetReport(), s.consumers.listReports(clusterTime)
		report.CompactionDebtBytes, report.Saturation = s.engine.GetCounters().CompactionDebtBytes, s.getSaturationReport()
	}
	for _, owned := range regions {
		if err := ctx.Err(); err != nil { // Abandoned reports would delay the next ones.
			return nil, err
		}
		regionReport := owned.GetReport()
		regionReport.UnderReplicatedFileCount = n.repairer.CountUnderReplicatedFiles(owned.GetManifest())
		regionReport.StandbyServerId = n.feeder.getStandbyServerID(owned)
		report.Regions = append(report.Regions, regionReport)
		if owned.HasFutureClock() {
			report.FutureClockTableIds = append(report.FutureClockTableIds, owned.route.TableId)
		}
	}
	return report, nil
}

// getImpairment says why the server cannot make progress, or returns "".
func (s *Server) getImpairment(n *incarnation) string {
	if n.checkLogSpace() != nil { // No other owner could write either, and a failover could block reads.
		return s.getDiskImpairment()
	}
	return cmp.Or(n.log.GetHealth().Impairment, s.engine.GetImpairment(), s.files.GetImpairment(), s.getDiskImpairment())
}

// getLinkImpairment returns a description if every write of the server passes
// through a relay, and otherwise "". The server works, but another owner costs less.
func (s *Server) getLinkImpairment() string {
	machineID := s.directory.GetServer(s.serverID).GetMachineId() // The registration may have replaced the configured one.
	countPeers := func(state overlay.State) int {
		addresses := s.peerNetwork.ListAddresses(state)
		return placement.CountMachines(s.directory.ListServers(), func(peer *pb.Server) bool {
			_, isListed := slices.BinarySearch(addresses, peer.PeerAddress)
			return isListed && peer.MachineId != machineID
		})
	}
	if countPeers(overlay.StateRelayed) == 0 || countPeers(overlay.StateDirect) >= placement.ReplicaCount-1 {
		return ""
	}
	return "it has direct links to fewer than two other server machines"
}

func (n *incarnation) listOpenErrors() map[uint64]string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	messages := map[uint64]string{}
	for regionID, err := range n.opening {
		if err != nil {
			messages[regionID] = err.Error()
		}
	}
	return messages
}
