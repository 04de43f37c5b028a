package memcluster

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/server"
)

// ownershipChecker fails the test if a recovery reassigns a region while a running server
// holds the lease of its previous owner. Clients would notice that only by a well-timed read.
type ownershipChecker struct {
	metastore.WatchableKV
	cluster *Cluster
}

func (c ownershipChecker) Txn(ctx context.Context, txn *metastore.Txn) (*metastore.TxnResult, error) {
	var formerOwners []uint64
	for _, put := range txn.Puts {
		if failed, isActivation := strings.CutPrefix(put.Key, "activation/"); isActivation {
			incarnation, _ := strconv.ParseUint(failed, 16, 64)
			formerOwners = append(formerOwners, incarnation)
		}
		// A route with a version is that of an earlier activation.
		next := &pb.Route{}
		if !strings.HasPrefix(put.Key, "route/") || metastore.DecodeValue(&metastore.Entry{Value: put.Value, Revision: 1}, next) != nil ||
			next.Cause != pb.RouteCause_ROUTE_CAUSE_FAILURE || next.Version != 0 {
			continue
		}
		if previous, err := metastore.NewStore(c.WatchableKV).GetRegions(ctx, []uint64{next.RegionId}); err == nil && previous[0].Route != nil {
			formerOwners = append(formerOwners, previous[0].Route.Incarnation)
		}
	}
	index := slices.IndexFunc(formerOwners, c.cluster.isLeaseHeld)
	result, err := c.WatchableKV.Txn(ctx, txn)
	if index >= 0 && result.GetCommitted() {
		c.cluster.t.Errorf("a region was reassigned while incarnation %d held its lease", formerOwners[index])
	}
	return result, err
}

func (c *Cluster) isLeaseHeld(incarnation uint64) (isHeld bool) {
	c.runningServers.Range(func(_, running any) bool {
		isHeld = running.(*server.Server).HoldsLease(incarnation)
		return !isHeld
	})
	return isHeld
}
