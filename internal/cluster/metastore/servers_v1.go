package metastore

import (
	"context"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// AdoptReplicaLeases changes the lease rule of an incarnation that registered at cluster
// version 1, unless it is fenced. It returns the rule that the incarnation's record then has.
func (s *Store) AdoptReplicaLeases(ctx context.Context, serverID, incarnation uint64) (pb.LeaseRule, error) {
	key := FormatKey(serverPrefix, serverID)
	err := changeRecord(ctx, s.kv, key, func(server *pb.Server, _ int64) (*Txn, error) {
		if !server.Live || server.Incarnation != incarnation || server.LeaseRule == pb.LeaseRule_LEASE_RULE_LOG_REPLICAS {
			return nil, nil
		}
		server.LeaseRule = pb.LeaseRule_LEASE_RULE_LOG_REPLICAS
		return &Txn{Puts: []*Entry{NewPut(key, server), newIncarnationPut(server, pb.Incarnation_STATE_LIVE), newLivePut(server)}}, nil
	})
	if err != nil {
		return pb.LeaseRule_LEASE_RULE_COORDINATORS, err
	}
	record, err := s.GetIncarnation(ctx, incarnation)
	return record.GetLeaseRule(), err
}
