package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func TestLaterAnnouncementAppliesOnlyToTheSameContent(t *testing.T) {
	earlier := &preparedRegion{announcedRoute: &pb.Route{MoveId: 7, Epoch: 2}, manifest: &pb.Manifest{}, takeover: &pb.Takeover{FinalLog: &pb.LogState{}}}
	for name, changeNext := range map[string]func(*preparedRegion){
		"":                   func(*preparedRegion) {},
		"another activation": func(next *preparedRegion) { next.takeover.ActivationMoveId = 5 },
		"an assumed log":     func(next *preparedRegion) { next.takeover.FinalLog = &pb.LogState{} },
		"another epoch":      func(next *preparedRegion) { next.announcedRoute.Epoch++ },
		"another manifest":   func(next *preparedRegion) { next.manifest.FlushedSequence++ },
		"a move":             func(next *preparedRegion) { next.takeover = nil },
	} {
		next := &preparedRegion{announcedRoute: &pb.Route{MoveId: 9, Epoch: 2}, manifest: &pb.Manifest{}, takeover: &pb.Takeover{ActivationMoveId: 7}}
		changeNext(next)
		require.Equal(t, name == "", earlier.isLoadedAs(next), name)
	}
}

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

func TestAnnouncedManifestKeepsItsInheritedLogs(t *testing.T) {
	route := &pb.Route{RegionId: 1, MoveId: 7, Epoch: 2, Incarnation: 10}
	manifest := &pb.Manifest{Logs: []*pb.LogSource{{Incarnation: 9, Epoch: 1}}}
	n := &incarnation{id: 10, prepared: map[uint64]*preparedRegion{1: {announcedRoute: route, manifest: manifest}}}
	stored, _ := n.findAnnouncedRegion(route)
	require.EqualExportedValues(t, []*pb.LogSource{{Incarnation: 9, Epoch: 1}, {Incarnation: 10, Epoch: 2}}, stored.Manifest.Logs)
}
