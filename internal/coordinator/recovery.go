package coordinator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/internal/cluster/lease"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/coordinator/planning"
	"github.com/kobalt-grid/regiondb/internal/replication/wal"
)

// recoveryTask is the kind of the task that runs recoverIncarnation.
const recoveryTask = "recover incarnation"

// recovery fences incarnations, and runs a reassignment for each one that has regions.
type recovery struct {
	logger   *slog.Logger
	tracker  *tracker
	store    *metastore.Store
	monitor  *lease.Monitor
	logs     wal.Environment
	counters *Counters
	tasks    *taskGroup
	events   *eventLog
	caller   *serverCaller
	sampler  *sampler
	loads    *loadModel

	// planMutex makes concurrent reassignments plan one at a time, so that each
	// counts the load that the others add.
	planMutex sync.Mutex
}

// recoveryProgress is what the status and the planners know of a reassignment.
type recoveryProgress struct {
	startTime      time.Time
	blocker        blocker
	isLogRecovered bool
	// addedLoads is that of the current plan.
	addedLoads map[uint64]planning.Load
}

// blocker says which absent servers a step waits for. The zero value means none.
type blocker struct {
	description string
	serverIDs   []uint64
	// lackingIDs holds those of serverIDs that have answered without the data.
	lackingIDs []uint64
}

// newBlocker appends the names of serverIDs to the formatted text.
func (t *tracker) newBlocker(serverIDs []uint64, format string, arguments ...any) blocker {
	return blocker{description: fmt.Sprintf(format, arguments...) + " " + t.describeServers(serverIDs), serverIDs: serverIDs}
}

// convertLogError returns the blocker of an operation on the log of incarnation that waits for
// absent servers. It logs any other error.
func (t *tracker) convertLogError(ctx context.Context, incarnation uint64, err error, format string, arguments ...any) blocker {
	if awaitError, ok := errors.AsType[*wal.AwaitError](err); ok {
		current := t.newBlocker(awaitError.ServerIDs, format, arguments...)
		if current.lackingIDs = awaitError.LackingIDs; len(current.lackingIDs) > 0 {
			current.description += fmt.Sprintf("; its records are not in the current data directories of %s: check --data-dir and the mounts",
				t.describeServers(current.lackingIDs))
		}
		return current
	}
	if err != nil && ctx.Err() == nil {
		t.logger.Warn("log recovery or repair failed and will be repeated", "incarnation", incarnation, "error", err)
	}
	return blocker{}
}

// recoverIncarnation fences incarnation for cause if it is live, and gives its regions to
// live servers:
//
//	fence ─┬─ wait for the coordinators' grants ─────────────────┬─ final log, activation ─ catalog ┬─ open
//	       ├─ plan ─ probe the successors ───────────────────────┤                                  │
//	       └─ seal, which ends the replicas' grants ─ copy tail ─┴─ announce ─ promote standbys ────┘
//
// A seal is irreversible, so it precedes the fence only after a surrender. Whatever that one
// transaction leaves, reassignRegions completes in separate steps.
func (r *recovery) recoverIncarnation(ctx context.Context, incarnation uint64, cause string) error {
	defer r.loads.recoveries.Delete(incarnation)
	liveServer, _ := r.tracker.getLiveServer(incarnation)
	maySealDuringFence := liveServer != nil && r.monitor.HasSurrendered(incarnation)
	serverID := queryCluster(r.tracker, func(c clusterView) uint64 { return c.Incarnations[incarnation].GetServerId() })
	reassignment := &reassignment{
		recovery: r, incarnation: incarnation, serverName: r.tracker.getServerName(serverID),
		progress: recoveryProgress{startTime: time.Now()}, probes: newOwnerProbes(r.tasks, r.caller),
	}
	group, ctx := errgroup.WithContext(ctx)
	// This goroutine is the upper branch. It closes all of these but logRecovered.
	fenced, confirmed, logRecovered, expired := make(chan struct{}), make(chan struct{}), make(chan struct{}), make(chan struct{})
	group.Go(func() error {
		if err := r.fenceIncarnation(ctx, incarnation, cause); err != nil {
			return err
		}
		close(fenced)
		if err := r.confirmExpiry(ctx, incarnation, confirmed, logRecovered); err != nil {
			return err
		}
		close(expired)
		return r.store.MarkExpired(ctx, incarnation)
	})
	reassignment.attemptTakeover(ctx, maySealDuringFence, fenced, confirmed)
	if waitForClose(ctx, fenced) {
		group.Go(func() error { return reassignment.reassignRegions(ctx, logRecovered, expired) })
	}
	return group.Wait()
}
