package bigtable

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
)

// maxReplyTime bounds the part of a call's timeout that is kept for its reply.
const maxReplyTime = 500 * time.Millisecond

// reserveReplyTime shortens the timeout of ctx by up to a fifth. A write
// then reports an unknown outcome before the caller's own timer reports
// DeadlineExceeded, which clients retry.
func reserveReplyTime(ctx context.Context) (context.Context, context.CancelFunc) {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		return ctx, func() {}
	}
	return context.WithDeadline(ctx, deadline.Add(-min(time.Until(deadline)/5, maxReplyTime)))
}

// convertError returns the status of err, which is nil if err is nil.
func convertError(err error) *status.Status {
	if converted, isStatus := status.FromError(err); isStatus && !errors.Is(err, client.ErrOutcomeUnknown) {
		return converted
	}
	return status.New(classifyError(err), strings.ToValidUTF8(err.Error(), "?"))
}

// classifyError never returns codes.Canceled, which the Node client takes for
// the successful end of a scan.
func classifyError(err error) codes.Code {
	switch {
	case errors.Is(err, client.ErrOutcomeUnknown):
		return codes.Unknown
	case errors.Is(err, client.ErrUnresolvedRow), errors.Is(err, errOvertakenEntry): // A retry could change the order of the row's writes.
		return codes.FailedPrecondition
	case errors.Is(err, client.ErrInvalid), errors.Is(err, admission.ErrTooLarge):
		return codes.InvalidArgument
	case errors.Is(err, client.ErrNotFound):
		return codes.NotFound
	case errors.Is(err, client.ErrAlreadyExists):
		return codes.AlreadyExists
	case errors.Is(err, client.ErrConflict):
		return codes.Aborted
	case errors.Is(err, client.ErrChangesExpired):
		return codes.FailedPrecondition
	case errors.Is(err, client.ErrCorrupt), errors.Is(err, client.ErrDiscontinuity):
		return codes.DataLoss
	case errors.Is(err, client.ErrNoSpace):
		return codes.ResourceExhausted
	case rpc.GetCode(err) == rpc.CodePermissionDenied:
		return codes.PermissionDenied
	case isUnavailable(err):
		return codes.Unavailable
	default:
		return codes.Internal
	}
}

func isUnavailable(err error) bool {
	return errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrOverloaded) || errors.Is(err, admission.ErrExhausted) || errors.Is(err, admission.ErrDeadline) ||
		errors.Is(err, client.ErrClosed) || errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded)
}

// markOutcomeUnknown converts the error of a possible resend, which says nothing about the call's other attempts. err may be nil.
func markOutcomeUnknown(err error) error {
	if err == nil || errors.Is(err, client.ErrOutcomeUnknown) {
		return err
	}
	return fmt.Errorf("%w, because this may not be the call's first attempt: %w", client.ErrOutcomeUnknown, err)
}

// newAppliedError reports an error that followed a change. Any other code would say that nothing was applied.
func newAppliedError(format string, arguments ...any) error {
	return status.Errorf(codes.Unknown, format, arguments...)
}

func newInvalidError(format string, arguments ...any) error {
	return status.Errorf(codes.InvalidArgument, format, arguments...)
}

func newUnimplementedError(featureName string) error {
	return status.Errorf(codes.Unimplemented, "%s is not implemented", featureName)
}
