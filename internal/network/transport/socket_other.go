//go:build !linux

package transport

import (
	"errors"
	"net"
	"syscall"
	"time"
)

// limitRetransmission keeps the defaults: the options exist only on Linux.
func limitRetransmission(uintptr, time.Duration) {}

// GetLoopDelay is zero, because only Linux has an event loop.
func GetLoopDelay() time.Duration { return 0 }

// limitUnsentBytes keeps the default.
func limitUnsentBytes(uintptr) {}

// delayAcknowledgment keeps the default.
func (c *tcpConn) delayAcknowledgment() {}

func readSocket(descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	byteCount, err := syscall.Read(int(descriptor), buffer)
	errno, _ := errors.AsType[syscall.Errno](err)
	return byteCount, errno
}

// writeSocket returns the number of bytes that the socket accepted.
func writeSocket(descriptor uintptr, data []byte) (int, syscall.Errno) {
	byteCount, err := syscall.Write(int(descriptor), data)
	errno, _ := errors.AsType[syscall.Errno](err)
	return max(byteCount, 0), errno
}

// moveToEventLoop leaves conn in the runtime's poller.
func moveToEventLoop(conn *tcpConn) net.Conn { return conn }
