package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

func TestStaleReplicaDoesNotReportMissingTable(t *testing.T) {
	replica := newTestReplica(t)
	synchronizeErr := errors.New("no coordinator is reachable")
	service := NewService(ServiceConfig{Replica: replica, Synchronize: func(context.Context) error {
		if synchronizeErr != nil {
			return synchronizeErr
		}
		created := &pb.Table{Id: 8, Name: "created", State: pb.Table_STATE_READY}
		return replica.Apply(&pb.CatalogDelta{SinceVersion: 10, Version: 11, HasTables: true, Tables: []*pb.Table{created}})
	}})
	_, err := service.loadRoutes(t.Context(), &pb.LoadRoutesRequest{Table: "readings"})
	require.NoError(t, err, "a known table needs no coordinator")
	_, err = service.loadRoutes(t.Context(), &pb.LoadRoutesRequest{Table: "created"})
	require.Equal(t, rpc.CodeUnavailable, rpc.GetCode(err))

	synchronizeErr = nil
	update, err := service.loadRoutes(t.Context(), &pb.LoadRoutesRequest{Table: "created"})
	require.NoError(t, err)
	require.Contains(t, update.Routes, uint64(8))
}

func authorizeIfGranted(_ transport.Identity, right pb.Right, table *pb.Table) error {
	if right != pb.Right_RIGHT_NONE && len(table.Grants) == 0 {
		return rpc.Errorf(rpc.CodePermissionDenied, "table has no grants")
	}
	return nil
}

func TestRoutesNeedReadRight(t *testing.T) {
	service := NewService(ServiceConfig{Replica: newTestReplica(t), Authorize: authorizeIfGranted})
	_, err := service.loadRoutes(t.Context(), &pb.LoadRoutesRequest{Table: "readings"})
	require.Equal(t, rpc.CodePermissionDenied, rpc.GetCode(err))
	require.ErrorContains(t, err, "table has no grants")
	update, err := service.pollRoutes(t.Context(), &pb.PollRoutesRequest{SinceVersions: map[uint64]int64{testTableID: 1}})
	require.NoError(t, err)
	require.Empty(t, update.Routes)
	tables, err := service.listTables(t.Context(), nil)
	require.NoError(t, err)
	require.Empty(t, tables.Tables)
}

func TestRevokedCallerGetsAnErrorInsteadOfNoTables(t *testing.T) {
	revocation := rpc.Errorf(rpc.CodePermissionDenied, "revoked")
	service := NewService(ServiceConfig{Replica: newTestReplica(t), Authorize: func(transport.Identity, pb.Right, *pb.Table) error { return revocation }})
	_, err := service.listTables(t.Context(), nil)
	require.ErrorIs(t, err, revocation)
	_, err = service.loadRoutes(t.Context(), &pb.LoadRoutesRequest{Table: "missing"})
	require.ErrorIs(t, err, revocation)
	_, err = service.pollRoutes(t.Context(), &pb.PollRoutesRequest{})
	require.ErrorIs(t, err, revocation)
}

func TestStaleReplicaDoesNotRefuseAGrantedRight(t *testing.T) {
	replica := newTestReplica(t)
	granted := &pb.Table{Id: testTableID, Name: "readings", State: pb.Table_STATE_READY, Grants: map[string]pb.Right{"": pb.Right_RIGHT_READ}}
	service := NewService(ServiceConfig{
		Replica:   replica,
		Authorize: authorizeIfGranted,
		Synchronize: func(context.Context) error {
			return replica.Apply(&pb.CatalogDelta{SinceVersion: 10, Version: 11, HasTables: true, Tables: []*pb.Table{granted}})
		},
	})
	update, err := service.loadRoutes(t.Context(), &pb.LoadRoutesRequest{Table: "readings"})
	require.NoError(t, err)
	require.NotEmpty(t, listLocations(t, update))
}

