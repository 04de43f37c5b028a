package client

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/pb"
	"github.com/kobalt-grid/regiondb/internal/rpc"
	"github.com/kobalt-grid/regiondb/internal/wire"
)

// probeInterval paces the echoes that tell a long operation from a silent
// server, and probeTimeout bounds each of them.
const (
	probeInterval = 500 * time.Millisecond
	probeTimeout  = 2 * time.Second
)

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

// applyChange has any server forward request to the coordinator leader, and
// waits for its completion. Retries carry the same request id.
func (c *Client) applyChange(ctx context.Context, request *pb.AdminRequest) error {
	ctx, cancel := c.applyTimeout(ctx)
	defer cancel()
	request.RequestId = rand.Uint64() | 1
	var write writeState
	err := c.router.callAnyServer(ctx, 0, func(ctx context.Context, connection *rpc.Client) error {
		ctx, cancel := context.WithCancel(ctx)
		var probe sync.WaitGroup
		defer probe.Wait()
		defer cancel()
		probe.Go(func() {
			waitForSilence(ctx, connection)
			cancel()
		})
		_, err := wire.Admin.Call(ctx, connection, request)
		// A server that answers Unavailable may have forwarded the request before.
		isRefused := convertPermanentError(err) != nil || (rpc.GetFailure(err) != rpc.FailureNone && rpc.GetCode(err) == rpc.CodeUnavailable)
		write.mayHaveApplied = write.mayHaveApplied || !isRefused
		return err
	})
	return write.markOutcome(err)
}

// waitForSilence returns when the server leaves an echo unanswered or ctx ends.
func waitForSilence(ctx context.Context, connection *rpc.Client) {
	for {
		select {
		case <-time.After(probeInterval):
		case <-ctx.Done():
			return
		}
		err := runAttempt(ctx, probeTimeout, connection, func(ctx context.Context, connection *rpc.Client) error {
			_, err := connection.Call(ctx, wire.MethodEcho, wire.AppendEchoRequest(nil, 0))
			return err
		})
		if rpc.GetFailure(err) != rpc.FailureNone {
			return
		}
	}
}
