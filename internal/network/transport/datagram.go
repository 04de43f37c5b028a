package transport

import (
	"context"
	"io"
	"net"
)

// DatagramDialer opens sockets whose messages may be lost, repeated, reordered or forged.
type DatagramDialer interface {
	// DialDatagrams returns a socket on which each read or write is one datagram.
	DialDatagrams(ctx context.Context, address string) (io.ReadWriteCloser, error)
}

// DatagramListener is the part of net.PacketConn that answers dialed sockets.
type DatagramListener interface {
	ReadFrom(buffer []byte) (int, net.Addr, error)
	WriteTo(data []byte, address net.Addr) (int, error)
	Close() error
}

// UDP is the DatagramDialer of the operating system.
type UDP struct{}

// DialDatagrams implements DatagramDialer.
func (UDP) DialDatagrams(ctx context.Context, address string) (io.ReadWriteCloser, error) {
	return new(net.Dialer).DialContext(ctx, "udp", address)
}
