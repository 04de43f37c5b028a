// Package clock supplies wall time, which can step in either direction.
// Timers and durations use package time, which is monotonic; Sleep and
// WaitForSignal add a context to its timers.
package clock

import (
	"os"
	"strings"
	"sync/atomic"
	"time"
)

// Clock is a source of wall time. It is safe for concurrent use.
type Clock interface {
	// GetMicroseconds returns the time since the Unix epoch.
	GetMicroseconds() int64
}

// System is the operating system's clock.
type System struct{}

// GetMicroseconds implements Clock.
func (System) GetMicroseconds() int64 { return time.Now().UnixMicro() }

// Offset is the system clock plus an offset. The zero value has no offset.
type Offset struct{ offsetMicroseconds atomic.Int64 }

// GetMicroseconds implements Clock.
func (o *Offset) GetMicroseconds() int64 { return time.Now().UnixMicro() + o.offsetMicroseconds.Load() }

// SetOffset steps the clock to the system time plus offset.
func (o *Offset) SetOffset(offset time.Duration) { o.offsetMicroseconds.Store(offset.Microseconds()) }

const fileReloadInterval = 100 * time.Millisecond

// FileOffset is the system clock plus the Go duration, such as "-90s", in a
// file, so that a test can step the clock of another process. While the file
// is missing or holds no duration, the previous offset stays.
type FileOffset struct {
	offset     Offset
	path       string
	start      time.Time
	nextReload atomic.Int64 // nanoseconds since start
}

// NewFileOffset returns a clock that rereads path on use, at most every 100 ms.
func NewFileOffset(path string) *FileOffset {
	return &FileOffset{path: path, start: time.Now()}
}

// GetMicroseconds implements Clock.
func (f *FileOffset) GetMicroseconds() int64 {
	elapsed, nextReload := time.Since(f.start), f.nextReload.Load()
	if int64(elapsed) >= nextReload && f.nextReload.CompareAndSwap(nextReload, int64(elapsed+fileReloadInterval)) {
		text, _ := os.ReadFile(f.path) // an unreadable file fails to parse
		if offset, err := time.ParseDuration(strings.TrimSpace(string(text))); err == nil {
			f.offset.SetOffset(offset)
		}
	}
	return f.offset.GetMicroseconds()
}
