package client

import (
	"errors"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
	"github.com/kobalt-grid/regiondb/peers/hbase/client/pb"
)

func newRegion(startKey, endKey string) *region {
	return &region{startKey: []byte(startKey), endKey: []byte(endKey), address: "old:1"}
}

func TestCellBlockReturnsEncodedRows(t *testing.T) {
	first := driver.Mutation{Key: []byte("a"), Cells: []driver.Cell{{Qualifier: []byte("c0"), Value: []byte("x")}, {Qualifier: []byte("c1"), Value: []byte("yz")}}}
	second := driver.Mutation{Key: []byte("bb"), Cells: first.Cells[1:]}
	block := cellBlock(append(newMutationAction(first).cells, newMutationAction(second).cells...))
	for _, expected := range []driver.Mutation{first, second} {
		var decoded row
		block.takeRow(len(expected.Cells), &decoded)
		require.Equal(t, row{expected.Key, expected.Cells}, decoded)
	}
	require.Empty(t, block)
}

func TestCacheFindsRegionsAtBoundaries(t *testing.T) {
	c, first, last := &client{}, newRegion("", "g"), newRegion("p", "")
	c.cacheRegion(last)
	c.cacheRegion(first)
	require.Same(t, first, c.findCachedRegion(position{}))
	require.Same(t, first, c.findCachedRegion(position{key: []byte("g"), isBefore: true}))
	require.Nil(t, c.findCachedRegion(position{key: []byte("g")}))
	require.Nil(t, c.findCachedRegion(position{key: []byte("p"), isBefore: true}))
	require.Same(t, last, c.findCachedRegion(position{key: []byte("p")}))
	require.Same(t, last, c.findCachedRegion(position{isBefore: true}))
}

func TestCacheEvictsOnlyOverlappingRegions(t *testing.T) {
	c := &client{regions: []*region{newRegion("", "c"), newRegion("c", "g"), newRegion("g", "p"), newRegion("p", "")}}
	c.cacheRegion(newRegion("c", "p"))
	require.Equal(t, []*region{newRegion("", "c"), newRegion("c", "p"), newRegion("p", "")}, c.regions)
}

func TestInvalidationDependsOnTheError(t *testing.T) {
	c := &client{regions: []*region{newRegion("", "")}}
	c.invalidateLocation(c.regions[0], remoteError{&pb.Exception{ClassName: new("org.apache.hadoop.hbase.RegionTooBusyException")}})
	require.Equal(t, "old:1", c.regions[0].address)
	c.invalidateLocation(c.regions[0], remoteError{&pb.Exception{MovedToHost: new("new"), MovedToPort: new(int32(2))}})
	require.Equal(t, "new:2", c.regions[0].address)
	c.invalidateLocation(c.regions[0], errors.New("connection reset"))
	require.Empty(t, c.regions)
}

func TestRerouteIsCountedByItsCause(t *testing.T) {
	c, failed, notServing := &client{}, newRegion("c", "p"), remoteError{&pb.Exception{}}
	c.countReroute(failed, newRegion("c", ""), notServing)
	require.Equal(t, driver.Reroutes{Merge: 1}, c.reroutes)
	c.countReroute(failed, newRegion("g", "p"), notServing)
	require.Equal(t, driver.Reroutes{Merge: 1, Split: 1}, c.reroutes)
	c.countReroute(failed, failed, notServing)
	require.Equal(t, driver.Reroutes{Merge: 1, Split: 1, Move: 1}, c.reroutes)
	c.countReroute(failed, failed, io.EOF)
	require.Equal(t, driver.Reroutes{Merge: 1, Split: 1, Move: 1, Failure: 1}, c.reroutes)
}
