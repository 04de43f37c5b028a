package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// adminProbeTimeout is the silence after which a change is sent to another server.
const adminProbeTimeout = 2 * time.Second

// callLookup runs a procedure that changes nothing on any server.
func callLookup[Request, Response proto.Message](ctx context.Context, c *Client, procedure rpc.Procedure[Request, Response], request Request) (response Response, err error) {
	ctx, cancel := c.applyTimeout(ctx)
	defer cancel()
	err = c.router.callAnyServer(ctx, 2*lookupAttemptTimeout, func(ctx context.Context, connection *rpc.Client) (err error) {
		response, err = procedure.Call(ctx, connection, request)
		return err
	})
	return response, err
}

// applyChange is requestChange without a response. action precedes the cause in an error.
func (c *Client) applyChange(ctx context.Context, action string, request *pb.AdminRequest) error {
	if _, err := c.requestChange(ctx, request); err != nil {
		return fmt.Errorf("%s: %w", action, err)
	}
	return nil
}

// requestChange has any server forward request to the coordinator leader, and
// waits for its completion. Retries carry the same request id and start revision.
func (c *Client) requestChange(ctx context.Context, request *pb.AdminRequest) (response *pb.AdminResponse, err error) {
	ctx, cancel := c.applyTimeout(ctx)
	defer cancel()
	if err := c.checkClusterVersion(ctx, request); err != nil {
		return nil, err
	}
	request.RequestId, request.StartRevision = rand.Uint64()|1, new(int64)
	var write writeState
	var shortageErr error
	err = c.router.callAnyServer(ctx, 0, func(ctx context.Context, connection *rpc.Client) error {
		// The reply to a probe follows the identification. A change that was sent before it would
		// have an unknown outcome at the deadline, even at a server of another cluster.
		if c.router.network.GetClusterID() != 0 && connection.GetNode() == nil {
			if err := probeServer(ctx, connection, adminProbeTimeout); rpc.GetFailure(err) != rpc.FailureNone {
				return err
			}
		}
		err := callWhileResponsive(ctx, func(ctx context.Context) (err error) {
			if response, err = clientrpc.Admin.Call(ctx, connection, request); err == nil && response.StartRevision != 0 {
				request.StartRevision = &response.StartRevision
				response, err = clientrpc.Admin.Call(ctx, connection, request)
			}
			return err
		}, func(ctx context.Context) bool {
			return rpc.GetFailure(probeServer(ctx, connection, adminProbeTimeout)) == rpc.FailureNone
		})
		if clientrpc.IsLogFullError(err) { // The request is repeated, because it may be what frees the space.
			shortageErr = rpc.Errorf(rpc.CodeOutcomeUnknown, "%s", err.Error())
			err = shortageErr
		}
		// A server that answers Unavailable may have forwarded the request before.
		isRefused := convertPermanentError(err) != nil || (rpc.GetFailure(err) != rpc.FailureNone && rpc.GetCode(err) == rpc.CodeUnavailable)
		write.mayHaveApplied = write.mayHaveApplied || !isRefused
		return err
	})
	if err != nil && shortageErr != nil && !errors.Is(err, shortageErr) {
		err = fmt.Errorf("%w; earlier attempt: %s", err, shortageErr.Error())
	}
	return response, write.markOutcome(err)
}
