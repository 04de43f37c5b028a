package coordinator

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// term is one term of leadership, and what the leader's components share. Its
// memory holds only caches and progress; the next leader starts without it.
type term struct {
	*services
	// ctx ends with the term.
	ctx        context.Context
	goroutines sync.WaitGroup
	isRunning  syncutil.Map[taskID, bool]
	eventLog   eventLog
	// samples holds the latest sample of each incarnation that has a record. That of a
	// fenced one supplies the request rates for its recovery.
	samples syncutil.Map[uint64, *serverSample]
	// recoveries, by dead incarnation, and transitions, by region id, are the work in progress.
	// The planners count the load that it will add, and the status shows it.
	recoveries  syncutil.Map[uint64, recoveryProgress]
	transitions syncutil.Map[uint64, transition]
	// wasImpaired holds, by server id, those that must not receive regions yet.
	wasImpaired syncutil.ExpiringMap[uint64, bool]
}

// taskID names a background task. At most one task runs per id.
type taskID struct {
	kind string
	id   uint64
}

// startTask calls run in a goroutine, unless that task is running. A task that
// ends is started again by the next reconcile pass that calls for it.
func (t *term) startTask(kind string, id uint64, run func(ctx context.Context, id uint64) error) {
	task := taskID{kind, id}
	if _, wasRunning := t.isRunning.SetIfAbsent(task, true); wasRunning {
		return
	}
	t.goroutines.Go(func() {
		defer t.isRunning.Delete(task)
		if err := run(t.ctx, id); err != nil && t.ctx.Err() == nil {
			t.config.Logger.Warn("task failed and will be repeated", "task", kind, "id", id, "error", err)
		}
	})
}

// startLiveTask is startTask for work on a live incarnation, which ends at its fence.
func (t *term) startLiveTask(c clusterView, kind string, incarnation uint64, run func(context.Context, *pb.Server) error) {
	server, unfenced := c.getLiveServer(incarnation)
	t.startTask(kind, incarnation, func(ctx context.Context, _ uint64) error {
		ctx, cancel := syncutil.LinkContexts(ctx, unfenced)
		defer cancel()
		if err := run(ctx, server); unfenced.Err() == nil {
			return err
		}
		return nil
	})
}

// getServerName returns the name of serverID, also for a removed server.
func (t *term) getServerName(serverID uint64) string {
	if server := t.tracker.directory.GetServer(serverID); server != nil {
		return server.Name
	}
	return fmt.Sprintf("removed server %d", serverID)
}

// describeServers names servers and their machines for an operator.
func (t *term) describeServers(serverIDs []uint64) string {
	descriptions := make([]string, len(serverIDs))
	for index, serverID := range serverIDs {
		descriptions[index] = t.getServerName(serverID)
		if server := t.tracker.directory.GetServer(serverID); server != nil {
			descriptions[index] += fmt.Sprintf(" (machine %s)", server.MachineId)
		}
	}
	slices.Sort(descriptions)
	return strings.Join(descriptions, ", ")
}

// getLiveServer returns the server of incarnation and a context that ends at its fence, or
// nil for both if it is not live.
func (c clusterView) getLiveServer(incarnation uint64) (server *pb.Server, unfenced context.Context) {
	if current := c.liveIncarnations[incarnation]; current != nil {
		return c.Servers[c.Incarnations[incarnation].ServerId], current.ctx
	}
	return nil, nil
}

func (t *term) getLiveServer(incarnation uint64) (server *pb.Server, unfenced context.Context) {
	t.tracker.viewCluster(func(c clusterView) { server, unfenced = c.getLiveServer(incarnation) })
	return server, unfenced
}

// callServer calls the server of incarnation. The fence cancels the call, since
// a paused server never replies.
func callServer[Request, Response any](ctx context.Context, t *term, incarnation uint64,
	call func(context.Context, *rpc.Client, Request) (Response, error), request Request,
) (response Response, err error) {
	server, unfenced := t.getLiveServer(incarnation)
	if server == nil {
		return response, rpc.Errorf(rpc.CodeUnavailable, "incarnation %d is fenced and awaits recovery", incarnation)
	}
	ctx, cancel := syncutil.LinkContexts(ctx, unfenced)
	defer cancel()
	response, err = call(ctx, t.pool.GetClient(server.PeerAddress), request)
	if err != nil {
		return response, rpc.Errorf(rpc.GetCode(err), "%s: %v", server.Name, err)
	}
	return response, nil
}
