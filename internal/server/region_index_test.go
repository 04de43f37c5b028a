package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func TestAddedRegionsReplaceThoseThatTheyOverlap(t *testing.T) {
	regions := map[uint64]*ownedRegion{}
	newRegion := func(regionID, tableID uint64, startKey, endKey string) *ownedRegion {
		regions[regionID] = &ownedRegion{route: &pb.Route{RegionId: regionID, TableId: tableID, StartKey: []byte(startKey), EndKey: []byte(endKey)}}
		return regions[regionID]
	}
	listRegions := func(regionIDs ...uint64) (listed []*ownedRegion) {
		for _, regionID := range regionIDs {
			listed = append(listed, regions[regionID])
		}
		return listed
	}
	original := newRegionIndex([]*ownedRegion{
		newRegion(1, 1, "", "c"), newRegion(2, 1, "c", "g"), newRegion(3, 1, "m", "p"), newRegion(4, 1, "p", ""), newRegion(5, 3, "", ""),
	})
	// Region 2 is split, and 3 and 4 are merged.
	index, replaced := original.addRegions([]*ownedRegion{
		newRegion(6, 2, "", ""), newRegion(7, 1, "e", "g"), newRegion(8, 1, "m", ""), newRegion(9, 1, "c", "e"), newRegion(10, 1, "h", "i"),
	})
	require.Equal(t, listRegions(2, 3, 4), replaced)
	require.Equal(t, listRegions(1, 9, 7, 10, 8, 6, 5), index.sorted)
	require.Len(t, index.byID, 7)
	require.Same(t, regions[7], index.findRegion(&clientrpc.Target{TableID: 1, Key: []byte("f")}))
	require.Nil(t, index.findRegion(&clientrpc.Target{TableID: 1, Key: []byte("g")}))
	require.Equal(t, listRegions(1, 2, 3, 4, 5), original.sorted)
}
