package etcd

import (
	"net/http"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"golang.org/x/sys/unix"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// silenceRaftConnections makes the dialing end of each open Raft connection discard its packets. That is
// how a connection behaves after a long partition, until its next retransmission. New connections work.
func (c *testCluster) silenceRaftConnections() (connectionCount int) {
	entries, err := os.ReadDir("/proc/self/fd")
	require.NoError(c, err)
	discardAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	isRaftConnection := func(descriptor int) bool {
		address, _ := unix.Getpeername(descriptor)
		peer, isIPv4 := address.(*unix.SockaddrInet4)
		return isIPv4 && slices.ContainsFunc(c.coordinators, func(coordinator *pb.Coordinator) bool {
			return coordinator.RaftAddress == netip.AddrPortFrom(netip.AddrFrom4(peer.Addr), uint16(peer.Port)).String()
		})
	}
	for _, entry := range entries {
		descriptor, err := strconv.Atoi(entry.Name())
		require.NoError(c, err)
		if !isRaftConnection(descriptor) {
			continue
		}
		// Another test can reuse the number, but not that of the duplicate.
		if duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0); err == nil {
			if isRaftConnection(duplicate) {
				require.NoError(c, unix.SetsockoptSockFprog(duplicate, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, discardAll))
				connectionCount++
			}
			require.NoError(c, unix.Close(duplicate))
		}
	}
	return connectionCount
}

func TestGroupCommitsAfterItsRaftConnectionsFallSilent(t *testing.T) {
	c := startCluster(t, 3)
	c.writeKeys(0, 10)
	const streamCount = 3 * 2 * 2 // Each member reads two streams from each peer.
	c.waitUntil("every stream is silent", func() bool { return c.silenceRaftConnections() >= streamCount })
	for slot := range c.nodes {
		c.waitUntil("the slot commits", func() bool {
			voter := c.nodes[slot].voter.Load()
			return voter != nil && voter.commitBarrier(t.Context()) == nil
		})
	}
}

// While a stream is down, four workers send its messages, and a request has no timeout. So a
// second partition would block each of them on a connection that the first has left idle.
func TestRaftPortKeepsNoIdleConnection(t *testing.T) {
	c := startCluster(t, 1)
	response, err := http.Get("http://" + c.coordinators[0].RaftAddress + rafthttp.ProbingPrefix)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
	require.True(t, response.Close)
}
