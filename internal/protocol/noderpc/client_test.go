package noderpc

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memnet"
)

// startCoordinators serves the hosts "a", "b" and "c" with the handlers that
// register installs.
func startCoordinators(t *testing.T, register func(name string, server *rpc.Server)) (*memnet.Fabric, *Client) {
	fabric := memnet.New(1)
	var addresses []string
	for _, name := range []string{"a", "b", "c"} {
		listener, err := fabric.GetHost(name).Listen(name + ":1")
		require.NoError(t, err)
		server := rpc.NewServer(slog.New(slog.DiscardHandler))
		register(name, server)
		server.Serve(listener)
		t.Cleanup(server.Close)
		addresses = append(addresses, name+":1")
	}
	pool := rpc.NewPool(fabric.GetHost("caller"))
	t.Cleanup(pool.Close)
	return fabric, NewClient(pool, func() []string { return addresses })
}

func TestPollCatalogPassesSilentAndStaleCoordinators(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fabric, client := startCoordinators(t, func(name string, server *rpc.Server) {
			PollCatalog.Handle(server, func(ctx context.Context, request *pb.PollCatalogRequest) (*pb.CatalogDelta, error) {
				if name == "b" {
					clock.Sleep(ctx, PollDuration)
					return &pb.CatalogDelta{Version: request.SinceVersion}, nil
				}
				return &pb.CatalogDelta{Version: request.SinceVersion + 1}, nil
			})
		})
		fabric.Isolate("a")
		for version := range int64(5) {
			delta, err := client.PollCatalog(t.Context(), &pb.PollCatalogRequest{SinceVersion: version})
			require.NoError(t, err)
			require.Equal(t, version+1, delta.Version)
		}
	})
}

func TestSilentCoordinatorDelaysNoDeltaAndNoLaterCall(t *testing.T) {
	for _, changeDelay := range []time.Duration{time.Millisecond, 300 * time.Millisecond, 1500 * time.Millisecond, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			changed := make(chan struct{})
			fabric, client := startCoordinators(t, func(_ string, server *rpc.Server) {
				PollCatalog.Handle(server, func(ctx context.Context, request *pb.PollCatalogRequest) (*pb.CatalogDelta, error) {
					select {
					case <-changed:
						return &pb.CatalogDelta{Version: request.SinceVersion + 1}, nil
					case <-time.After(PollDuration):
					case <-ctx.Done():
					}
					return &pb.CatalogDelta{Version: request.SinceVersion}, nil
				})
				CheckLeader.Handle(server, func(context.Context, *pb.Empty) (*pb.Empty, error) { return &pb.Empty{}, nil })
			})
			client.preferAddress("a:1")
			time.AfterFunc(changeDelay-time.Millisecond/2, func() { fabric.Isolate("a") })
			time.AfterFunc(changeDelay, func() { close(changed) })
			start := time.Now()
			_, err := client.PollCatalog(t.Context(), &pb.PollCatalogRequest{SinceVersion: 1})
			require.NoError(t, err)
			require.Less(t, time.Since(start), changeDelay+5*time.Millisecond)

			time.Sleep(maxDeltaLag + time.Millisecond)
			_, err = CallPreferred(t.Context(), client, CheckLeader, &pb.Empty{})
			require.NoError(t, err)
		})
	}
}

func TestSlightlySlowerCoordinatorStaysPreferred(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, client := startCoordinators(t, func(name string, server *rpc.Server) {
			PollCatalog.Handle(server, func(ctx context.Context, request *pb.PollCatalogRequest) (*pb.CatalogDelta, error) {
				if name == "a" {
					clock.Sleep(ctx, maxDeltaLag/2)
				}
				return &pb.CatalogDelta{Version: request.SinceVersion + 1}, nil
			})
		})
		client.preferAddress("a:1")
		_, err := client.PollCatalog(t.Context(), &pb.PollCatalogRequest{SinceVersion: 1})
		require.NoError(t, err)
		time.Sleep(time.Second)
		require.Equal(t, "a:1", client.listAddresses()[0])
	})
}

func TestListFileReferencesFailsWhenNoCoordinatorAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fabric, client := startCoordinators(t, func(_ string, server *rpc.Server) {
			ListFileReferences.Handle(server, func(context.Context, *pb.ListFileReferencesRequest) (*pb.ListFileReferencesResponse, error) {
				return &pb.ListFileReferencesResponse{Files: []*pb.StoredFile{{Number: 7}}}, nil
			})
		})
		fabric.Isolate("a")
		fabric.CrashHost("b")
		files, err := client.ListFileReferences(t.Context(), 1)
		require.NoError(t, err)
		require.Len(t, files, 1)

		fabric.CrashHost("c")
		_, err = client.ListFileReferences(t.Context(), 1)
		require.Equal(t, rpc.CodeUnavailable, rpc.GetCode(err))
	})
}

func TestCallAdminLeavesSilentLeaderWithSameRequestID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var leaderName atomic.Value
		leaderName.Store("a")
		requestIDs := make(chan uint64, 2)
		fabric, client := startCoordinators(t, func(name string, server *rpc.Server) {
			CheckLeader.Handle(server, func(context.Context, *pb.Empty) (*pb.Empty, error) {
				if leaderName.Load() != name {
					return nil, rpc.Errorf(rpc.CodeNotLeader, "follower")
				}
				return &pb.Empty{}, nil
			})
			Admin.Handle(server, func(ctx context.Context, request *pb.AdminRequest) (*pb.AdminResponse, error) {
				requestIDs <- request.RequestId
				clock.Sleep(ctx, 10*time.Second)
				return nil, rpc.Errorf(rpc.CodeNotFound, "answer of %s", name)
			})
		})
		time.AfterFunc(3*time.Second, func() {
			fabric.Isolate("a")
			leaderName.Store("b")
		})
		_, err := client.CallAdmin(t.Context(), &pb.AdminRequest{})
		require.Equal(t, rpc.CodeNotFound, rpc.GetCode(err))
		require.ErrorContains(t, err, "answer of b")
		firstID := <-requestIDs
		require.NotZero(t, firstID)
		require.Equal(t, firstID, <-requestIDs)
	})
}

func TestHedgeAvoidsTheSilentCoordinatorAfterThePreferenceHasChanged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fabric, client := startCoordinators(t, func(_ string, server *rpc.Server) {
			CheckLeader.Handle(server, func(context.Context, *pb.Empty) (*pb.Empty, error) { return &pb.Empty{}, nil })
		})
		fabric.Isolate("a")
		client.preferAddress("a:1")
		time.AfterFunc(time.Millisecond, func() { client.preferAddress("c:1") })
		start := time.Now()
		_, err := CallHedged(t.Context(), client, CheckLeader, &pb.Empty{})
		require.NoError(t, err)
		require.Equal(t, minAttemptTimeout/hedgeDivisor, time.Since(start))
	})
}

func TestSlowListingOfFileReferencesSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, client := startCoordinators(t, func(_ string, server *rpc.Server) {
			ListFileReferences.Handle(server, func(ctx context.Context, _ *pb.ListFileReferencesRequest) (*pb.ListFileReferencesResponse, error) {
				clock.Sleep(ctx, 3*listTimeout)
				return &pb.ListFileReferencesResponse{}, ctx.Err()
			})
		})
		for attemptIndex := range 5 {
			_, err := client.ListFileReferences(t.Context(), 1)
			require.Equal(t, attemptIndex >= 2, err == nil, "attemptIndex=%d, error=%v", attemptIndex, err)
		}
	})
}
