package lease

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/protocol/noderpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// lesseeCheckInterval lets a supervisor find its lessee late before the replicas accuse it.
	lesseeCheckInterval = 2 * tickInterval
	// A supervisor revokes the lease of a process that is stopped for stopTimeout.
	stopTimeout = 200 * time.Millisecond
	// A supervisor is replaced after maxStalledCheckCount checks without a tick.
	supervisorCheckInterval = 250 * time.Millisecond
	maxStalledCheckCount    = 12
	// The delay between supervisors that cannot start doubles up to maxRestartDelay.
	maxRestartDelay = 30 * time.Second
)

// SupervisorConfig configures Supervise.
type SupervisorConfig struct {
	Shared *SharedState
	// Died is closed when the serving process begins to exit. Some of its threads
	// may still run.
	Died <-chan struct{}
	// IsStopped reports whether a signal or a debugger has stopped the serving process.
	IsStopped    func() bool
	Coordinators []string
	Network      transport.Network
	Logger       *slog.Logger
}

type supervisor struct {
	SupervisorConfig
	pool  *rpc.Pool
	store *metastore.Store
}

// Supervise watches a serving process from another process, until it dies or ctx
// ends. It ends the lease of a dead or stopped process. For one that is only late, it
// requests short leases from the coordinators, which overrule the replicas' accusations.
func Supervise(ctx context.Context, config SupervisorConfig) {
	pool := rpc.NewPool(config.Network)
	remote := &metastore.Remote{Coordinators: noderpc.NewClient(pool, func() []string { return config.Coordinators })}
	s := supervisor{config, pool, metastore.NewStore(remote)}
	defer s.pool.Close()
	var calls sync.WaitGroup
	defer calls.Wait()
	connectContext, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, address := range s.Coordinators {
		calls.Go(func() { s.maintainConnection(connectContext, address) })
	}
	stall := stallCounter{tickCount: &s.Shared.lesseeTickCount}
	for clock.WaitForSignal(ctx, s.Died, lesseeCheckInterval) {
		select {
		case <-s.Died:
			s.surrenderLease(ctx, "the serving process has died")
			return
		default:
		}
		s.Shared.supervisorTickCount.Add(1)
		switch delay := time.Duration(stall.countStalledChecks()) * lesseeCheckInterval; {
		case delay == 0 || s.Shared.isRevoked(s.Shared.incarnation.Load()):
		case s.IsStopped():
			if delay >= stopTimeout {
				calls.Go(func() { s.revokeStoppedProcess(ctx) })
			}
		case delay < maxSilenceTimeout:
			calls.Go(func() {
				s.notifyCoordinators(ctx, &pb.Heartbeat{Incarnation: s.Shared.incarnation.Load(), LeaseNanoseconds: new(int64(minCoordinatorLease))})
			})
		}
	}
}

// maintainConnection lets a surrender leave in one packet. A dial and its handshakes would
// queue behind the packets of the thousands of connections that a crash closes.
func (s supervisor) maintainConnection(ctx context.Context, address string) {
	const redialDelay = 5 * time.Second
	for isRunning := true; isRunning; isRunning = clock.Sleep(ctx, redialDelay) {
		_, _ = s.pool.GetClient(address).Connect(ctx) // A surrender dials again.
	}
}

// revokeStoppedProcess surrenders once a linearizable read has shown a quorum of the coordinators. Without
// it no failover follows, and the process could not take a new incarnation when it continues.
// A heartbeat's reply shows none, because a grantor answers for membershipTimeout after the quorum's loss.
func (s supervisor) revokeStoppedProcess(ctx context.Context) {
	tickCount := s.Shared.lesseeTickCount.Load()
	readContext, cancel := context.WithTimeout(ctx, maxCoordinatorLease)
	defer cancel()
	_, err := s.store.GetCoordinators(readContext)
	hasQuorum := err == nil || errors.Is(err, metastore.ErrNotFound)
	if hasQuorum && s.Shared.lesseeTickCount.Load() == tickCount && !s.Shared.isRevoked(s.Shared.incarnation.Load()) {
		s.surrenderLease(ctx, "the serving process is stopped")
	}
}

func (s supervisor) surrenderLease(ctx context.Context, cause string) {
	incarnation := s.Shared.revokeLease()
	s.notifyCoordinators(ctx, &pb.Heartbeat{Incarnation: incarnation, Surrender: true})
	s.Logger.Warn("revoked the lease", "incarnation", incarnation, "cause", cause)
}

func (s supervisor) notifyCoordinators(ctx context.Context, heartbeat *pb.Heartbeat) {
	ctx, cancel := context.WithTimeout(ctx, maxCoordinatorLease)
	defer cancel()
	heartbeat.ProcessId = s.Shared.processID.Load()
	if err := callCoordinators(ctx, s.pool, s.Coordinators, heartbeat); err != nil {
		s.Logger.Debug("notify the coordinators", "error", err)
	}
}

// Supervision is a serving process's means to have a supervisor. The zero value
// means none.
type Supervision struct {
	Shared *SharedState
	// RunProcess runs Supervise in a process that outlives the caller's, and waits
	// for its exit. It kills that process when ctx ends.
	RunProcess func(ctx context.Context, coordinators []string) error
}

// MaintainSupervisor keeps one supervisor running until ctx ends.
func (s Supervision) MaintainSupervisor(ctx context.Context, directory *metastore.CoordinatorDirectory, logger *slog.Logger) {
	backoff := clock.Backoff{Min: supervisorCheckInterval, Max: maxRestartDelay}
	for s.RunProcess != nil {
		coordinators, firstTickCount := directory.GetAddresses(), s.Shared.supervisorTickCount.Load()
		group, processCtx := errgroup.WithContext(ctx)
		group.Go(func() error { return errors.Join(errors.New("it has exited"), s.RunProcess(processCtx, coordinators)) })
		group.Go(func() error { return s.watchSupervisor(processCtx, directory, coordinators) })
		cause := group.Wait()
		if s.Shared.supervisorTickCount.Load() != firstTickCount {
			backoff.Reset()
		}
		if !backoff.Sleep(ctx) {
			return
		}
		logger.Info("replacing the supervisor", "cause", cause)
	}
}

// watchSupervisor returns why the supervisor that was given coordinators must be replaced.
func (s Supervision) watchSupervisor(ctx context.Context, directory *metastore.CoordinatorDirectory, coordinators []string) error {
	stall := stallCounter{tickCount: &s.Shared.supervisorTickCount}
	for clock.WaitForTick(ctx, supervisorCheckInterval) {
		if checkCount := stall.countStalledChecks(); checkCount >= maxStalledCheckCount {
			return errors.New("it makes no progress")
		}
		if !slices.Equal(directory.GetAddresses(), coordinators) {
			return errors.New("the coordinators have changed")
		}
	}
	return ctx.Err()
}
