package load

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"

	"github.com/kobalt-grid/regiondb/internal/network/transport"
)

// lostReplyPeriod is the mean number of socket reads per closed connection.
const lostReplyPeriod = 100

// lossyNetwork closes connections in place of delivering a reply, so that its
// client repeats writes that have applied and resumes scans.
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
	return lossyConnection{connection, n}, nil
}

func (n *lossyNetwork) drawLoss() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.random.IntN(lostReplyPeriod) == 0
}

type lossyConnection struct {
	net.Conn
	network *lossyNetwork
}

func (c lossyConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if err == nil && c.network.drawLoss() {
		c.Close()
		return 0, net.ErrClosed
	}
	return byteCount, err
}
