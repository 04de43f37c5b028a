package coordinator

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/clustertime"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// reconcileInterval is the longest time between reconcile passes. A change of
// membership starts one at once.
const reconcileInterval = time.Second

// leader compares the stored state with the expected one, and gives each
// difference to the component that removes it. It lasts for one term. Its components
// keep only caches and progress in memory, and the next leader starts without them.
type leader struct {
	name       string
	tracker    *tracker
	timeKeeper *clustertime.Keeper
	tasks      *taskGroup
	events     *eventLog
	recovery   *recovery
	deadLogs   *deadLogKeeper
	balancer   *balancer
	health     *healthMonitor
	speeds     *speedMonitor
	status     *statusReporter
	admin      *admin
}

// newLeader builds the components of a term that ends with ctx. Each uses only earlier ones.
func newLeader(ctx context.Context, c *Coordinator) *leader {
	logger := c.config.Logger
	tasks := &taskGroup{ctx: ctx, logger: logger}
	events := &eventLog{termCtx: ctx, logger: logger, tracker: c.tracker, kv: c.config.Metastore, timeKeeper: c.timeKeeper}
	caller := &serverCaller{tracker: c.tracker, pool: c.pool, listCoordinators: c.config.CoordinatorDirectory.GetAddresses}
	sampler := &sampler{tracker: c.tracker, caller: caller}
	transitions := &transitionRunner{tracker: c.tracker, counters: &c.counters, events: events, caller: caller}
	loads := &loadModel{tracker: c.tracker, monitor: c.monitor, sampler: sampler, transitions: transitions}
	recovery := &recovery{
		logger: logger, tracker: c.tracker, store: c.store, monitor: c.monitor, logs: c.logs, counters: &c.counters, tasks: tasks,
		events: events, caller: caller, sampler: sampler, loads: loads,
	}
	deadLogs := &deadLogKeeper{tracker: c.tracker, store: c.store, logs: c.logs, sampler: sampler}
	balancer := &balancer{
		termCtx: ctx, splitBytes: c.config.SplitBytes, logger: logger, tracker: c.tracker, store: c.store, logs: c.logs, events: events,
		sampler: sampler, transitions: transitions, loads: loads, timeKeeper: c.timeKeeper,
	}
	health := &healthMonitor{
		tracker: c.tracker, store: c.store, monitor: c.monitor, tasks: tasks, events: events, sampler: sampler, loads: loads,
		recovery: recovery, balancer: balancer, openFailures: &openFailureDetector{tracker: c.tracker, caller: caller, logs: c.logs},
	}
	speeds := &speedMonitor{tracker: c.tracker, logPool: c.logs.Pool, events: events, caller: caller, health: health}
	status := &statusReporter{
		termCtx: ctx, config: c.config, tracker: c.tracker, network: c.network, monitor: c.monitor, pool: c.pool, logs: c.logs,
		timeKeeper: c.timeKeeper, events: events, caller: caller, sampler: sampler, transitions: transitions, loads: loads, deadLogs: deadLogs, speeds: speeds,
	}
	admin := &admin{
		termCtx: ctx, coordinators: c.config.Coordinators, logger: logger, tracker: c.tracker, store: c.store, kv: c.config.Metastore,
		pool: c.pool, logs: c.logs, timeKeeper: c.timeKeeper, events: events, caller: caller, sampler: sampler, transitions: transitions,
		loads: loads, recovery: recovery, balancer: balancer, status: status, serverStateLock: semaphore.NewWeighted(1),
		attributeTrimRequests: make(chan struct{}, 1),
	}
	return &leader{
		name: c.config.Name, tracker: c.tracker, timeKeeper: c.timeKeeper, tasks: tasks, events: events,
		recovery: recovery, deadLogs: deadLogs, balancer: balancer, health: health, speeds: speeds, status: status, admin: admin,
	}
}

// runTerm reconciles until the term ends, and then waits for its tasks.
func (l *leader) runTerm() {
	l.events.recordEvent("lead", "", "%s is the leader", l.name)
	for _, runLoop := range []func(){l.health.runDecisions, l.balancer.runPasses, l.admin.trimRecords, l.admin.runAttributeTrims, l.status.recordTraffic, l.events.persistEvents} {
		l.tasks.goroutines.Go(runLoop)
	}
	for l.tasks.ctx.Err() == nil {
		membershipChanged := l.tracker.membershipChanged.WatchNext()
		now := l.timeKeeper.ReadClock()
		l.tracker.viewCluster(func(c clusterView) {
			l.startIncarnationTasks(c)
			if !c.HasAllParts {
				return
			}
			l.startDueTasks(c)
			l.startRestoreBaseTasks(c, now)
			l.startSnapshotTasks(c, now.ClusterMicroseconds, now.IsExpiryFrozen)
		})
		clock.WaitForSignal(l.tasks.ctx, membershipChanged, reconcileInterval)
	}
	l.tasks.goroutines.Wait()
}

