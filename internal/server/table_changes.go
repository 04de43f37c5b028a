package server

import (
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// applyTables closes those of regions whose table was dropped, and brings the schemas of
// the others up to the catalog's. A region opens only once the catalog has its route.
func (n *incarnation) applyTables(regions []*ownedRegion) {
	snapshot := n.server.catalog.GetSnapshot()
	var dropped []*ownedRegion
	for _, owned := range regions {
		if table := snapshot.GetTable(owned.route.TableId); table != nil {
			n.applyTable(owned, table)
		} else {
			dropped = append(dropped, owned)
		}
	}
	if len(dropped) > 0 {
		n.removeRegions(dropped...)
	}
}

func (n *incarnation) applyTable(owned *ownedRegion, table *pb.Table) {
	owned.applyWriteRules(table)
	if !owned.isBehindSchema(table) || !owned.isChangingSchema.CompareAndSwap(false, true) {
		return
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.startTask(func() {
		err := owned.SetSchema(n.ctx, table.Schema)
		if err != nil && !clock.Sleep(n.ctx, retryInterval) {
			return
		}
		owned.isChangingSchema.Store(false)
		n.server.changed.NotifyAll()
		if n.regionsByID.Get(owned.route.RegionId) == owned {
			n.applyTables([]*ownedRegion{owned})
		}
	})
}

// applyWriteRules takes the table, or nil, from a catalog that has the region's route.
func (o *ownedRegion) applyWriteRules(table *pb.Table) {
	o.SetGranularity(row.GetGranularity(table.GetAttributes()))
	o.SetReplayRules(table)
	if table == nil || table.State == pb.Table_STATE_RETAINING {
		o.MarkDropped()
	}
}

func (o *ownedRegion) isBehindSchema(table *pb.Table) bool {
	return o.GetManifest().Schema.GetVersion() < table.Schema.GetVersion()
}