func TestPollEndsOnlyWithDepartureOrTimeout(t *testing.T) {
	moved := []*pb.Route{newRoute(1, "", "b", 2, 11)}
	for name, testCase := range map[string]struct {
		delta              *pb.CatalogDelta
		expectedDuration   time.Duration
		expectedRouteCount int
	}{
		"move":                     {&pb.CatalogDelta{Routes: moved}, PollDuration, 1},
		"fence before recovery":    {&pb.CatalogDelta{Servers: []*pb.Server{newServer(1, false)}}, PollDuration, 0},
		"stop of a drained server": {&pb.CatalogDelta{Routes: moved, Servers: []*pb.Server{newServer(1, false)}}, 0, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				replica := newTestReplica(t)
				testCase.delta.SinceVersion, testCase.delta.Version = 10, 11
				require.NoError(t, replica.Apply(testCase.delta))
				start := time.Now()
				request := &pb.PollRoutesRequest{SinceVersions: map[uint64]int64{testTableID: 10}}
				update, err := NewService(ServiceConfig{Replica: replica}).pollRoutes(t.Context(), request)
				require.NoError(t, err)
				require.Equal(t, testCase.expectedDuration, time.Since(start))
				require.Len(t, listLocations(t, update), testCase.expectedRouteCount)
			})
		})
	}
}

func TestWaitingPollsReportACleanStopAtDifferentTimes(t *testing.T) {
	for name, testCase := range map[string]struct {
		cause    pb.RouteCause
		isSpread bool
	}{
		"clean stop": {pb.RouteCause_ROUTE_CAUSE_MOVE, true},
		"failover":   {pb.RouteCause_ROUTE_CAUSE_FAILURE, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				replica, start := newTestReplica(t), time.Now()
				service, durations := NewService(ServiceConfig{Replica: replica}), make([]time.Duration, 100)
				var polls errgroup.Group
				for index := range durations {
					polls.Go(func() error {
						poll := &pb.PollRoutesRequest{SinceVersions: map[uint64]int64{testTableID: 10}}
						var err error
						if index%2 == 0 {
							_, err = service.pollRoutes(t.Context(), poll)
						} else {
							_, err = service.watchServer(t.Context(), &pb.WatchServerRequest{ServerId: 1, Poll: poll})
						}
						durations[index] = time.Since(start)
						return err
					})
				}
				synctest.Wait()
				route := newRoute(1, "", "b", 2, 11)
				route.Cause = testCase.cause
				require.NoError(t, replica.Apply(&pb.CatalogDelta{
					SinceVersion: 10, Version: 11, Routes: []*pb.Route{route}, Servers: []*pb.Server{newServer(1, false)},
				}))
				require.NoError(t, polls.Wait())
				if testCase.isSpread {
					require.Greater(t, slices.Max(durations)-slices.Min(durations), DepartureSpread/2)
					require.Less(t, slices.Max(durations), DepartureSpread)
					require.Positive(t, slices.Min(durations))
				} else {
					require.Zero(t, slices.Max(durations))
				}
			})
		})
	}
}

func TestPartlyCreatedTableHasNoOrphanedRoute(t *testing.T) {
	replica := NewReplica()
	require.NoError(t, replica.Apply(&pb.CatalogDelta{
		Version: 10, HasTables: true, Tables: []*pb.Table{{Id: testTableID}},
		Servers: []*pb.Server{newServer(1, true)}, Routes: []*pb.Route{newRoute(1, "b", "c", 1, 5)},
	}))
	require.Empty(t, listOrphanedRoutes(replica.GetSnapshot()))
}

func TestReturnOfAFencedServerIsNoFurtherFailure(t *testing.T) {
	replica, returned := newTestReplica(t), newServer(1, true)
	returned.Incarnation++
	require.NoError(t, replica.Apply(&pb.CatalogDelta{SinceVersion: 10, Version: 11, Servers: []*pb.Server{newServer(1, false)}}))
	require.NoError(t, replica.Apply(&pb.CatalogDelta{SinceVersion: 11, Version: 12, Servers: []*pb.Server{returned}}))
	require.True(t, replica.GetSnapshot().HasFailureSince(10))
	require.False(t, replica.GetSnapshot().HasFailureSince(11))
}

func listLocations(t *testing.T, update *pb.RouteUpdate) []Entry[Location] {
	locations, err := UpdateLocations(&RangeMap[Location]{}, update.Routes[testTableID])
	require.NoError(t, err)
	return slices.Collect(locations.IterateSince(0))
}

