package etcd

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memkv"
)

func drawTxn(random *rand.Rand, revision int64) *metastore.Txn {
	drawKey := func() string { return fmt.Sprintf("test/%d/%d", random.IntN(3), random.IntN(4)) }
	txn := &metastore.Txn{Reads: []string{drawKey(), drawKey()}, Background: random.IntN(2) == 0}
	switch random.IntN(6) {
	case 0:
		txn.Conditions = append(txn.Conditions, metastore.RequirePresent(drawKey()))
	case 1:
		txn.Conditions = append(txn.Conditions, metastore.RequireRevision(drawKey(), revision*random.Int64N(2)))
	case 2, 3:
		txn.Deletes = []string{drawKey(), drawKey()}
	}
	for range random.IntN(3) {
		txn.Puts = append(txn.Puts, &metastore.Entry{Key: drawKey(), Value: fmt.Append(nil, random.Int())})
	}
	return txn
}

func readEvents(t *testing.T, kv metastore.WatchableKV, afterRevision, lastRevision int64) (descriptions []string) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	err := kv.Watch(ctx, afterRevision, func(events []metastore.Event) error {
		for _, event := range events {
			descriptions = append(descriptions, fmt.Sprint(event.Entry.Key, string(event.Entry.Value), event.Entry.Revision, event.Deleted))
			if event.Entry.Revision == lastRevision {
				cancel()
			}
		}
		return nil
	})
	require.ErrorIs(t, err, context.Canceled)
	return descriptions
}

func TestMemberBehavesLikeMemory(t *testing.T) {
	c, memory, random := startCluster(t, 1), memkv.New(), rand.New(rand.NewPCG(1, 2))
	ctx, member := c.getContext(), c.nodes[0].Member
	require.NoError(t, metastore.NewStore(memory).SetCoordinator(ctx, c.coordinators, 0))
	epoch, err := member.Txn(ctx, &metastore.Txn{Reads: []string{"cluster/epoch", metastore.FormatKey("ended-epoch/", 0)}}) // Its id is random.
	require.NoError(t, err)
	for _, puts := range [][]*metastore.Entry{epoch.Entries, {metastore.NewPut(exclusionKey, &pb.Exclusion{})}} {
		_, err = memory.Txn(ctx, &metastore.Txn{Puts: puts})
		require.NoError(t, err)
	}
	revision := int64(4)
	for range 500 {
		txn := drawTxn(random, revision)
		expected, expectedErr := memory.Txn(ctx, txn)
		actual, err := member.Txn(ctx, txn)
		require.Equal(t, expectedErr, err)
		require.True(t, proto.Equal(expected, actual), "%v gave %v, expected %v", txn, actual, expected)
		revision = max(revision, expected.GetRevision())

		request := &metastore.PageRequest{
			Prefix: []string{"", "test/", "test/1/"}[random.IntN(3)], AfterKey: []string{"", "test/1/1"}[random.IntN(2)],
			Revision: random.Int64N(revision + 1), Limit: random.Uint32N(4),
		}
		expectedPage, err := memory.ListPage(ctx, request)
		require.NoError(t, err)
		page, err := member.ListPage(ctx, request)
		require.NoError(t, err)
		require.True(t, proto.Equal(expectedPage, page), "%v gave %v, expected %v", request, page, expectedPage)
	}
	require.Equal(t, readEvents(t, memory, 5, revision), readEvents(t, member, 5, revision))
}

func TestCompactedSpaceIsReclaimed(t *testing.T) {
	c := startCluster(t, 1)
	ctx, serving := c.getContext(), c.nodes[0].serving.Load()
	var revision int64
	for range 10 {
		result, err := serving.Txn(ctx, &metastore.Txn{Puts: []*metastore.Entry{{Key: "large", Value: make([]byte, 2<<20)}}})
		require.NoError(t, err)
		revision = result.Revision
	}
	_, err := serving.server.Compact(ctx, &etcdserverpb.CompactionRequest{Revision: revision, Physical: true})
	require.NoError(t, err)
	_, err = serving.ListPage(ctx, &metastore.PageRequest{Revision: 2})
	require.ErrorIs(t, err, metastore.ErrCompacted)
	require.ErrorIs(t, serving.Watch(ctx, 2, nil), metastore.ErrCompacted)

	c.waitUntil("the database shrinks", func() bool {
		c.writeKeys(0, 1)
		return serving.reclaimSpace(1<<20) == nil && serving.server.Backend().Size() < 4<<20
	})
}

func TestFenceDoesNotQueueBehindFlushCommits(t *testing.T) {
	c := startCluster(t, 1)
	ctx, store, serving := c.getContext(), metastore.NewStore(c.nodes[0]), c.nodes[0].serving.Load()
	server, err := store.RegisterServer(ctx, &pb.Server{Name: "a"})
	require.NoError(t, err)
	for range maxBackgroundTxnCount {
		serving.backgroundSlots <- struct{}{}
	}
	var flush sync.WaitGroup
	var flushErr error
	flush.Go(func() { _, flushErr = store.CommitManifest(ctx, server.Incarnation, &pb.Manifest{}, 0) })
	require.NoError(t, store.FenceIncarnation(ctx, server.Incarnation))
	<-serving.backgroundSlots
	flush.Wait()
	require.ErrorIs(t, flushErr, metastore.ErrFenced)
}

func TestCallTowardADeadLeaderEndsWithTheElection(t *testing.T) {
	c := startCluster(t, 3)
	leader := c.findLeader()
	follower := c.nodes[(leader+1)%3].serving.Load()
	// Without a gate to return through, the leader stays dead.
	c.fabric.Isolate(c.coordinators[leader].Name)
	c.nodes[leader].serving.Load().server.HardStop()
	err := follower.callServer(c.getContext(), waitTimeout, func(ctx context.Context) error {
		<-ctx.Done()
		return ctx.Err()
	})
	require.NotErrorIs(t, err, context.DeadlineExceeded)
	c.writeKeys((leader+1)%3, 1)
}

func TestElectionSignalsTheFollowers(t *testing.T) {
	c := startCluster(t, 3)
	leader := c.findLeader()
	follower := c.nodes[(leader+1)%3]
	elected := follower.WatchElection()
	c.stopNodes(leader)
	select {
	case <-elected:
	case <-c.getContext().Done():
		require.Fail(t, "the election has not closed the channel")
	}
	require.NotEqual(t, elected, follower.WatchElection())
}

func TestMirrorFollowsAMemberThroughANewGroup(t *testing.T) {
	c := startCluster(t, 3)
	ctx, cancel := context.WithCancel(c.getContext())
	mirror := metastore.NewMirror(c.nodes[0].Member, slog.New(slog.DiscardHandler), nil)
	result := make(chan error)
	go func() { result <- mirror.Run(ctx) }()
	for serverCount := 1; serverCount <= 2; serverCount++ {
		_, err := metastore.NewStore(c.nodes[1]).RegisterServer(ctx, &pb.Server{Name: fmt.Sprint(serverCount)})
		require.NoError(t, err)
		c.stopNodes(1, 2)
		c.startNodes(1, 2)
		require.NoError(t, mirror.Sync(ctx))
		mirror.ViewState(func(state *metastore.State) { require.Len(t, state.Servers, serverCount) })
	}
	cancel()
	require.NoError(t, <-result)
}
