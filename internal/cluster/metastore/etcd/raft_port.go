package etcd

import (
	"cmp"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"time"

	etcdtransport "go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/kobalt-grid/regiondb/internal/network/transport"
)

// raftRequestTimeout bounds the receipt of a request, the largest of which is a database.
const raftRequestTimeout = 5 * time.Minute

// listenOnRaftPort replaces etcd's listener, whose sockets retransmit at intervals of up to two minutes after
// a partition. A member sends its messages on the streams that it has accepted. When one of these fails for
// lack of acknowledgments, etcd sends on new connections until the peer has opened another stream.
func (m *Member) listenOnRaftPort(config *embed.Config) (net.Listener, error) {
	listener, err := transport.TCP{}.Listen(cmp.Or(m.config.RaftListenAddress, m.config.Coordinators[m.slot].RaftAddress))
	if err != nil {
		return nil, fmt.Errorf("listen on the raft port: %w", err)
	}
	if m.config.TLS == nil {
		return listener, nil
	}
	tlsInfo := config.PeerTLSInfo
	secured, err := etcdtransport.NewTLSListener(listener, &tlsInfo)
	if err != nil {
		_ = listener.Close()
	}
	return secured, err
}

// serveRaftPort serves the peers of etcd on listener. closePort also closes their connections.
func serveRaftPort(etcd *embed.Etcd, listener net.Listener) (closePort func()) {
	server := &http.Server{
		Handler:     etcdhttp.NewPeerHandler(etcd.GetLogger(), etcd.Server),
		ReadTimeout: raftRequestTimeout, ReadHeaderTimeout: rafthttp.ConnReadTimeout,
		ErrorLog: log.New(io.Discard, "", 0),
	}
	// etcd's requests have no timeout, so each idle connection would block one of its four senders after a partition.
	server.SetKeepAlivesEnabled(false)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		_ = server.Serve(listener) // It closes listener, and fails only when the port is closed.
	}()
	return func() {
		_ = server.Close()
		<-stopped
	}
}
