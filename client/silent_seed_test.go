package client

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// seedResolver resolves the host name "seed" to the server with serverID.
type seedResolver struct {
	Network
	serverID atomic.Uint64
}

func (r *seedResolver) Dial(ctx context.Context, address string) (net.Conn, error) {
	return r.Network.Dial(ctx, strings.Replace(address, "seed", getHostName(r.serverID.Load()), 1))
}

func TestIdleClientReplacesTheSilentConnectionOfItsSeed(t *testing.T) {
	const newServerID, recoveryTimeout = testServerCount + 1, 3 * firstReplyTimeout
	for _, callTimeout := range []time.Duration{300 * time.Millisecond, time.Minute} {
		runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, _ *Table) {
			resolver := &seedResolver{Network: cluster.fabric.GetHost("client")}
			resolver.serverID.Store(1)
			client, err := Open(Config{Seeds: []string{"seed:1"}, Network: resolver, Timeout: callTimeout})
			require.NoError(t, err)
			defer client.Close()
			readRow := func() error {
				_, err := client.Table(testTableName).Get(t.Context(), []byte("a"), nil)
				return err
			}
			require.NoError(t, readRow())

			cluster.startServer(newServerID)
			cluster.assignRange("", "", newServerID, pb.RouteCause_ROUTE_CAUSE_FAILURE)
			for serverID := uint64(1); serverID < newServerID; serverID++ {
				cluster.fabric.Isolate(getHostName(serverID))
				cluster.publishServer(serverID, false)
			}
			resolver.serverID.Store(newServerID)
			startTime := time.Now()
			for readRow() != nil && time.Since(startTime) < recoveryTimeout {
				time.Sleep(time.Second)
			}
			require.Less(t, time.Since(startTime), recoveryTimeout, "callTimeout=%v", callTimeout)
		})
	}
}
