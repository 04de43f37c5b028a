package transport

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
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
	conn, err := new(net.Dialer).DialContext(ctx, "udp", address)
	if err != nil {
		return nil, err
	}
	raw, err := conn.(*net.UDPConn).SyscallConn()
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return udpConn{conn, raw}, nil
}

// udpConn uses readSocket and writeSocket, which leave the runtime's monitor thread asleep.
type udpConn struct {
	net.Conn
	raw syscall.RawConn
}

func (c udpConn) Read(buffer []byte) (byteCount int, err error) {
	var errno syscall.Errno
	err = c.raw.Read(func(descriptor uintptr) bool {
		byteCount, errno = readSocket(descriptor, buffer)
		return errno != syscall.EAGAIN
	})
	if err == nil && errno != 0 {
		err = os.NewSyscallError("read", errno)
	}
	return max(byteCount, 0), err
}

func (c udpConn) Write(data []byte) (byteCount int, err error) {
	err = c.raw.Control(func(descriptor uintptr) { byteCount = writeSocket(descriptor, data) })
	if err == nil && byteCount < len(data) {
		return c.Conn.Write(data)
	}
	return byteCount, err
}
