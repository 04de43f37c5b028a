package etcd

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/zap"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memnet"
)

const waitTimeout = 30 * time.Second

// testCluster runs real etcd members on loopback. Their gates talk in memory.
type testCluster struct {
	*testing.T
	fabric       *memnet.Fabric
	coordinators []*pb.Coordinator
	nodes        []*testNode
	writeCount   int
}

type testNode struct {
	*Member
	directory string
	stop      func()
	result    chan error
}

func newCluster(t *testing.T, slotCount int) *testCluster {
	t.Parallel()
	c := &testCluster{T: t, fabric: memnet.New(1)}
	for slot := range slotCount {
		name := fmt.Sprint("coordinator-", slot)
		c.coordinators = append(c.coordinators, &pb.Coordinator{Name: name, PeerAddress: name + ":1", RaftAddress: reserveAddress(t)})
		c.nodes = append(c.nodes, &testNode{directory: filepath.Join(t.TempDir(), "metastore"), stop: func() {}})
	}
	t.Cleanup(func() { c.stopNodes(c.listSlots()...) })
	return c
}

func startCluster(t *testing.T, slotCount int) *testCluster {
	c := newCluster(t, slotCount)
	for slot := range c.nodes {
		c.startNode(slot, allowBootstrap)
	}
	c.waitUntilReady(c.listSlots()...)
	return c
}

func allowBootstrap(config *Config) { config.Bootstrap = true }

// reserveAddress returns a free address that should stay free while its member
// is stopped: the port is below the range of outgoing connections, and on Linux
// the loopback address is the member's own.
func reserveAddress(t *testing.T) string {
	for {
		host := "127.0.0.1"
		if runtime.GOOS == "linux" {
			host = fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
		}
		listener, err := transport.TCP{}.Listen(fmt.Sprintf("%s:%d", host, 20000+rand.IntN(12000)))
		if !errors.Is(err, syscall.EADDRINUSE) {
			require.NoError(t, err)
			require.NoError(t, listener.Close())
			return listener.Addr().String()
		}
	}
}

func (c *testCluster) listSlots() []int {
	slots := make([]int, len(c.nodes))
	for slot := range slots {
		slots[slot] = slot
	}
	return slots
}

func (c *testCluster) startNode(slot int, options ...func(*Config)) {
	node := c.nodes[slot]
	config := Config{
		Name: c.coordinators[slot].Name, Coordinators: c.coordinators, Directory: node.directory,
		Logger: slog.New(slog.NewTextHandler(c.Output(), &slog.HandlerOptions{Level: slog.LevelInfo})).With("slot", slot),
	}
	for _, option := range options {
		option(&config)
	}
	address := config.Coordinators[slot].PeerAddress
	host, _, _ := net.SplitHostPort(address)
	if config.Network == nil {
		config.Network = c.fabric.GetHost(host)
	}
	member, err := NewMember(config)
	require.NoError(c, err)
	listener, err := config.Network.Listen(address)
	require.NoError(c, err)
	server := rpc.NewServer(config.Logger)
	member.Register(server)
	metastore.RegisterHandlers(server, member)
	server.Serve(listener)

	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() {
		result <- member.Run(ctx)
		close(result)
	}()
	node.Member, node.result = member, result
	node.stop = func() {
		cancel()
		require.NoError(c, <-result)
		server.Close()
	}
}

func (c *testCluster) startNodes(slots ...int) {
	for _, slot := range slots {
		c.startNode(slot)
	}
}

func (c *testCluster) stopNodes(slots ...int) {
	for _, slot := range slots {
		c.nodes[slot].stop()
	}
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.Helper()
	require.Eventually(c, condition, waitTimeout, 2*time.Millisecond, description)
}

func (c *testCluster) waitUntilReady(slots ...int) {
	c.Helper()
	start := time.Now()
	for _, slot := range slots {
		c.waitUntil(fmt.Sprint("slot is ready: ", slot), c.nodes[slot].IsReady)
	}
	c.Logf("slots %v were ready after %v", slots, time.Since(start))
}

