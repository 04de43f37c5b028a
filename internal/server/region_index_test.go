package server

import (
	"slices"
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
	original, _ := new(regionIndex).addRegions([]*ownedRegion{
		newRegion(1, 1, "", "c"), newRegion(2, 1, "c", "g"), newRegion(3, 1, "m", "p"), newRegion(4, 1, "p", ""), newRegion(5, 3, "", ""),
	})
	// Region 2 is split, and 3 and 4 are merged.
	index, replaced := original.addRegions([]*ownedRegion{
		newRegion(6, 2, "", ""), newRegion(7, 1, "e", "g"), newRegion(8, 1, "m", ""), newRegion(9, 1, "c", "e"), newRegion(10, 1, "h", "i"),
	})
	require.Equal(t, listRegions(2, 3, 4), replaced)
	require.Equal(t, listRegions(1, 9, 7, 10, 8, 6, 5), index.sorted)
	require.Same(t, regions[7], index.findRegion(&clientrpc.Target{TableID: 1, Key: []byte("f")}))
	require.Nil(t, index.findRegion(&clientrpc.Target{TableID: 1, Key: []byte("g")}))
	require.Equal(t, listRegions(1, 2, 3, 4, 5), original.sorted)

	require.Same(t, index, index.removeRegion(regions[2]))
	smaller := index.removeRegion(regions[7]).removeRegion(regions[5])
	require.Equal(t, listRegions(1, 9, 10, 8, 6), smaller.sorted)
	require.Nil(t, smaller.findRegion(&clientrpc.Target{TableID: 1, Key: []byte("f")}))
	require.Same(t, regions[10], smaller.findRegion(&clientrpc.Target{TableID: 1, Key: []byte("h")}))
	require.Same(t, regions[7], index.findRegion(&clientrpc.Target{TableID: 1, Key: []byte("f")}))
}

// A move holds the incarnation's mutex for this change, so it must not visit thousands of regions.
func TestIndexChangeReadsNoOtherRegion(t *testing.T) {
	var regions []*ownedRegion
	for tableID := range uint64(100) {
		regions = append(regions, &ownedRegion{route: &pb.Route{TableId: tableID}})
	}
	index, _ := new(regionIndex).addRegions(regions)
	for _, owned := range slices.Concat(regions[:50], regions[52:]) {
		owned.route = nil
	}
	index, replaced := index.removeRegion(regions[50]).addRegions(regions[50:51])
	require.Empty(t, replaced)
	require.Equal(t, regions, index.sorted)
}
