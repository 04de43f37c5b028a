package clustertime

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memkv"
	"github.com/kobalt-grid/regiondb/internal/testing/memnet"
)

func newReplies(wallErrors ...time.Duration) (replies pollResult, walls offsetBounds) {
	var measurements []offsetBounds
	for _, wallError := range wallErrors {
		offset := time.Now().Add(wallError).UnixMicro() - addUptime(0)
		measurements = append(measurements, offsetBounds{offset, offset})
		replies = append(replies, pollReply{reading: &pb.ClockReading{}, wall: offsetBounds{offset, offset}})
	}
	return replies, combineBounds(measurements, len(wallErrors))
}

func TestStartTakesTheEarliestClockThatTheCheckpointDoesNotRefute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keeper := &Keeper{checkpointTime: time.Now().Add(-time.Minute).UnixMicro()}
		keeper.RecordServerClock(1, time.Now().UnixMicro())
		keeper.RecordServerClock(2, time.Now().UnixMicro())
		time.Sleep(tieBreakTimeout)
		learned := keeper.resumeFromCheckpoint(newReplies(-24*time.Hour, 10*time.Minute, 0))
		require.Equal(t, time.Now().UnixMicro(), addUptime(learned.offset))
	})
}

func TestWallClocksDecideBetweenRunningKeepers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replies, _ := newReplies(-24*time.Hour, 0)
		for index := range replies {
			replies[index].cluster, replies[index].reading.ClusterMicroseconds = replies[index].wall, 1
		}
		require.Equal(t, time.Now().UnixMicro(), addUptime(adoptRunningTime(replies, replies[1].wall, true).offset))
	})
}

// gatedKV calls waitUntilOpen before each transaction.
type gatedKV struct {
	metastore.KV
	waitUntilOpen func()
}

func (g gatedKV) Txn(ctx context.Context, txn *metastore.Txn) (*metastore.TxnResult, error) {
	g.waitUntilOpen()
	return g.KV.Txn(ctx, txn)
}

func TestStartCountsTheClockForWhichTheMetastoreWaited(t *testing.T) {
	for _, minorityError := range []time.Duration{-24 * time.Hour, -1500 * time.Millisecond, -50 * time.Millisecond} {
		t.Run(minorityError.String(), func(t *testing.T) { checkStartWithLateCoordinator(t, minorityError) })
	}
}

// serveKeeper answers polls at host with a wall clock that is off by wallError. A running keeper has the correct time.
func serveKeeper(t *testing.T, fabric *memnet.Fabric, host string, wallError time.Duration, isRunning bool) {
	listener, err := fabric.GetHost(host).Listen(host + ":1")
	require.NoError(t, err)
	server, wall := rpc.NewServer(slog.New(slog.DiscardHandler)), &clock.Offset{}
	wall.SetOffset(wallError)
	keeper := NewKeeper(KeeperConfig{Wall: wall})
	if isRunning {
		keeper.current.Store(&estimate{offset: time.Now().UnixMicro() - addUptime(0)})
	}
	keeper.Register(server)
	server.Serve(listener)
	t.Cleanup(server.Close)
}

func TestDelayedRepliesDoNotSetAStartBack(t *testing.T) {
	const replyDelay = 270 * time.Millisecond
	for name, testCase := range map[string]struct {
		ownError, expectedLag time.Duration
		peerErrors            map[string]time.Duration
	}{
		"one peer":                 {peerErrors: map[string]time.Duration{"c1": 0}},
		"two peers":                {peerErrors: map[string]time.Duration{"c1": 0, "c2": 0}},
		"slow clock of a peer":     {peerErrors: map[string]time.Duration{"c1": 0, "c2": -time.Hour}},
		"fast clock of a peer":     {peerErrors: map[string]time.Duration{"c1": 0, "c2": time.Hour}},
		"own clock beyond a reply": {ownError: 5 * time.Millisecond, peerErrors: map[string]time.Duration{"c1": 0, "c2": 0}},
		"wrong own clock":          {ownError: time.Hour, expectedLag: replyDelay, peerErrors: map[string]time.Duration{"c1": 0, "c2": 0}},
	} {
		for _, arePeersRunning := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, arePeersRunning=%v", name, arePeersRunning), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					fabric, wall := memnet.New(1), &clock.Offset{}
					wall.SetOffset(testCase.ownError)
					for host, wallError := range testCase.peerErrors {
						serveKeeper(t, fabric, host, wallError, arePeersRunning)
					}
					pool := rpc.NewPool(fabric.GetHost("c0"))
					defer pool.Close()
					keeper := NewKeeper(KeeperConfig{
						CoordinatorDirectory: metastore.NewCoordinatorDirectory([]string{"c0:1", "c1:1", "c2:1"}), Wall: wall, Pool: pool,
						Metastore: memkv.New(), Logger: slog.New(slog.DiscardHandler),
					})
					keeper.pollClocks(t.Context()) // A dial would add to the delay of the first request.
					for host := range testCase.peerErrors {
						fabric.SetLinkDelay(host, "c0", replyDelay, replyDelay)
					}
					keeper.learnTime(t.Context())
					expected := time.Now().Add(-testCase.expectedLag)
					require.WithinDuration(t, expected, time.UnixMicro(keeper.ReadClock().ClusterMicroseconds), time.Millisecond)
				})
			})
		}
	}
}

func checkStartWithLateCoordinator(t *testing.T, minorityError time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		fabric, logger := memnet.New(1), slog.New(slog.DiscardHandler)
		serveKeeper(t, fabric, "c1", minorityError, false)
		pool := rpc.NewPool(fabric.GetHost("c0"))
		defer pool.Close()
		keeper := NewKeeper(KeeperConfig{
			CoordinatorDirectory: metastore.NewCoordinatorDirectory([]string{"c0:1", "c1:1", "c2:1"}), Wall: clock.System{}, Pool: pool, Logger: logger,
			Metastore: gatedKV{memkv.New(), sync.OnceFunc(func() {
				time.Sleep(tieBreakTimeout - time.Millisecond)
				serveKeeper(t, fabric, "c2", 0, false)
			})},
		})
		fabric.SetDelay(time.Millisecond, time.Millisecond)
		keeper.learnTime(t.Context())
		require.WithinDuration(t, time.Now(), time.UnixMicro(keeper.ReadClock().ClusterMicroseconds), wallTolerance)
	})
}
