package overlay

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"time"
)

// listener serves probes and tunnels, and returns all other connections from Accept.
type listener struct {
	net.Listener
	network    *Network
	results    chan acceptResult
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

type acceptResult struct {
	conn net.Conn
	err  error
}

// Listen implements transport.Network.
func (n *Network) Listen(address string) (net.Listener, error) {
	direct, err := n.config.Direct.Listen(address)
	if err != nil {
		return nil, err
	}
	return n.WrapListener(direct), nil
}

// WrapListener adds probes and tunnels to a listener of Config.Direct. The dialer
// of any other connection must write its first eight bytes before it reads.
func (n *Network) WrapListener(direct net.Listener) net.Listener {
	l := &listener{Listener: direct, network: n, results: make(chan acceptResult)}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	l.goroutines.Go(l.acceptConnections)
	return l
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case result := <-l.results:
		return result.conn, result.err
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

// Close also ends the tunnels through this node.
func (l *listener) Close() error {
	defer l.goroutines.Wait()
	l.cancel()
	return l.Listener.Close()
}

func (l *listener) acceptConnections() {
	defer l.cancel()
	for l.ctx.Err() == nil {
		switch accepted, err := l.Listener.Accept(); {
		case err == nil:
			l.goroutines.Go(func() { l.dispatchConnection(accepted) })
		case errors.Is(err, net.ErrClosed):
			return
		default:
			l.deliverResult(acceptResult{err: err})
		}
	}
}

func (l *listener) deliverResult(result acceptResult) bool {
	select {
	case l.results <- result:
		return true
	case <-l.ctx.Done():
		return false
	}
}

func (l *listener) dispatchConnection(accepted net.Conn) {
	defer context.AfterFunc(l.ctx, func() { _ = accepted.Close() })()
	// A connection that fails here fails again for the caller of Accept, which logs why.
	_ = accepted.SetDeadline(time.Now().Add(requestTimeout))
	header := make([]byte, headerBytes)
	byteCount, err := io.ReadFull(accepted, header)
	if err == nil && isRequest(header) {
		err = l.network.serveRequest(l.ctx, accepted, header)
		l.network.config.Logger.Debug("tunnel ended", "peer", accepted.RemoteAddr(), "error", errors.Join(err, accepted.Close()))
		return
	}
	_ = accepted.SetDeadline(time.Time{})
	isDelivered := l.deliverResult(acceptResult{conn: wrapConn(&conn{Conn: accepted, unread: header[:byteCount]})})
	if !isDelivered {
		_ = accepted.Close()
	}
}
