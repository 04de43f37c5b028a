package coordinator

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// reconcileInterval is the longest time between reconcile passes. A change of
// membership starts one at once.
const reconcileInterval = time.Second

// leader compares the stored state with the expected one, and gives each
// difference to the component that removes it.
type leader struct {
	*term
	recovery *recovery
	deadLogs *deadLogKeeper
	balancer *balancer
	health   *healthMonitor
	speeds   *speedMonitor
	status   *statusReporter
	admin    *admin
}

func newLeader(ctx context.Context, s *services) *leader {
	t := &term{services: s, ctx: ctx}
	l := &leader{term: t, recovery: &recovery{term: t}, deadLogs: &deadLogKeeper{term: t}, balancer: &balancer{term: t}}
	l.health = &healthMonitor{term: t, recovery: l.recovery, balancer: l.balancer}
	l.speeds = &speedMonitor{term: t, health: l.health, comparisonSlots: semaphore.NewWeighted(maxComparisonCount)}
	l.status = &statusReporter{term: t, deadLogs: l.deadLogs}
	l.admin = &admin{term: t, status: l.status, balancer: l.balancer, serverStateLock: semaphore.NewWeighted(1)}
	return l
}

// runTerm reconciles until the term ends, and then waits for its tasks.
func (l *leader) runTerm() {
	l.recordEvent("lead", "", "%s is the leader", l.config.Name)
	for _, runLoop := range []func(){l.health.runDecisions, l.balancer.runPasses, l.admin.trimRecords, l.status.recordTraffic, l.persistEvents} {
		l.goroutines.Go(runLoop)
	}
	for l.ctx.Err() == nil {
		membershipChanged := l.tracker.membershipChanged.WatchNext()
		now := l.timeKeeper.ReadClock()
		l.tracker.viewCluster(func(c clusterView) {
			l.startDueTasks(c)
			l.startSnapshotTasks(c, now.ClusterMicroseconds, now.IsExpiryHeld)
		})
		clock.WaitForSignal(l.ctx, membershipChanged, reconcileInterval)
	}
	l.goroutines.Wait()
}

// startDueTasks starts the tasks that the stored state calls for.
func (l *leader) startDueTasks(c clusterView) {
	for id, incarnation := range c.Incarnations {
		switch {
		case incarnation.State == pb.Incarnation_STATE_LIVE:
			l.startLiveTask(c, "poll reports", id, l.health.pollReports)
			l.startLiveTask(c, "monitor speed", id, l.speeds.monitorSpeed)
		case incarnation.State != pb.Incarnation_STATE_EXPIRED || len(c.regionsByOwner[id]) > 0:
			l.startTask(recoveryTask, id, func(ctx context.Context, id uint64) error { return l.recovery.recoverIncarnation(ctx, id, "") })
		default:
			l.startTask("maintain log", id, l.deadLogs.maintainLog)
		}
	}
	for id, server := range c.Servers {
		if server.Live && server.State != pb.Server_STATE_ACTIVE && len(c.regionsByOwner[server.Incarnation]) > 0 {
			l.startTask("drain server", id, l.balancer.drainServer)
		}
		if server.Live && len(c.displacedRegions[id]) > 0 {
			l.startTask("return regions", id, l.balancer.returnRegions)
		}
		if server.State == pb.Server_STATE_REMOVING {
			l.startTask("remove server", id, l.balancer.removeServer)
		}
		if server.DataLossAccepted && len(c.regionsByHolder[id]) > 0 {
			l.startTask("abandon files", id, l.admin.abandonFiles)
		}
	}
	for id, table := range c.Tables {
		switch table.State {
		case pb.Table_STATE_READY:
			if table.IsTemporary {
				l.startTask("expire temporary table", id, l.admin.expireTemporaryTable)
			}
		case pb.Table_STATE_CREATING:
			l.startTask("expire table creation", id, l.admin.expireCreation)
		case pb.Table_STATE_RETAINING:
			l.startTask("retain table", id, l.admin.retainTable)
		case pb.Table_STATE_DROPPING:
			l.startTask("delete table", id, l.admin.deleteTable)
		}
	}
}

func (l *leader) startSnapshotTasks(c clusterView, clusterTime int64, isExpiryHeld bool) {
	l.startRestoreBaseTasks(c, clusterTime, isExpiryHeld)
	for id, snapshot := range c.Snapshots {
		switch expiryTime := getExpiryTime(snapshot); {
		case snapshot.State == pb.Snapshot_STATE_CREATING:
			l.startTask("complete snapshots", snapshot.Table.Id, l.admin.completeSnapshots)
		case snapshot.State == pb.Snapshot_STATE_DELETING:
			l.startTask("delete snapshot", id, l.admin.deleteSnapshot)
		case expiryTime != 0 && expiryTime < clusterTime && !isExpiryHeld && c.Tables[id].Table == nil:
			l.startTask("delete snapshot", id, func(ctx context.Context, id uint64) error { return l.admin.expireSnapshot(ctx, id, expiryTime) })
		case snapshot.IsTemporary:
			l.startTask("expire temporary snapshot", id, l.admin.expireTemporarySnapshot)
		}
	}
}
