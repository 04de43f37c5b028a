package client

import (
	"context"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/catalog"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// firstProbeTimeout is the silence after which a poll leaves a server. It
	// grows with each attempt, so that a slow cluster is not polled in a loop.
	firstProbeTimeout = 400 * time.Millisecond
	probeTimeoutStep  = 200 * time.Millisecond
	// refusalDelay paces the attempts while no server holds a lease.
	refusalDelay = 100 * time.Millisecond
	// pollTimeout ends a poll that no server answers. Requests that still wait
	// start another one.
	pollTimeout = 2 * catalog.PollDuration
)

// startPoll records that suspect, which may be nil, is failing or silent, and
// makes sure that a poll is in progress. The end of a poll always replaces the
// cache.
func (r *router) startPoll(suspect *rpc.Client) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.failureTimes[suspect] = time.Now()
	if r.isPolling {
		return
	}
	cache := r.cache.Load()
	request := &pb.PollRoutesRequest{ClusterId: cache.clusterID, SinceVersions: map[uint64]int64{}}
	for _, table := range cache.tables {
		if table.id != clientrpc.SystemTableID {
			request.SinceVersions[table.id] = table.version
		}
	}
	if r.isPolling = len(request.SinceVersions) > 0 && r.ctx.Err() == nil; r.isPolling {
		r.pollGroup.Go(func() { r.runPoll(request) })
	}
}

func (r *router) runPoll(request *pb.PollRoutesRequest) {
	ctx, cancel := context.WithTimeout(r.ctx, pollTimeout)
	defer cancel()
	probeTimeout := firstProbeTimeout
	err := r.callAnyServer(ctx, 0, func(ctx context.Context, connection *rpc.Client) error {
		err := r.pollServer(ctx, connection, probeTimeout, request)
		probeTimeout += probeTimeoutStep
		return r.absorbClusterIDError(request.ClusterId, err)
	})
	if err != nil {
		<-ctx.Done() // A permanent refusal must not make the waiters poll in a loop.
	}
	_ = r.updateCache(func(*locationCache) error {
		r.isPolling = false
		return nil
	})
}

// pollServer probes the server before and during the poll. The fault that
// stalled a request may have hit this server too, and a poll that waits for a
// failover looks the same as one on a silent or stale server.
func (r *router) pollServer(ctx context.Context, connection *rpc.Client, probeTimeout time.Duration, request *pb.PollRoutesRequest) error {
	if err := probeServer(ctx, connection, probeTimeout); err != nil {
		if rpc.GetFailure(err) == rpc.FailureNone {
			clock.Sleep(ctx, refusalDelay)
		}
		return err
	}
	r.requestCount.Add(1)
	return callWhileResponsive(ctx, func(ctx context.Context) error {
		update, err := clientrpc.PollRoutes.Call(ctx, connection, request)
		if err != nil {
			return err
		}
		return r.updateCache(func(next *locationCache) error { return next.applyPoll(request, update, r.pool) })
	}, func(ctx context.Context) bool {
		return probeServer(ctx, connection, probeTimeout) == nil
	})
}

// applyPoll applies the answer to request.
func (c *locationCache) applyPoll(request *pb.PollRoutesRequest, update *pb.RouteUpdate, pool *rpc.Pool) error {
	if c.clusterID != request.ClusterId {
		return nil
	}
	c.updateServers(update, true, pool)
	for name, table := range c.tables {
		if since, found := request.SinceVersions[table.id]; found {
			if err := c.updateTable(name, update, since <= table.version); err != nil {
				return err
			}
		}
	}
	return nil
}
