package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kobalt-grid/regiondb/internal/base/prefetch"
	"github.com/kobalt-grid/regiondb/internal/base/processors"
)

const (
	// recordBytes is below the protocol's 16 KiB because the receiver keeps a
	// buffer of about twice its largest record for as long as it is connected.
	recordBytes = 4000
	// sealBytes is the plaintext that is encrypted for one system call.
	sealBytes = 32 * recordBytes
	// A waiting handshake takes about 25 KiB, twice as much as an established connection.
	maxWaitingHandshakeCount = 256
)

// ciphertextPool holds *[]byte, borrowed while a connection has unwritten records.
var ciphertextPool = sync.Pool{New: func() any { return new([]byte) }}

// TLS encrypts and authenticates the connections of Base. The TLS handshake
// runs with a connection's first read or write.
type TLS struct {
	Base                     Network
	DialConfig, ListenConfig *tls.Config
}

// Listen implements Network.
func (n TLS) Listen(address string) (net.Listener, error) {
	listener, err := n.Base.Listen(address)
	if err != nil {
		return nil, err
	}
	return tlsListener{listener, n.ListenConfig, processors.NewLimiter()}, nil
}

// Dial implements Network. Without a ServerName, it verifies the host of address.
func (n TLS) Dial(ctx context.Context, address string) (net.Conn, error) {
	config := n.DialConfig
	if config.ServerName == "" {
		host, _, err := net.SplitHostPort(address)
		if err != nil {
			return nil, err
		}
		config = config.Clone()
		config.ServerName = host
	}
	conn, err := n.Base.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return newTLSConn(conn, config, tls.Client, nil), nil
}

type tlsListener struct {
	net.Listener
	config *tls.Config
	// handshakeLimiter admits the computation of handshakes, thousands of which would starve the
	// established connections. One that waits for its peer holds no slot. See journal/cold-start.md.
	handshakeLimiter *processors.Limiter
}

// Accept leaves connections in the kernel while maxWaitingHandshakeCount handshakes wait for a processor.
func (l tlsListener) Accept() (net.Conn, error) {
	if l.handshakeLimiter.CountWaiters() >= maxWaitingHandshakeCount {
		l.handshakeLimiter.Acquire(false)
		l.handshakeLimiter.Release()
	}
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return newTLSConn(conn, l.config, tls.Server, l.handshakeLimiter), nil
}

// tlsConn encrypts into memory and writes the records itself, because
// crypto/tls cannot resume a partial write.
type tlsConn struct {
	net.Conn // the base connection
	session  *tls.Conn
	records  recordConn
	// ensureHandshake runs runHandshake once.
	ensureHandshake func() error
}

// recordConn is the connection that crypto/tls sees.
type recordConn struct {
	net.Conn
	isEstablished atomic.Bool // before that, writes pass through

	// These fields belong to the handshake. A dialed connection has no limiter.
	limiter                *processors.Limiter
	holdsSlot, hasComputed bool

	// While a connection is watched, its reads go to nonBlocking.
	nonBlocking NonBlockingReader
	isDrained   bool // the last of them was short
	maySkipRead bool // after a short one

	mutex     sync.Mutex // reads can write too: alerts and key updates
	unwritten *[]byte
}

func newTLSConn(base net.Conn, config *tls.Config, newSession func(net.Conn, *tls.Config) *tls.Conn, limiter *processors.Limiter) net.Conn {
	c := &tlsConn{Conn: base, records: recordConn{Conn: base, limiter: limiter}}
	c.session, c.ensureHandshake = newSession(&c.records, config), sync.OnceValue(c.runHandshake)
	if _, ok := base.(NonBlockingReader); ok {
		return nonBlockingTLSConn{c}
	}
	return c
}

func (c *tlsConn) ConnectionState() tls.ConnectionState { return c.session.ConnectionState() }

