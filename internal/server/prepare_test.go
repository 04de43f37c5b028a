package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func TestAnnouncedManifestBelongsToOneEpochAndIncarnation(t *testing.T) {
	announced := &pb.Route{RegionId: 1, MoveId: 7, Epoch: 2, Incarnation: 10}
	n := &incarnation{id: 10, prepared: map[uint64]*preparedRegion{1: {announcedRoute: announced, manifest: &pb.Manifest{}}}}
	_, isFound := n.findAnnouncedRegion(announced)
	require.True(t, isFound)
	for _, recovered := range []*pb.Route{{RegionId: 1, MoveId: 7, Epoch: 4, Incarnation: 10}, {RegionId: 1, MoveId: 7, Epoch: 2, Incarnation: 11}} {
		_, isFound = n.findAnnouncedRegion(recovered)
		require.False(t, isFound, "route=%v", recovered)
	}
}