// waitUntilAwaiting waits until slot waits, and for a reason that contains text.
func (c *testCluster) waitUntilAwaiting(slot int, text string) {
	c.Helper()
	c.waitUntil("slot awaits "+text, func() bool { return strings.Contains(fmt.Sprint(c.nodes[slot].GetBlockers()), text) })
	require.Never(c, c.nodes[slot].IsReady, 2*leaderlessTimeout, maxPollInterval)
}

// waitForProposal returns the declaration that slot's status proposes.
func (c *testCluster) waitForProposal(slot int) (proposal *pb.DeclarationProposal) {
	c.Helper()
	c.waitUntil("the status has a proposal", func() bool {
		proposal = c.nodes[slot].pollAllSlots(c.Context()).buildStatus().Proposal
		return proposal != nil
	})
	return proposal
}

func (c *testCluster) declareGone(slot int, declaration *pb.DeclareGone) error {
	_, err := c.nodes[slot].handleDeclareGone(c.Context(), &pb.AdminRequest{Operation: &pb.AdminRequest_DeclareGone{DeclareGone: declaration}})
	return err
}

func (c *testCluster) findLeader() (leader int) {
	c.waitUntil("a slot leads", func() bool {
		leader = slices.IndexFunc(c.nodes, func(node *testNode) bool { return node.IsLeader() })
		return leader >= 0
	})
	return leader
}

func (c *testCluster) getContext() context.Context {
	ctx, cancel := context.WithTimeout(c.Context(), waitTimeout)
	c.Cleanup(cancel)
	return ctx
}

func (c *testCluster) writeKeys(slot, count int) {
	c.Helper()
	for range count {
		put := &metastore.Entry{Key: metastore.FormatKey("test/", uint64(c.writeCount))}
		_, err := metastore.CommitTxn(c.getContext(), c.nodes[slot], &metastore.Txn{Puts: []*metastore.Entry{put}})
		require.NoError(c, err)
		c.writeCount++
	}
}

func (c *testCluster) countKeys(slot int) int {
	c.Helper()
	entries, _, err := metastore.ListEntries(c.getContext(), c.nodes[slot], "test/")
	require.NoError(c, err)
	return len(entries)
}

// requireAllKeys waits for slots, and checks that each has every acknowledged write.
func (c *testCluster) requireAllKeys(slots ...int) {
	c.Helper()
	c.waitUntilReady(slots...)
	for _, slot := range slots {
		require.Equal(c, c.writeCount, c.countKeys(slot), "slot %d", slot)
	}
}

// copyDisk returns a copy of the directory of slot, which must be stopped.
func (c *testCluster) copyDisk(slot int) string {
	directory := filepath.Join(c.TempDir(), "metastore")
	require.NoError(c, os.CopyFS(directory, os.DirFS(c.nodes[slot].directory)))
	return directory
}

// copyRunningDisk returns an intact copy of the directory of slot. A copy that overlaps
// a checkpoint, a commit or a rename is inconsistent, so it is repeated.
func (c *testCluster) copyRunningDisk(slot int) string {
	c.Helper()
	copied := disk{
		directory: filepath.Join(c.TempDir(), "metastore"), coordinatorName: c.coordinators[slot].Name,
		logger: slog.New(slog.DiscardHandler), zapLogger: zap.NewNop(),
	}
	c.waitUntil("the copy of the disk is intact", func() bool {
		if os.RemoveAll(copied.directory) != nil || os.CopyFS(copied.directory, os.DirFS(c.nodes[slot].directory)) != nil {
			return false
		}
		log, err := copied.readBestLog()
		if err == nil {
			_, err = copied.verifyLog(log)
		}
		return err == nil && log.lastIndex != 0
	})
	return copied.directory
}

func (c *testCluster) emptyDisk(slot int) {
	require.NoError(c, os.RemoveAll(c.nodes[slot].directory))
}
