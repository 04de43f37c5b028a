package transport

import (
	"errors"
	"syscall"

	"github.com/kobalt-grid/regiondb/internal/base/prefetch"
)

// usualRecordBytes covers the record of a get or a small write.
const usualRecordBytes = 192

// errWouldBlock is a temporary net.Error, after which crypto/tls resumes a partial record.
var errWouldBlock error = syscall.EAGAIN

// nonBlockingTLSConn is a tlsConn whose base is a NonBlockingReader.
type nonBlockingTLSConn struct{ *tlsConn }

// WatchReadable implements NonBlockingReader.
func (c nonBlockingTLSConn) WatchReadable(onReadable func(LoopWorker) error, onEnd func(error)) {
	if err := c.ensureHandshake(); err != nil {
		onEnd(err)
		return
	}
	c.records.nonBlocking = c.Conn.(NonBlockingReader)
	c.records.nonBlocking.WatchReadable(onReadable, onEnd)
}

// TryRead implements NonBlockingReader.
func (c nonBlockingTLSConn) TryRead(buffer []byte) (totalBytes int, err error) {
	c.records.isDrained = false
	for totalBytes < len(buffer) && err == nil {
		// A result of 0 bytes needs proof from the socket that the stream has not ended.
		c.records.maySkipRead = totalBytes > 0
		var byteCount int
		byteCount, err = c.session.Read(buffer[totalBytes:])
		totalBytes += byteCount
	}
	if errors.Is(err, errWouldBlock) {
		err = nil
	}
	return totalBytes, err
}

func (r *recordConn) Read(buffer []byte) (int, error) {
	if !r.isEstablished.Load() {
		r.releaseSlot()
		byteCount, err := r.Conn.Read(buffer)
		if err == nil {
			r.acquireSlot()
		}
		return byteCount, err
	}
	if r.nonBlocking == nil {
		return r.Conn.Read(buffer)
	}
	if r.maySkipRead && r.isDrained {
		return 0, errWouldBlock
	}
	prefetch.GetSliceSpan(buffer[:min(len(buffer), usualRecordBytes)]).Load()
	byteCount, err := r.nonBlocking.TryRead(buffer)
	r.isDrained = byteCount < len(buffer)
	if byteCount == 0 && err == nil {
		return 0, errWouldBlock
	}
	return byteCount, err
}
