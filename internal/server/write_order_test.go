package server_test

import (
	"bytes"
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

// delayingNetwork buffers the output of one connection from the first write that
// contains marker, and keeps that connection open, as a proxy may.
type delayingNetwork struct {
	transport.Network
	marker        []byte
	delayed       atomic.Pointer[delayingConnection]
	delayedWrites chan []byte
}

type delayingConnection struct {
	net.Conn
	network *delayingNetwork
}

func (n *delayingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := n.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return &delayingConnection{connection, n}, nil
}

func (n *delayingNetwork) deliverWrites(t *testing.T) {
	connection := n.delayed.Load().Conn
	defer connection.Close()
	for len(n.delayedWrites) > 0 {
		_, err := connection.Write(<-n.delayedWrites)
		require.NoError(t, err)
	}
	time.Sleep(time.Second)
}

func (c *delayingConnection) Write(data []byte) (int, error) {
	if bytes.Contains(data, c.network.marker) {
		c.network.delayed.CompareAndSwap(nil, c)
	}
	if c.network.delayed.Load() != c {
		return c.Conn.Write(data)
	}
	c.network.delayedWrites <- bytes.Clone(data)
	return len(data), nil
}

func (c *delayingConnection) Close() error {
	if c.network.delayed.Load() == c {
		return c.SetReadDeadline(time.Now())
	}
	return c.Conn.Close()
}

// The retry of the first mutation is refused for its family, and its first attempt
// arrives after that family was added.
func TestDelayedAttemptOverwritesNoLaterMutationOfItsBatch(t *testing.T) {
	for name, fillerCount := range map[string]int{"same frame": 1, "later frame": clientrpc.MaxBatchSize, "later window": 5 * clientrpc.MaxBatchSize} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
				network := &delayingNetwork{
					Network: f.Fabric.GetHost(memcluster.ClientHost), marker: []byte("earlier"), delayedWrites: make(chan []byte, 100),
				}
				config := f.GetClientConfig()
				config.Network = network
				writer, err := client.Open(config)
				require.NoError(t, err)
				defer writer.Close()

				results, _ := writer.Table(tableName).MutateBatch(t.Context(), slices.Concat(
					[]*client.Mutation{newPut("a", "earlier").Set("added", qualifier, []byte("1"))},
					slices.Repeat([]*client.Mutation{newPut("b", "other row")}, fillerCount),
					[]*client.Mutation{newPut("a", "later")}))
				require.ErrorIs(t, results[0].Err, client.ErrOutcomeUnknown)
				require.NoError(t, results[fillerCount].Err)

				require.NoError(t, f.table.Alter(t.Context(), client.TableChange{SetFamilies: []client.Family{{Name: "added", MaxVersions: 1}}}))
				network.deliverWrites(t)
				stored, err := f.table.Get(t.Context(), []byte("a"), nil)
				require.NoError(t, err)
				require.Equal(t, "1", string(stored.GetValue("added", qualifier)), "the delayed attempt has applied")
				if results[fillerCount+1].Err == nil {
					require.Equal(t, "a=later", formatRow(stored))
				} else {
					require.ErrorIs(t, results[fillerCount+1].Err, client.ErrUnresolvedRow)
				}
			})
		})
	}
}
