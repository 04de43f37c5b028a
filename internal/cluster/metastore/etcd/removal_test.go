package etcd

import (
	"context"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/network/transport"
)

// startRaftProxy serves the advertised Raft address of slot, and returns the address to which
// it forwards. Once cut has ended, it answers no request for which isCut holds.
func (c *testCluster) startRaftProxy(cut context.Context, slot int, isCut func(senderID string) bool) (listenAddress string) {
	listenAddress = reserveAddress(c.T)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: listenAddress})
	proxy.FlushInterval, proxy.ErrorHandler = -1, func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithCancel(request.Context())
		defer cancel()
		if senderID := request.Header.Get("X-Server-From"); cut.Err() == nil {
			defer context.AfterFunc(cut, cancel)()
		} else if isCut(senderID) {
			panic(http.ErrAbortHandler)
		}
		proxy.ServeHTTP(writer, request.WithContext(ctx))
	})}
	listener, err := transport.TCP{}.Listen(c.coordinators[slot].RaftAddress)
	require.NoError(c, err)
	go func() { _ = server.Serve(listener) }() // It fails when the server closes.
	c.Cleanup(func() { require.NoError(c, server.Close()) })
	return listenAddress
}

// After a cut, the Raft connections may wait for their retransmissions for as long again.
func TestRemovedVoterRejoinsWithoutRaftsNotice(t *testing.T) {
	c := newCluster(t, 3)
	cut, startCut := context.WithCancel(t.Context())
	defer startCut()
	var removedID atomic.Value
	for slot := range c.nodes {
		listenAddress := c.startRaftProxy(cut, slot, func(senderID string) bool {
			voter := c.nodes[slot].voter.Load()
			return senderID == removedID.Load() || voter != nil && voter.server.MemberID().String() == removedID.Load()
		})
		c.startNode(slot, allowBootstrap, func(config *Config) { config.RaftListenAddress = listenAddress })
	}
	c.waitUntilReady(c.listSlots()...)
	name := c.coordinators[2].Name
	isVoter := func() bool { return c.nodes[0].IsVoter(name) }
	c.waitUntil("the slot votes", isVoter)

	removedID.Store(c.nodes[2].voter.Load().server.MemberID().String())
	c.fabric.Isolate(name)
	startCut()
	c.waitUntil("the slot has lost its vote", func() bool { return c.nodes[0].IsReady() && !isVoter() })
	c.writeKeys(0, 3)
	c.fabric.Heal()
	c.waitUntil("the slot votes again", isVoter)
	c.requireAllKeys(c.listSlots()...)
}
