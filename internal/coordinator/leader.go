package coordinator

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// reconcileInterval is the longest time between reconcile passes. A change
	// of membership or suspicion starts one at once.
	reconcileInterval = time.Second
	maxEventCount     = 200
)

// leader is one term of leadership. Its memory holds only caches and progress;
// the next leader starts without it.
type leader struct {
	*Coordinator
	// ctx ends with the term.
	ctx        context.Context
	goroutines sync.WaitGroup
	reports    reportCache
	// planMutex makes concurrent recoveries plan one at a time, so that each
	// counts the load that the others add.
	planMutex sync.Mutex

	// mutex guards the fields below. Never call tracker.viewCluster while holding it.
	mutex sync.Mutex
	tasks map[taskID]bool
	// recoveries and deadLogs are keyed by incarnation.
	recoveries map[uint64]recoveryProgress
	deadLogs   map[uint64]logHealth
	// transitions and exemptions are keyed by region id. The balancer skips a
	// region until its exemption ends.
	transitions map[uint64]transition
	exemptions  map[uint64]time.Time
	// creationTimes holds, by table id, when a creation last made progress.
	creationTimes map[uint64]time.Time
	// impairmentTimes holds, by server id, when it last reported an impairment.
	impairmentTimes     map[uint64]time.Time
	lastImpairmentFence time.Time
	events              []*pb.Event
}

// taskID names a background task. At most one task runs per id.
type taskID struct {
	kind string
	id   uint64
}

func newLeader(ctx context.Context, c *Coordinator) *leader {
	return &leader{
		Coordinator: c, ctx: ctx,
		tasks: map[taskID]bool{}, recoveries: map[uint64]recoveryProgress{}, deadLogs: map[uint64]logHealth{},
		transitions: map[uint64]transition{}, exemptions: map[uint64]time.Time{},
		creationTimes: map[uint64]time.Time{}, impairmentTimes: map[uint64]time.Time{},
	}
}

// runTerm reconciles until the term ends, and then waits for its tasks.
func (l *leader) runTerm() {
	l.recordEvent("lead", "", "%s is the leader", l.config.Name)
	l.goroutines.Go(l.runBalancer)
	l.goroutines.Go(l.expireRequests)
	for l.ctx.Err() == nil {
		membershipChanged := l.tracker.membershipChanged.WatchNext()
		suspects, suspectsChanged := l.monitor.GetSuspects()
		l.tracker.viewCluster(func(c clusterView) { l.startDueTasks(c, suspects) })
		select {
		case <-membershipChanged:
		case <-suspectsChanged:
		case <-time.After(reconcileInterval):
		case <-l.ctx.Done():
		}
	}
	l.goroutines.Wait()
}

// startDueTasks starts the tasks that the stored state calls for.
func (l *leader) startDueTasks(c clusterView, suspects []uint64) {
	for id, incarnation := range c.Incarnations {
		switch isLive := incarnation.State == pb.Incarnation_STATE_LIVE; {
		case isLive && !slices.Contains(suspects, id):
			l.startTask("monitor incarnation", id, l.monitorIncarnation)
		case incarnation.State != pb.Incarnation_STATE_EXPIRED || len(c.regionsByOwner[id]) > 0:
			l.startTask("recover incarnation", id, l.recoverIncarnation)
		default:
			l.startTask("maintain log", id, l.maintainDeadLog)
		}
	}
	for id, server := range c.Servers {
		if server.Live && server.State != pb.Server_STATE_ACTIVE && len(c.regionsByOwner[server.Incarnation]) > 0 {
			l.startTask("drain server", id, l.drainServer)
		}
		if server.State == pb.Server_STATE_REMOVING {
			l.startTask("remove server", id, l.removeServer)
		}
		if server.DataLossAccepted && len(c.regionsByHolder[id]) > 0 {
			l.startTask("abandon files", id, l.abandonFiles)
		}
	}
	for id, table := range c.Tables {
		switch table.State {
		case pb.Table_STATE_CREATING:
			l.startTask("expire table creation", id, l.expireCreation)
		case pb.Table_STATE_DROPPING:
			l.startTask("delete table", id, l.deleteTable)
		}
	}
}

// startTask calls run in a goroutine, unless that task is running. A task that
// ends is started again by the next reconcile pass that calls for it.
func (l *leader) startTask(kind string, id uint64, run func(ctx context.Context, id uint64) error) {
	task := taskID{kind, id}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.tasks[task] {
		return
	}
	l.tasks[task] = true
	l.goroutines.Go(func() {
		if err := run(l.ctx, id); err != nil && l.ctx.Err() == nil {
			l.config.Logger.Warn("task failed and will be repeated", "task", kind, "id", id, "error", err)
		}
		l.runLocked(func() { delete(l.tasks, task) })
	})
}

// runLocked calls change under the leader's mutex.
func (l *leader) runLocked(change func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	change()
}

// recordEvent logs a decision and keeps it for the status.
func (l *leader) recordEvent(kind, serverName, format string, arguments ...any) {
	event := &pb.Event{
		UnixMicroseconds: l.config.Clock.GetMicroseconds(), Kind: kind, Server: serverName, Message: fmt.Sprintf(format, arguments...),
	}
	l.config.Logger.Info(event.Message, "event", kind, "server", serverName)
	l.runLocked(func() { l.events = append(l.events[max(0, len(l.events)+1-maxEventCount):], event) })
}

// getServerName returns the name of serverID, also for a removed server.
func (l *leader) getServerName(serverID uint64) string {
	if server := l.tracker.directory.GetServer(serverID); server != nil {
		return server.Name
	}
	return fmt.Sprintf("removed server %d", serverID)
}

// getLiveServer returns the server of a live incarnation and a context that
// ends at its fence.
func (l *leader) getLiveServer(incarnation uint64) (server *pb.Server, unfenced context.Context, err error) {
	l.tracker.viewCluster(func(c clusterView) {
		if current := c.lifetimes[incarnation]; current != nil {
			server, unfenced = c.Servers[c.Incarnations[incarnation].ServerId], current.ctx
		}
	})
	if server == nil {
		return nil, nil, rpc.Errorf(rpc.CodeUnavailable, "incarnation %d is fenced and awaits recovery", incarnation)
	}
	return server, unfenced, nil
}

// callServer calls the server of incarnation. The fence cancels the call, since
// a paused server never replies.
func callServer[Request, Response any](ctx context.Context, l *leader, incarnation uint64,
	call func(context.Context, *rpc.Client, Request) (Response, error), request Request,
) (response Response, err error) {
	server, unfenced, err := l.getLiveServer(incarnation)
	if err != nil {
		return response, err
	}
	ctx, cancel := syncutil.MergeContexts(ctx, unfenced)
	defer cancel()
	if response, err = call(ctx, l.pool.GetClient(server.PeerAddress), request); err != nil {
		return response, rpc.Errorf(rpc.GetCode(err), "%s: %v", server.Name, err)
	}
	return response, nil
}
