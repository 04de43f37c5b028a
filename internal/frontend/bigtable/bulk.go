package bigtable

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/base/processors"
	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/pingconn"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
)

// Bulk calls run in quanta, for which they wait in one admission.Queue. They would otherwise fill the runtime's run
// queue, behind which a connection reads each call after its deadline. Single rows pass. See journal/goodput.md.

const (
	// A request of minBulkRequestBytes is bulk work, which is decided before it is decoded.
	minBulkRequestBytes = 2 << 10
	// quantumRowCount is the rows of a read between its waits.
	quantumRowCount = 512
)

// waitForQuantum fails with admission.ErrDeadline if the call cannot meet its deadline. Connections take turns.
func waitForQuantum(ctx context.Context, limiter *processors.Limiter, hasBegun bool) error {
	terms := admission.Terms{Timeout: client.DefaultTimeout, HasBegun: hasBegun}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		terms.Timeout = max(time.Until(deadline), 1)
	}
	if err := limiter.YieldInTime(ctx, terms, pingconn.GetConn(ctx)); err != nil {
		return fmt.Errorf("the gateway is overloaded: %w", err)
	}
	return nil
}

// admitBulkRequest precedes the decoding of a request. A caller that resends its writes without a cookie is told
// to retry, because an earlier attempt may have applied.
func admitBulkRequest(ctx context.Context, limiter *processors.Limiter) error {
	err := waitForQuantum(ctx, limiter, hasCookie(ctx))
	if supportsCookies(ctx) && !hasCookie(ctx) {
		return preventRetry(ctx, err)
	}
	return err
}

// admitRead precedes the first fetch.
func (r *rowReader) admitRead(ctx context.Context, ranges []client.Range) error {
	if r.rowLimit <= maxUnpagedRowCount || len(ranges) <= maxUnpagedRowCount && !slices.ContainsFunc(ranges, func(keys client.Range) bool { return !isRowKey(keys) }) {
		return nil
	}
	return preventRetry(ctx, waitForQuantum(ctx, r.bulkLimiter, false))
}

// preventRetry gives the refusal of a queue a code that clients do not retry. It returns any other err as it is.
func preventRetry(ctx context.Context, err error) error {
	if (errors.Is(err, admission.ErrDeadline) || rpc.IsShed(err)) && ctx.Err() == nil {
		return status.Error(codes.ResourceExhausted, convertError(err).Message())
	}
	return err
}
