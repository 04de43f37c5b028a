// Package region stores one key range: it orders and logs writes, serves reads
// from immutable views, and flushes and compacts files. An Engine runs the
// regions of one server under one memory budget.
//
// A write takes the next sequence number and a strictly higher timestamp, is
// appended to the log and the memtable, and stays pending until the log reports
// it durable. The read point is the timestamp of the last durable record. It is
// also the TTL clock, so every answer is a function of the log alone.
//
// Invariants:
//   - A row's update is one log record. The read point passes it after it is
//     durable and before it is acknowledged.
//   - A read-modify-write sees every earlier write, pending ones too. Every
//     reply that depends on a pending write waits until that write is durable.
//   - A request id applies at most once. The files and logs of a manifest hold
//     every applied id at or above its floor, and an id below it is refused.
//   - Files hold only durable records. A memtable leaves the view, and its log
//     records are released, only after a manifest with its file is committed.
//   - A compaction replaces files that are adjacent in age. A mergedFile does so
//     for reads only, and no stored byte derives from it but the result of a
//     read-modify-write.
//   - Reads share no lock with writes, flushes or compactions, and no mutex is
//     held across I/O.
package region

import (
	"errors"
	"fmt"

	"github.com/kobalt-grid/regiondb/internal/merge"
	"github.com/kobalt-grid/regiondb/internal/row"
)

// The errors of a region. After any but ErrOutcomeUnknown, the attempt that
// failed has applied nothing and never will.
var (
	// ErrClosed means that the region is not started, closed or no longer owned.
	ErrClosed = errors.New("region is not open")
	// ErrOutOfRange means that the key belongs to another region.
	ErrOutOfRange = errors.New("key is outside the region")
	// ErrUnavailable means that writes are paused or that the log refuses them.
	ErrUnavailable = errors.New("region is temporarily unavailable")
	// ErrOverloaded means that memory or a queue is nearly full.
	ErrOverloaded = errors.New("region is overloaded")
	// ErrOutcomeUnknown means that the write may or may not survive recovery.
	ErrOutcomeUnknown = errors.New("write outcome is unknown")
	// ErrUnknownFamily means that the schema has no such column family.
	ErrUnknownFamily = errors.New("unknown column family")
	// ErrInvalid means that the request violates a limit or a rule.
	ErrInvalid = row.ErrInvalid
	// ErrWouldBlock is returned instead of performing I/O when mayBlock is false.
	ErrWouldBlock = merge.ErrWouldBlock
)

// StaleRequestError refuses a request id that is too old to tell whether an
// earlier attempt applied it.
type StaleRequestError struct {
	// RegionTime is an issue time, in microseconds, that the region accepts.
	RegionTime int64
}

func (e *StaleRequestError) Error() string {
	return fmt.Sprintf("request id is older than the retry window: regionTime=%d", e.RegionTime)
}
