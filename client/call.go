package client

import (
	"sync"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/bytesutil"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
)

const (
	// maxIdleCallCount and maxIdleBufferBytes bound what a client keeps for reuse.
	maxIdleCallCount   = 128
	maxIdleBufferBytes = 8 << 10
)

// call is the reusable state of one request in flight.
type call struct {
	// request and reply are the payloads. The reply belongs to the operation that
	// holds the call, which lends its buffer.
	request, reply []byte
	err            error
	pending        rpc.PendingCall
	onReply        func(payload []byte, err error)
	done           chan struct{} // receives one value per request that is not canceled
	timer          *time.Timer
}

func newCall() *call {
	created := &call{done: make(chan struct{}, 1), timer: time.NewTimer(time.Hour)}
	created.timer.Stop()
	created.onReply = func(payload []byte, err error) {
		created.reply, created.err = bytesutil.Append(created.reply[:0], payload), err
		created.done <- struct{}{}
	}
	return created
}

func (c *Client) acquireCall() *call {
	if idle := c.idleCalls.takeItem(); idle != nil {
		return idle
	}
	return newCall()
}

// releaseCall keeps a call that is not in flight for reuse.
func (c *Client) releaseCall(finished *call) {
	finished.dropReferences()
	c.idleCalls.addItem(finished)
}

func (c *call) dropReferences() {
	c.reply, c.err, c.pending = nil, nil, rpc.PendingCall{}
	if cap(c.request) > maxIdleBufferBytes {
		c.request = nil
	}
}

// idleList is a bounded stack of reusable items. Unlike a sync.Pool, it survives
// garbage collections and is not shared between clients.
type idleList[Item any] struct {
	mutex sync.Mutex
	items []*Item
}

// takeItem returns nil if the list is empty.
func (l *idleList[Item]) takeItem() (item *Item) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if last := len(l.items) - 1; last >= 0 {
		item, l.items = l.items[last], l.items[:last]
	}
	return item
}

func (l *idleList[Item]) addItem(item *Item) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.items) < maxIdleCallCount {
		l.items = append(l.items, item)
	}
}

// sendRequest starts the call, unless connection is nil because the route's
// owner has left the cluster.
func (c *call) sendRequest(connection *rpc.Client, method rpc.Method) {
	if connection != nil {
		c.pending = connection.Send(method, c.request, c.onReply)
	}
}

// abandonRequest ends the call with reason, unless its reply has arrived.
func (c *call) abandonRequest(connection *rpc.Client, reason error) error {
	canceled, sent := c.pending.CancelCall()
	if !canceled {
		<-c.done
		return c.err
	}
	return &rpc.TransportError{Address: connection.GetAddress(), Failure: rpc.FailureTimeout, Sent: sent, Err: reason}
}