func TestRedirectCarriesRouteBeforeKey(t *testing.T) {
	redirect := newTestReplica(t).GetSnapshot().NewRedirectError(clientrpc.Target{TableID: testTableID, Key: []byte("c"), Before: true}, false)
	update := ParseRedirectError(redirect)
	require.Equal(t, []Entry[Location]{{[]byte("b"), []byte("c"), newLocation(2, 5, pb.RouteCause_ROUTE_CAUSE_CREATE)}}, listLocations(t, update))
	require.EqualValues(t, 2, update.Servers[0].Id)
}

func TestRedirectWithoutVersionIsIgnored(t *testing.T) {
	require.Nil(t, ParseRedirectError(rpc.Errorf(rpc.CodeWrongServer, "region is closed")))
}

func FuzzFirstLoadEqualsUpdate(f *testing.F) {
	for _, bounds := range [][4]string{{"a", "b", "b", ""}, {"", "b", "c", "d"}} {
		entries := []Entry[assignment]{
			convertToEntry(newRoute(1, bounds[0], bounds[1], 1, 5)), convertToEntry(newRoute(2, bounds[2], bounds[3], 2, 6)),
		}
		f.Add(packLocations(slices.Values(entries)))
		slices.Reverse(entries)
		f.Add(packLocations(slices.Values(entries)))
	}
	f.Fuzz(func(t *testing.T, packed []byte) {
		loaded, err := UpdateLocations(&RangeMap[Location]{}, packed)
		if err != nil {
			require.ErrorIs(t, err, row.ErrMalformed)
			return
		}
		var entries []Entry[Location]
		require.NoError(t, unpackLocations(packed, func(entry Entry[Location]) { entries = append(entries, entry) }))
		expected := new(RangeMap[Location]).Update(entries)
		require.Equal(t, slices.Collect(expected.IterateSince(-1)), slices.Collect(loaded.IterateSince(-1)))
	})
}

// BenchmarkFailoverOnAServer times a server's work between the arrival of a
// reassignment and its reply to a poll, at 130 regions a server.
func BenchmarkFailoverOnAServer(b *testing.B) {
	for _, serverCount := range []uint64{60, 1000} {
		initial := &pb.CatalogDelta{Version: 10, HasTables: true, Tables: []*pb.Table{{Id: testTableID}}}
		fence := &pb.CatalogDelta{SinceVersion: 10, Version: 11, Servers: []*pb.Server{newServer(1, false)}}
		assignment := &pb.CatalogDelta{SinceVersion: 11, Version: 12}
		for index := range serverCount {
			initial.Servers = append(initial.Servers, newServer(index+1, true))
		}
		for index := range 130 * serverCount {
			start, end := fmt.Sprintf("%010d", index), fmt.Sprintf("%010d", index+1)
			initial.Routes = append(initial.Routes, newRoute(index+1, start, end, index%serverCount+1, 5))
			if index%serverCount == 0 {
				assignment.Routes = append(assignment.Routes, newRoute(index+1, start, end, 2, 12))
			}
		}
		request := &pb.PollRoutesRequest{SinceVersions: map[uint64]int64{testTableID: 10}, ServersVersion: 10}
		b.Run(fmt.Sprint(serverCount, " servers"), func(b *testing.B) {
			replica := NewReplica()
			require.NoError(b, errors.Join(replica.Apply(initial), replica.Apply(fence)))
			service := NewService(ServiceConfig{Replica: replica})
			fenced := service.events.current.Load()
			for b.Loop() {
				replica.current.Store(newUnreplacedCopy(fenced.Snapshot))
				service.events.current.Store(fenced)
				require.NoError(b, replica.Apply(assignment))
				require.Len(b, replica.GetSnapshot().ListRoutesOf(assignment.Routes[0].Incarnation, fenced.version), 130)
				update, err := service.pollRoutes(b.Context(), request)
				require.NoError(b, err)
				require.Len(b, update.Servers, 1)
			}
		})
	}
}

func newUnreplacedCopy(snapshot *Snapshot) *Snapshot {
	copied := *snapshot
	copied.replaced = make(chan struct{})
	return &copied
}
