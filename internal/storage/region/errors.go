package region

import (
	"errors"
	"fmt"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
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
	// ErrLogFull is the ErrOutcomeUnknown of a write whose record waits in the log for disk space.
	ErrLogFull = fmt.Errorf("%w, because its log record is waiting for disk space", ErrOutcomeUnknown)
	// ErrUnknownFamily means that the schema has no such column family.
	ErrUnknownFamily = errors.New("unknown column family")
	// ErrInvalid means that the request violates a limit or a rule.
	ErrInvalid = row.ErrInvalid
	// ErrWouldBlock is returned instead of performing I/O when mayBlock is false.
	ErrWouldBlock = merge.ErrWouldBlock
)

var errNoClusterTime = fmt.Errorf("no coordinator has sent cluster time yet: %w", ErrUnavailable)
