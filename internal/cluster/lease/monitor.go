package lease

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// pollDuration is the longest that a grantor holds a poll for suspects.
	pollDuration = 250 * time.Millisecond
	// A poll's timeout is also the age at which a silent grantor's report is dropped. It is
	// three times the duration of the last poll, so that a congested link still delivers reports.
	minPollTimeout = 3 * pollDuration
	maxPollTimeout = 6 * time.Second
	// confirmationRetryDelay follows a refused confirmation, for which a recovery waits.
	confirmationRetryDelay = 25 * time.Millisecond
)

// MonitorConfig configures a Monitor.
type MonitorConfig struct {
	// CoordinatorDirectory lists every slot, in order.
	CoordinatorDirectory *metastore.CoordinatorDirectory
	Network              transport.Network
	Logger               *slog.Logger
}

// Monitor asks the grantors for the decisions that need a majority of them.
type Monitor struct {
	config MonitorConfig
	pool   *rpc.Pool

	mutex           sync.Mutex
	reports         []*pb.SuspicionReport // by slot; nil while unreachable
	suspects        []uint64
	suspectsChanged syncutil.Broadcast
}

// NewMonitor returns a monitor, which works while Run runs.
func NewMonitor(config MonitorConfig) *Monitor {
	return &Monitor{
		config:  config,
		pool:    rpc.NewPool(config.Network),
		reports: make([]*pb.SuspicionReport, len(config.CoordinatorDirectory.GetCoordinators())),
	}
}

// Run collects the grantors' suspicions until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	defer m.pool.Close()
	var pollers sync.WaitGroup
	for slot := range m.reports {
		pollers.Go(func() { m.pollGrantor(ctx, slot) })
	}
	pollers.Wait()
}

func (m *Monitor) getClient(slot int) *rpc.Client {
	return m.pool.GetClient(m.config.CoordinatorDirectory.GetCoordinators()[slot].PeerAddress)
}

func (m *Monitor) pollGrantor(ctx context.Context, slot int) {
	var report *pb.SuspicionReport
	for timeout := minPollTimeout; ctx.Err() == nil; {
		client, startTime := m.getClient(slot), time.Now()
		pollCtx, cancel := context.WithTimeout(ctx, timeout)
		var err error
		report, err = pollSuspectsProcedure.Call(pollCtx, client, &pb.SuspicionReport{Version: report.GetVersion()})
		cancel()
		timeout = min(max(3*time.Since(startTime), minPollTimeout), maxPollTimeout)
		if err == nil {
			err = m.checkSlot(report.Slot, slot)
		}
		if err != nil {
			report = nil
		}
		m.setReport(slot, report)
		if err != nil {
			m.config.Logger.Debug("poll of a lease grantor failed", "slot", slot, "error", err)
			if rpc.GetFailure(err) == rpc.FailureTimeout {
				client.Disconnect()
			}
			clock.Sleep(ctx, retryDelay)
		}
	}
}

// checkSlot keeps one grantor from being counted for two slots.
func (m *Monitor) checkSlot(slot *pb.GrantorSlot, expectedIndex int) error {
	if int(slot.GetIndex()) != expectedIndex || int(slot.GetCount()) != len(m.reports) {
		return fmt.Errorf("grantor has slot %d of %d, expected %d of %d",
			slot.GetIndex(), slot.GetCount(), expectedIndex, len(m.reports))
	}
	return nil
}

func (m *Monitor) setReport(slot int, report *pb.SuspicionReport) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if report.GetVersion() == m.reports[slot].GetVersion() {
		return
	}
	m.reports[slot] = report
	var suspects []uint64
	voteCounts := map[uint64]int{}
	for _, report := range m.reports {
		// A surrender is a fact, so it needs no majority.
		suspects = append(suspects, report.GetSurrendered()...)
		for _, incarnation := range report.GetIncarnations() {
			voteCounts[incarnation]++
			if voteCounts[incarnation] == getMajority(report.Slot) {
				suspects = append(suspects, incarnation)
			}
		}
	}
	slices.Sort(suspects)
	m.suspects = slices.Compact(suspects)
	m.suspectsChanged.NotifyAll()
}

// GetSuspects returns the incarnations that have surrendered or that a majority of
// grantors suspects, fenced ones included, and a channel that is closed when a
// grantor's report changes.
func (m *Monitor) GetSuspects() (incarnations []uint64, changed <-chan struct{}) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clone(m.suspects), m.suspectsChanged.WatchNext()
}

// HasSurrendered reports whether incarnation has ended its lease for ever.
func (m *Monitor) HasSurrendered(incarnation uint64) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.ContainsFunc(m.reports, func(report *pb.SuspicionReport) bool { return slices.Contains(report.GetSurrendered(), incarnation) })
}

// IsReachable reports whether the grantor of slot answered its last poll.
func (m *Monitor) IsReachable(slot int) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.reports[slot] != nil
}

// ConfirmExpiry waits until a majority of grantors has confirmed that their grants to the
// fenced incarnation expired, it has surrendered, or ctx ends.
func (m *Monitor) ConfirmExpiry(ctx context.Context, incarnation uint64) error {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	confirmations := make(chan *pb.GrantorSlot, len(m.reports))
	for slot := range m.reports {
		calls.Go(func() {
			for {
				reply, err := confirmExpiryProcedure.Call(ctx, m.getClient(slot), &pb.IncarnationList{Incarnations: []uint64{incarnation}})
				if err == nil && m.checkSlot(reply, slot) == nil {
					confirmations <- reply
					return
				}
				if !clock.Sleep(ctx, confirmationRetryDelay) {
					return
				}
			}
		})
	}
	for count := 0; ; {
		changed := m.suspectsChanged.WatchNext()
		if m.HasSurrendered(incarnation) {
			return nil
		}
		select {
		case <-changed:
		case slot := <-confirmations:
			count++
			if count == getMajority(slot) {
				return nil
			}
		case <-ctx.Done():
			return fmt.Errorf("%d of %d coordinators confirmed the expiry of incarnation %d: %w", count, len(m.reports), incarnation, ctx.Err())
		}
	}
}
