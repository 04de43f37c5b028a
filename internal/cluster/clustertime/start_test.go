package clustertime

import (
	"context"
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

func checkStartWithLateCoordinator(t *testing.T, minorityError time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		fabric, logger := memnet.New(1), slog.New(slog.DiscardHandler)
		serveClock := func(host string, wallError time.Duration) {
			listener, err := fabric.GetHost(host).Listen(host + ":1")
			require.NoError(t, err)
			server, wall := rpc.NewServer(logger), &clock.Offset{}
			wall.SetOffset(wallError)
			NewKeeper(KeeperConfig{Wall: wall}).Register(server)
			server.Serve(listener)
			t.Cleanup(server.Close)
		}
		serveClock("c1", minorityError)
		pool := rpc.NewPool(fabric.GetHost("c0"))
		defer pool.Close()
		keeper := NewKeeper(KeeperConfig{
			CoordinatorDirectory: metastore.NewCoordinatorDirectory([]string{"c0:1", "c1:1", "c2:1"}), Wall: clock.System{}, Pool: pool, Logger: logger,
			Metastore: gatedKV{memkv.New(), sync.OnceFunc(func() {
				time.Sleep(tieBreakTimeout - time.Millisecond)
				serveClock("c2", 0)
			})},
		})
		fabric.SetDelay(time.Millisecond, time.Millisecond)
		keeper.learnTime(t.Context())
		require.WithinDuration(t, time.Now(), time.UnixMicro(keeper.ReadClock().ClusterMicroseconds), wallTolerance)
	})
}
