package client

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// RequestID identifies a write, so that a region applies it at most once.
type RequestID [16]byte

// NewRequestID derives an id from a caller's idempotency token and the time of
// the token's first use. Equal arguments give equal ids. A write whose id has no
// time after the start of 1970, such as time.Unix(0, 0), fails with [ErrInvalid].
func NewRequestID(issueTime time.Time, token []byte) RequestID {
	id, digest := row.NewRequestID(issueTime), sha256.Sum256(token)
	copy(id[8:], digest[:])
	return RequestID(id)
}

// requestIDSource issues ids by the client's clock plus an offset, which changes
// when a server has another time, or a region refuses the issue time of one of them.
type requestIDSource struct {
	clock              Clock
	offsetMicroseconds atomic.Int64
}

func (s *requestIDSource) issueID() row.RequestID {
	return row.NewRequestID(time.UnixMicro(max(s.clock.GetMicroseconds()+s.offsetMicroseconds.Load(), 1)))
}

func (s *requestIDSource) setTime(microseconds int64) {
	s.offsetMicroseconds.Store(microseconds - s.clock.GetMicroseconds())
}

// correctTime adopts a reading of cluster time that is at most maxAge old, if it shows that the clock is wrong.
func (s *requestIDSource) correctTime(microseconds int64, maxAge time.Duration) {
	const maxClockError = 2 * time.Second
	lead := s.clock.GetMicroseconds() + s.offsetMicroseconds.Load() - microseconds
	if lead < -maxClockError.Microseconds() || lead > (maxAge+maxClockError).Microseconds() {
		s.setTime(microseconds)
	}
}

// getNextID returns the successor of id. Regions store consecutive ids as one
// bitmap.
func getNextID(id row.RequestID) row.RequestID {
	binary.BigEndian.PutUint64(id[8:], binary.BigEndian.Uint64(id[8:])+1)
	return id
}

// errTableReplaced is not an ErrTableNotFound: the new table may have existed
// throughout the write, whose first attempt used a cached route of the old one.
var errTableReplaced = errors.New("an attempt was sent to a table that was dropped and created again")

// writeState follows one write across its attempts.
type writeState struct {
	id row.RequestID
	// observeID, unless nil, gets each id that the client issues before it is sent. idErr is its last result.
	observeID func(row.RequestID) error
	idErr     error
	// isCallerID is set if the caller chose id, and may have used it before.
	isCallerID bool
	// isSharedID is set with isCallerID if id is unique, and other processes may send it too.
	isSharedID bool
	// sharedTableID, unless zero, is the table to which those processes send it.
	sharedTableID uint64
	// mayHaveApplied is set once an attempt has ended without a definite refusal.
	mayHaveApplied bool
	// identity is that of the latest attempt that failed.
	identity tableIdentity
}

// checkTarget refuses another attempt on a new table of the same name, because
// only the dropped table knew whether the write had applied.
// A nil writeState is a read.
func (w *writeState) checkTarget(target clientrpc.Target) error {
	// A table with a lower id than sharedTableID is a dropped one, whose refusal updates the cached route.
	if w != nil && (w.mayHaveApplied && getTableIdentity(target) != w.identity || w.sharedTableID != 0 && target.TableID > w.sharedTableID) {
		return errTableReplaced
	}
	return nil
}

// getID returns the id of the next attempt, and issues one if there is none.
func (w *writeState) getID(ids *requestIDSource) row.RequestID {
	if w.id.IsZero() {
		w.setID(ids.issueID())
	}
	return w.id
}

func (w *writeState) setID(issued row.RequestID) {
	w.id = issued
	if w.observeID != nil {
		w.idErr = w.observeID(w.id)
	}
}

// checkID returns an error if the id must not be sent. A nil writeState is a read.
func (w *writeState) checkID() error {
	if w == nil {
		return nil
	}
	return w.idErr
}

// discardUnusedID lets the next attempt have a current id, if that is safe.
func (w *writeState) discardUnusedID() {
	if !w.mayHaveApplied && !w.isCallerID {
		w.id = row.RequestID{}
	}
}

// recordFailure notes a failed attempt and reports whether another one is safe.
// An id that the region finds too old is replaced only if no attempt with it
// can have applied.
func (w *writeState) recordFailure(target clientrpc.Target, err error, ids *requestIDSource) (mayRetry bool) {
	w.identity = getTableIdentity(target)
	if acceptedMicroseconds, found := clientrpc.ParseRequestIDError(err); found {
		w.mayHaveApplied = w.mayHaveApplied || w.isCallerID
		if !w.isCallerID || w.isSharedID {
			ids.setTime(acceptedMicroseconds)
		}
		if w.mayHaveApplied {
			return false
		}
		w.id = row.RequestID{}
		return true
	}
	switch rpc.GetCode(err) {
	case rpc.CodeOutcomeUnknown, rpc.CodeFenced, rpc.CodeInternal:
		w.mayHaveApplied = true
	}
	return true
}

// recordPart notes the outcome of one of the writes of which a call consists.
func (w *writeState) recordPart(err error) {
	w.mayHaveApplied = w.mayHaveApplied || err == nil || errors.Is(err, ErrOutcomeUnknown)
}

// markOutcome adds ErrOutcomeUnknown to the final error of a write that may have
// applied. A nil writeState is a read.
func (w *writeState) markOutcome(err error) error {
	if err == nil || w == nil || !w.mayHaveApplied || errors.Is(err, ErrOutcomeUnknown) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
}
