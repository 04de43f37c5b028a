package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// The kinds of error, for [errors.Is]. An operation that its context ended also
// matches the context's error.
var (
	// ErrInvalid marks a request that violates a limit or a rule.
	ErrInvalid = row.ErrInvalid
	// ErrNotFound marks a missing table, family or server. An absent row is not
	// an error.
	ErrNotFound = errors.New("not found")
	// ErrTableNotFound is the ErrNotFound of a read or write of a missing table.
	ErrTableNotFound = fmt.Errorf("table %w", ErrNotFound)
	// ErrAlreadyExists marks the creation of a table whose name is in use.
	ErrAlreadyExists = errors.New("already exists")
	// ErrConflict marks an administrative request that another one overrode.
	ErrConflict = errors.New("conflict")
	// ErrPermissionDenied marks a request beyond the client's rights.
	ErrPermissionDenied = errors.New("permission denied")
	// ErrUnavailable marks an operation that no server completed in time.
	ErrUnavailable = errors.New("unavailable")
	// ErrNoSpace is the ErrUnavailable of a write that was refused at once because disks
	// are full. Deletions are still accepted, unless the disks' reserve is exhausted. The error of
	// a write that is already in the log at that time also matches [ErrOutcomeUnknown].
	ErrNoSpace = fmt.Errorf("no disk space: %w", ErrUnavailable)
	// ErrOverloaded marks an operation that a server kept refusing for load, or that a sustained
	// overload left no time to run. The latter fails before its deadline.
	ErrOverloaded = errors.New("overloaded")
	// ErrOutcomeUnknown marks a write that may have applied, or may still apply.
	// A write with any other error did not apply.
	ErrOutcomeUnknown = errors.New("outcome unknown")
	// ErrUnresolvedRow marks a mutation of a batch that was abandoned because another of
	// its row failed with ErrOutcomeUnknown. That one could still overwrite a retry.
	ErrUnresolvedRow = errors.New("another mutation of the row in this batch may still apply")
	// ErrCorrupt marks data of which no intact copy is readable.
	ErrCorrupt = errors.New("corrupt data")
	// ErrChangesExpired marks a change cursor that is older than the table's change retention,
	// or than the time at which that was set. A table without one has no changes to read.
	ErrChangesExpired = errors.New("changes are not retained")
	// ErrDiscontinuity marks a change cursor that precedes an accepted data loss, or that is
	// of another table with the same name.
	ErrDiscontinuity = errors.New("discontinuity in the changes")
	// ErrClosed marks the use of a closed client.
	ErrClosed = errors.New("client is closed")
)

// kindError is a cause's message that also matches one of the kinds of error.
type kindError struct{ cause, kind error }

func (e kindError) Error() string   { return e.cause.Error() }
func (e kindError) Unwrap() []error { return []error{e.cause, e.kind} }

// convertPermanentError returns the public form of an error that no retry can
// cure, and nil for any other error.
func convertPermanentError(err error) error {
	if clientrpc.IsLogFullError(err) {
		return kindError{kindError{err, ErrNoSpace}, ErrOutcomeUnknown}
	}
	switch rpc.GetCode(err) {
	case rpc.CodeInvalid:
		return kindError{err, ErrInvalid}
	case rpc.CodeNotFound:
		return kindError{err, ErrNotFound}
	case rpc.CodeAlreadyExists:
		return kindError{err, ErrAlreadyExists}
	case rpc.CodeConflict:
		return kindError{err, ErrConflict}
	case rpc.CodePermissionDenied:
		return kindError{err, ErrPermissionDenied}
	case rpc.CodeCorrupt:
		return kindError{err, ErrCorrupt}
	case rpc.CodeNoSpace:
		return kindError{err, ErrNoSpace}
	default:
		return nil
	}
}

// newContextError reports that ctx ended after the attempt that failed with
// lastErr, which may be nil.
func newContextError(ctx context.Context, lastErr error) error {
	err := ctx.Err()
	if rpc.IsShed(lastErr) { // The call is shed, whether that reply precedes or follows the deadline.
		err = fmt.Errorf("%w; last attempt: %w", err, lastErr)
	} else if lastErr != nil && !errors.Is(lastErr, err) {
		err = fmt.Errorf("%w; last attempt: %s", err, lastErr.Error())
	} else if lastErr != nil {
		err = lastErr
	}
	switch {
	case errors.Is(ctx.Err(), context.Canceled):
		return err
	case rpc.GetCode(lastErr) == rpc.CodeOverloaded:
		return kindError{err, ErrOverloaded}
	default:
		return kindError{err, ErrUnavailable}
	}
}

// wrapError names the operation, the table and the key of err, unless it is nil.
func (t *Table) wrapError(operationName string, key []byte, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s %.64q in table %q: %w", operationName, string(key), t.name, err)
}
