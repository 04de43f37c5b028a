package coordinator

import (
	"cmp"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// The status has the maxHotKeyCount busiest rows, of those with minHotKeyRate requests a second.
const maxHotKeyCount, minHotKeyRate = 5, 100

// listHotKeys returns at most one row of each region, the busiest first. Whoever may see the status may read every table.
func listHotKeys(c clusterView, samples map[uint64]*serverSample) (hotKeys []*pb.HotKey) {
	for _, sample := range samples {
		for _, regionID := range sample.hotKeyRegionIDs {
			region, route := sample.regions[regionID], c.Regions[regionID].Route
			rate := region.KeyDistribution.HottestKeyShare * (region.load.readRate + region.load.writeRate + region.load.getScanRate())
			if table := c.Tables[route.GetTableId()]; rate >= minHotKeyRate && route.GetEpoch() == region.Epoch && table.GetState() == pb.Table_STATE_READY {
				hotKeys = append(hotKeys, &pb.HotKey{Table: table.Name, Key: region.KeyDistribution.HottestKey, Server: c.Servers[route.ServerId].GetName(), RequestRate: rate})
			}
		}
	}
	slices.SortFunc(hotKeys, func(a, b *pb.HotKey) int { return cmp.Compare(b.RequestRate, a.RequestRate) })
	return hotKeys[:min(len(hotKeys), maxHotKeyCount)]
}
