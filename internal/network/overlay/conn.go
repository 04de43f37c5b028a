package overlay

import (
	"net"

	"github.com/kobalt-grid/regiondb/internal/network/transport"
)

// conn reports a dialed connection's traffic to its link, or replays the bytes
// that the listener has read from an accepted one.
type conn struct {
	net.Conn
	writer transport.NonBlockingWriter // nil if Conn lacks it
	// link and stopWatching are nil for an accepted connection.
	link         *link
	stopWatching func() bool
	unread       []byte
}

// wrapConn returns c with the non-blocking methods of its connection.
func wrapConn(c *conn) net.Conn {
	c.writer, _ = c.Conn.(transport.NonBlockingWriter)
	if reader, ok := c.Conn.(transport.NonBlockingReader); ok {
		return &nonBlockingConn{c, reader}
	}
	return c
}

// UnwrapConn lets transport.GetIdentity find the TLS session.
func (c *conn) UnwrapConn() net.Conn { return c.Conn }

func (c *conn) Read(buffer []byte) (int, error) { return c.readWith(c.Conn.Read, buffer) }

func (c *conn) readWith(read func([]byte) (int, error), buffer []byte) (int, error) {
	if len(c.unread) > 0 {
		byteCount := copy(buffer, c.unread)
		c.unread = c.unread[byteCount:]
		return byteCount, nil
	}
	byteCount, err := read(buffer)
	if byteCount > 0 && c.link != nil {
		c.link.recordAnswer()
	}
	return byteCount, err
}

func (c *conn) Write(data []byte) (int, error) {
	c.recordWrite()
	return c.Conn.Write(data)
}

// TryWrite implements transport.NonBlockingWriter.
func (c *conn) TryWrite(data []byte) (byteCount int, done bool) {
	if c.writer == nil {
		return 0, false
	}
	c.recordWrite()
	return c.writer.TryWrite(data)
}

func (c *conn) recordWrite() {
	if c.link != nil {
		c.link.recordWrite()
	}
}

func (c *conn) Close() error {
	if c.stopWatching != nil {
		c.stopWatching()
	}
	return c.Conn.Close()
}

type nonBlockingConn struct {
	*conn
	transport.NonBlockingReader
}

// TryRead implements transport.NonBlockingReader.
func (c *nonBlockingConn) TryRead(buffer []byte) (int, error) {
	return c.readWith(c.NonBlockingReader.TryRead, buffer)
}
