package load

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/network/transport"
)

const (
	// lostReplyPeriod is the mean number of socket reads per closed connection.
	lostReplyPeriod = 100
	// One socket write in lateRequestPeriod arrives up to maxRequestDelay after its
	// connection has failed.
	lateRequestPeriod = 50
	maxRequestDelay   = 3 * time.Second
)

// lossyNetwork closes connections instead of delivering a reply, so that its
// client repeats writes that have applied and resumes scans. It also delivers
// requests after their retries.
type lossyNetwork struct {
	transport.Network
	mutex  sync.Mutex
	random *rand.Rand
}

func (n *lossyNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := n.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return &lossyConnection{Conn: connection, network: n}, nil
}

func (n *lossyNetwork) drawBelow(limit int64) int64 {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.random.Int64N(limit)
}

type lossyConnection struct {
	net.Conn
	network *lossyNetwork
	// hasLateRequest is set once the connection is closed for the client only.
	hasLateRequest atomic.Bool
}

func (c *lossyConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if c.hasLateRequest.Load() || err == nil && c.network.drawBelow(lostReplyPeriod) == 0 {
		c.Close()
		return 0, net.ErrClosed
	}
	return byteCount, err
}

func (c *lossyConnection) Write(buffer []byte) (int, error) {
	if c.hasLateRequest.Load() {
		return 0, net.ErrClosed
	}
	if c.network.drawBelow(lateRequestPeriod) != 0 {
		return c.Conn.Write(buffer)
	}
	c.hasLateRequest.Store(true)
	request := bytes.Clone(buffer)
	time.AfterFunc(time.Duration(c.network.drawBelow(int64(maxRequestDelay))), func() {
		_, _ = c.Conn.Write(request) // Nobody awaits the outcome.
		c.Conn.Close()
	})
	return len(buffer), c.SetReadDeadline(time.Now()) // It ends the pending Read.
}

func (c *lossyConnection) Close() error {
	if c.hasLateRequest.Load() {
		return nil
	}
	return c.Conn.Close()
}
