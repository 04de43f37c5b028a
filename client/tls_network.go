package client

import (
	"context"
	"crypto/tls"
	"net"
)

// tlsNetwork dials with TLS. The handshake runs with the first read or write.
type tlsNetwork struct {
	Network
	config *tls.Config
}

func (n tlsNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	config := n.config
	if config.ServerName == "" {
		config = config.Clone()
		config.ServerName, _, _ = net.SplitHostPort(address) // the dial has validated address
	}
	return tls.Client(conn, config), nil
}