// AppendHotSpans implements Prefetcher.
func (c *tlsConn) AppendHotSpans(spans []prefetch.Span) []prefetch.Span {
	spans = append(spans, prefetch.GetObjectSpan(c), prefetch.GetObjectSpan(c.session))
	spans = slices.Concat(spans, findSessionSpans(c.session, "in"), findSessionSpans(c.session, "out"))
	if base, ok := c.Conn.(Prefetcher); ok {
		return base.AppendHotSpans(spans)
	}
	return spans
}

// runHandshake computes on a goroutine of its own. The connection's would keep a stack of
// 32 or 64 KiB, and in a cold start thousands of those bring on garbage collections.
func (c *tlsConn) runHandshake() error {
	result := make(chan error, 1)
	go func() { result <- c.session.Handshake() }()
	err := <-result
	c.records.releaseSlot()
	if headerError, ok := errors.AsType[tls.RecordHeaderError](err); ok && headerError.Conn != nil {
		// A plaintext peer would take a silent close for a dead process.
		_, _ = io.WriteString(c.Conn, "TLS is required\n")
	}
	c.records.isEstablished.Store(err == nil)
	return err
}

func (c *tlsConn) Read(buffer []byte) (int, error) {
	if err := c.ensureHandshake(); err != nil {
		return 0, err
	}
	return c.session.Read(buffer)
}

func (c *tlsConn) Write(data []byte) (int, error) {
	if err := c.ensureHandshake(); err != nil {
		return 0, err
	}
	for writtenBytes := 0; ; {
		byteCount, err := c.sealRecords(data[writtenBytes:])
		if ciphertext := c.records.takeUnwritten(); ciphertext != nil && err == nil {
			_, err = c.Conn.Write(*ciphertext)
			ciphertextPool.Put(ciphertext)
		}
		if err != nil {
			return writtenBytes, err
		}
		writtenBytes += byteCount
		if writtenBytes == len(data) {
			return writtenBytes, nil
		}
	}
}

// TryWrite implements NonBlockingWriter.
func (c *tlsConn) TryWrite(data []byte) (byteCount int, done bool) {
	base, ok := c.Conn.(NonBlockingWriter)
	if !ok || !c.records.isEstablished.Load() {
		return 0, false
	}
	byteCount, err := c.sealRecords(data)
	return byteCount, err == nil && c.records.tryFlush(base) && byteCount == len(data)
}

// sealRecords encrypts a prefix of data and returns its length.
func (c *tlsConn) sealRecords(data []byte) (int, error) {
	data = data[:min(len(data), sealBytes)]
	for record := range slices.Chunk(data, recordBytes) {
		if _, err := c.session.Write(record); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

// acquireSlot lets a handshake that has begun take turns with the backlog of new ones.
func (r *recordConn) acquireSlot() {
	if r.limiter != nil {
		r.limiter.Acquire(r.hasComputed)
		r.holdsSlot, r.hasComputed = true, true
	}
}

func (r *recordConn) releaseSlot() {
	if r.holdsSlot {
		r.holdsSlot = false
		r.limiter.Release()
	}
}

func (r *recordConn) Write(ciphertext []byte) (int, error) {
	if !r.isEstablished.Load() {
		r.releaseSlot() // A write ends a step of the handshake.
		return r.Conn.Write(ciphertext)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.unwritten == nil {
		r.unwritten = ciphertextPool.Get().(*[]byte)
		*r.unwritten = (*r.unwritten)[:0]
	}
	*r.unwritten = append(*r.unwritten, ciphertext...)
	return len(ciphertext), nil
}

func (r *recordConn) takeUnwritten() (ciphertext *[]byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	ciphertext, r.unwritten = r.unwritten, nil
	return ciphertext
}

// tryFlush reports whether base accepted all unwritten records.
func (r *recordConn) tryFlush(base NonBlockingWriter) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.unwritten == nil {
		return true
	}
	byteCount, done := base.TryWrite(*r.unwritten)
	if !done {
		*r.unwritten = slices.Delete(*r.unwritten, 0, byteCount)
		return false
	}
	ciphertextPool.Put(r.unwritten)
	r.unwritten = nil
	return true
}
