package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func TestOnlyVersionsThatCanEndAPollWakeIt(t *testing.T) {
	replica := newTestReplica(t)
	events := &NewService(ServiceConfig{Replica: replica}).events
	reassigned := newRoute(1, "", "b", 2, 13)
	reassigned.Cause = pb.RouteCause_ROUTE_CAUSE_FAILURE
	isClosed := func(signal <-chan struct{}) bool {
		select {
		case <-signal:
			return true
		default:
			return false
		}
	}
	for _, step := range []struct {
		name                     string
		delta                    *pb.CatalogDelta
		wakesPolls, wakesWatches bool
	}{
		{"move", &pb.CatalogDelta{Routes: []*pb.Route{newRoute(1, "", "b", 1, 11)}}, false, false},
		{"fence", &pb.CatalogDelta{Servers: []*pb.Server{newServer(1, false)}}, false, true},
		{"reassignment", &pb.CatalogDelta{Routes: []*pb.Route{reassigned}}, true, false},
		{"rewrite of an activated route", &pb.CatalogDelta{Routes: []*pb.Route{reassigned}}, false, false},
		{"arrival", &pb.CatalogDelta{Servers: []*pb.Server{newServer(9, true)}}, true, false},
		{"fence of another server", &pb.CatalogDelta{Servers: []*pb.Server{newServer(2, false)}}, false, false},
		{"drop of the orphans' table", &pb.CatalogDelta{HasTables: true}, true, false},
	} {
		changed, departed := events.changed.WatchNext(), events.getDeparture(1).WatchNext()
		step.delta.SinceVersion = replica.GetSnapshot().GetVersion()
		step.delta.Version = step.delta.SinceVersion + 1
		require.NoError(t, replica.Apply(step.delta))
		require.Equal(t, step.wakesPolls, isClosed(changed), step.name)
		require.Equal(t, step.wakesWatches, isClosed(departed), step.name)
	}
}
