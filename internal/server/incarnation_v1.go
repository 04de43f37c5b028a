package server

import (
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// adoptReplicaLeases waits for the finalization of an upgrade, and then changes the lease
// rule of an incarnation that registered before it. The record changes first, so that a
// recovery waits for every grant that the lessee counts.
func (n *incarnation) adoptReplicaLeases() {
	s := n.server
	if n.record.LeaseRule == pb.LeaseRule_LEASE_RULE_LOG_REPLICAS ||
		s.changed.WaitUntil(n.ctx, func() bool { return s.GetClusterVersion() >= clusterversion.V2 }) != nil {
		return
	}
	rule, err := s.metastore.AdoptReplicaLeases(n.ctx, s.serverID, n.id)
	if err != nil && n.ctx.Err() == nil {
		s.logger.Warn("the incarnation keeps its lease from the coordinators", "incarnation", n.id, "error", err)
	}
	n.lease.SetRule(rule)
}
