package vfs

import "io"

// BlockBytes is the page size, and a multiple of every common logical block size.
const BlockBytes = 4 << 10

// Appender writes a file durably from its start, over any previous contents.
type Appender interface {
	// AppendDurably returns once data is durable. It may use data's spare capacity.
	// Zeros follow data, up to at most paddedEnd, which is a multiple of BlockBytes.
	// After an error, only Close may follow.
	AppendDurably(data []byte, paddedEnd int64) error
	// IsDirect reports whether the writes bypass the page cache.
	IsDirect() bool
	io.Closer
}

// NewAppender takes ownership of file. It calls File.Sync after each write, except where
// a direct write is known to be durable by itself. To test that, it may overwrite the
// first block with probeData and zeros.
func NewAppender(file File, probeData []byte) Appender {
	if direct, err := newDirectAppender(file, probeData); err == nil {
		return direct
	}
	return &cachedAppender{File: file}
}

type cachedAppender struct {
	File
	offset int64
}

func (a *cachedAppender) IsDirect() bool { return false }

func (a *cachedAppender) AppendDurably(data []byte, paddedEnd int64) error {
	offset := a.offset
	a.offset += int64(len(data))
	if _, err := a.WriteAt(append(data, make([]byte, paddedEnd-a.offset)...), offset); err != nil {
		return err
	}
	return a.Sync()
}
