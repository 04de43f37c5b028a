package transport

import "net"

// PolledConn is an accepted connection of a Poller. Its onReadable runs on a loop that
// serves other connections too, and always finds the end of the stream.
type PolledConn interface {
	// LeaveLoop passes the loop to another goroutine. onReadable calls it before it blocks or
	// does much work. Further calls before onReadable returns do nothing.
	LeaveLoop()
}

// GetPolledConn returns the PolledConn that conn is or encrypts, or nil.
func GetPolledConn(conn net.Conn) PolledConn {
	if encrypted, ok := conn.(nonBlockingTLSConn); ok {
		conn = encrypted.Conn
	}
	polled, _ := conn.(PolledConn)
	return polled
}
