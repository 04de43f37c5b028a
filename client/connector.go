package client

import (
	"context"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// Connector lends a client's connections to the commands `regiondb backup` and
// `regiondb restore`. Its methods take internal types, so applications have no use for it.
type Connector struct{ Client *Client }

// CallAdmin repeats request on any server until the coordinator leader has completed it.
func (c Connector) CallAdmin(ctx context.Context, request *pb.AdminRequest) (*pb.AdminResponse, error) {
	return c.Client.requestChange(ctx, request)
}

// CallServer runs call, and cancels it if the server at address is silent or loses its lease.
func (c Connector) CallServer(ctx context.Context, address string, call func(context.Context, *rpc.Client) error) error {
	connection := c.Client.router.pool.GetClient(address)
	return callWhileResponsive(ctx, func(ctx context.Context) error { return call(ctx, connection) },
		func(ctx context.Context) bool { return probeServer(ctx, connection, adminProbeTimeout) == nil })
}