// startIncarnationTasks starts the tasks of failovers, none of which reads a snapshot part.
func (l *leader) startIncarnationTasks(c clusterView) {
	for id, incarnation := range c.Incarnations {
		switch {
		case incarnation.State == pb.Incarnation_STATE_LIVE:
			l.tasks.startLiveTask(c, "poll reports", id, l.health.pollReports)
			l.tasks.startLiveTask(c, "publish reachability", id, l.health.publishReachability)
			l.tasks.startLiveTask(c, "monitor speed", id, l.speeds.monitorSpeed)
		case incarnation.State != pb.Incarnation_STATE_EXPIRED || len(c.regionsByOwner[id]) > 0:
			l.tasks.startTask(recoveryTask, id, func(ctx context.Context, id uint64) error { return l.recovery.recoverIncarnation(ctx, id, "") })
			// The regions that have new owners need the log's tail and copies, however long the others wait.
			if progress := l.recovery.loads.recoveries.Get(id); c.isExpired(id) && progress.isLogRecovered && progress.blocker.description != "" {
				l.tasks.startTask("maintain log", id, l.deadLogs.maintainLog)
			}
		default:
			l.tasks.startTask("maintain log", id, l.deadLogs.maintainLog)
		}
	}
}

// startDueTasks starts the other tasks that the stored state calls for.
func (l *leader) startDueTasks(c clusterView) {
	for id, activation := range c.Activations {
		if !c.IsActivationNeeded(id) {
			l.tasks.startTask("delete activation", id, func(ctx context.Context, id uint64) error {
				return l.recovery.store.DeleteActivation(ctx, id, activation.Revision)
			})
		}
	}
	for id, server := range c.Servers {
		if server.Live && server.State != pb.Server_STATE_ACTIVE && len(c.regionsByOwner[server.Incarnation]) > 0 {
			l.tasks.startTask("drain server", id, l.balancer.drainServer)
		}
		if server.Live && len(c.displacedRegions[id]) > 0 {
			l.tasks.startTask("return regions", id, l.balancer.returnRegions)
		}
		if server.State == pb.Server_STATE_REMOVING {
			l.tasks.startTask("remove server", id, l.balancer.removeServer)
		}
		if server.Live && server.IsProvisional() {
			l.tasks.startTask("accept disks", 0, l.admin.acceptDisks)
		}
		if server.DataLossAccepted && len(c.regionsByHolder[id]) > 0 {
			l.tasks.startTask("abandon files", id, l.admin.abandonFiles)
		}
	}
	for id, table := range c.Tables {
		switch table.State {
		case pb.Table_STATE_READY:
			if table.IsTemporary {
				l.tasks.startTask("expire temporary table", id, l.admin.expireTemporaryTable)
			}
		case pb.Table_STATE_CREATING:
			l.tasks.startTask("expire table creation", id, l.admin.expireCreation)
		case pb.Table_STATE_RETAINING:
			l.tasks.startTask("retain table", id, l.admin.retainTable)
		case pb.Table_STATE_DROPPING:
			l.tasks.startTask("delete table", id, l.admin.deleteTable)
		}
	}
}

func (l *leader) startSnapshotTasks(c clusterView, clusterTime int64, isExpiryFrozen bool) {
	for id, snapshot := range c.Snapshots {
		switch expiryTime := getExpiryTime(snapshot, clusterTime); {
		case snapshot.State == pb.Snapshot_STATE_CREATING:
			l.tasks.startTask("complete snapshots", snapshot.Table.Id, l.admin.completeSnapshots)
		case snapshot.State == pb.Snapshot_STATE_DELETING:
			l.tasks.startTask("delete snapshot", id, l.admin.deleteSnapshot)
		case expiryTime != 0 && expiryTime < clusterTime && !isExpiryFrozen && c.Tables[id].Table == nil:
			l.tasks.startTask("delete snapshot", id, func(ctx context.Context, id uint64) error { return l.admin.expireSnapshot(ctx, id, expiryTime) })
		case snapshot.IsTemporary:
			l.tasks.startTask("expire temporary snapshot", id, l.admin.expireTemporarySnapshot)
		}
	}
}
