package row

import (
	"encoding/binary"
	"math/rand/v2"
	"time"
)

// RequestIDBytes is the length of a RequestID.
const RequestIDBytes = 16

// RequestID identifies a mutation across its retries: the issue time in
// big-endian Unix microseconds, then eight random bytes. The zero RequestID
// asks for no duplicate detection.
type RequestID [RequestIDBytes]byte

// NewRequestID returns a random id issued at issueTime.
func NewRequestID(issueTime time.Time) RequestID {
	var id RequestID
	binary.BigEndian.PutUint64(id[:], uint64(issueTime.UnixMicro()))
	binary.BigEndian.PutUint64(id[8:], rand.Uint64())
	return id
}

// GetIssueTime returns the issue time in Unix microseconds.
func (id RequestID) GetIssueTime() int64 { return int64(binary.BigEndian.Uint64(id[:])) }

// IsZero reports whether id is the zero RequestID.
func (id RequestID) IsZero() bool { return id == RequestID{} }
