package row

import (
	"encoding/binary"
	"fmt"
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

// Validate refuses an id without an issue time, whose duplicate could not be told from a first
// attempt once its region has forgotten it.
func (id RequestID) Validate() error {
	if issueTime := id.GetIssueTime(); issueTime <= 0 && !id.IsZero() {
		return fmt.Errorf("request id has issueTime=%d, expected the time of its first use: %w", issueTime, ErrInvalid)
	}
	return nil
}

// IsZero reports whether id is the zero RequestID.
func (id RequestID) IsZero() bool { return id == RequestID{} }

// IsSuccessorOf reports whether id follows previous closely, as the ids do that a client generates
// for a batch by incrementing a random one. A counter of a caller has zeros in bytes 8 to 11.
func (id RequestID) IsSuccessorOf(previous RequestID) bool {
	const maxDistance = 1 << 12
	distance := binary.BigEndian.Uint64(id[8:]) - binary.BigEndian.Uint64(previous[8:])
	return id.GetIssueTime() == previous.GetIssueTime() && binary.BigEndian.Uint32(id[8:]) != 0 && distance > 0 && distance <= maxDistance
}
