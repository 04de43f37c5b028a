package transport_test

import (
	"crypto/tls"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/testing/memnet"
)

func TestListenerLimitsConcurrentHandshakes(t *testing.T) {
	const connectionCount = 100
	for name, testCase := range map[string]struct {
		endsHandshakes   bool
		expectedDuration time.Duration
	}{
		"24 silent peers hold the slots for 50 ms": {false, 200 * time.Millisecond},
		"an ended handshake frees its slot":        {true, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fabric := memnet.New(1)
				listener, err := transport.TLS{Base: fabric.GetHost("server"), ListenConfig: &tls.Config{}}.Listen("server:1")
				require.NoError(t, err)
				defer listener.Close()
				var conns []net.Conn
				for range connectionCount {
					conn, err := fabric.GetHost("client").Dial(t.Context(), "server:1")
					require.NoError(t, err)
					conns = append(conns, conn)
				}
				start := time.Now()
				for range connectionCount {
					conn, err := listener.Accept()
					require.NoError(t, err)
					conns = append(conns, conn)
					if testCase.endsHandshakes {
						require.NoError(t, conn.SetDeadline(start.Add(-time.Second)))
						_, err = conn.Write([]byte{0})
						require.Error(t, err)
					}
				}
				require.Equal(t, testCase.expectedDuration, time.Since(start))
				for _, conn := range conns {
					conn.Close()
				}
			})
		})
	}
}
