package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/vfs"
	"github.com/kobalt-grid/regiondb/internal/testing/copycheck"
	"github.com/kobalt-grid/regiondb/internal/testing/fault"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

const (
	// lossDetectionTimeout is how long a lost copy may go unnoticed.
	lossDetectionTimeout = 40 * time.Second
	repairTimeout        = 5 * time.Minute
)

func (s *simulation) reportUnavailability(err error) {
	if err != nil {
		s.t.Errorf("availability: %v\n%s", err, s.describeStatus())
	}
}

// restartFailedServers repeats each start that a disk fault has failed.
func (s *simulation) restartFailedServers() {
	for _, name := range s.serverNames {
		if err := s.AwaitServer(name); errors.Is(err, syscall.EIO) || errors.Is(err, syscall.ENOSPC) {
			assert.NoError(s.t, errors.Join(s.KillNode(name), s.SpawnNode(s.t.Context(), name)))
		}
	}
}

// checkServers requires every server to join, and to become healthy.
func (s *simulation) checkServers() {
	for _, name := range s.serverNames {
		err := s.AwaitServer(name)
		if err == nil {
			err = s.retryUntil(fault.MaxUnavailable, 100*time.Millisecond, s.Servers[name].CheckHealth)
		}
		if err != nil {
			s.t.Errorf("health: server %s is unhealthy without a fault: %v", name, err)
		}
	}
}

// checkRepair requires the idle cluster to return to three copies of everything,
// and then to serve the same rows after a power loss and the loss of any two disks.
func (s *simulation) checkRepair() {
	time.Sleep(lossDetectionTimeout)
	expectedRows := s.scanTable()
	s.waitUntilRepaired()
	nodes := fault.DrawOrder(s.random, slices.Concat(s.serverNames, s.coordinatorNames))
	for _, name := range nodes {
		s.CutPower(name, false)
	}
	if !s.injector.HasCorruption() { // Only the daily scrub finds every corrupt copy.
		for _, name := range fault.DrawOrder(s.random, s.serverNames)[:maxDiskCount] {
			s.load.RecordEvent("empty_disk", name)
			require.NoError(s.t, s.WipeNode(name))
		}
	}
	require.NoError(s.t, s.SpawnNode(s.t.Context(), nodes...))
	s.acceptLossOfAwaitedDisks()
	require.Equal(s.t, expectedRows, s.scanTable())
}

// waitUntilRepaired returns as soon as the status reports full replication.
func (s *simulation) waitUntilRepaired() {
	err := s.retryUntil(repairTimeout, 0, s.checkCopies)
	require.NoError(s.t, err, "repair: the cluster is degraded after %v without a fault", repairTimeout)
}

// checkCopies returns nil if the status reports full replication, which the disks must confirm.
func (s *simulation) checkCopies() error {
	err := copycheck.Checker{Metastore: s.Metastore, GetStatus: s.client.GetStatus, OpenDisk: s.openSyncedDisk}.CheckRepaired(s.t.Context())
	if errors.Is(err, copycheck.ErrMissingCopies) {
		s.t.Fatalf("replication: %v", err)
	} else if err == nil {
		s.load.RecordEvent("repaired", "")
		s.injector.MarkRepaired()
	}
	return err
}

// openSyncedDisk returns what a power loss would leave of a server's disk.
func (s *simulation) openSyncedDisk(name string) (vfs.FS, string) {
	if s.injector.IsCorrupt(name) {
		return nil, ""
	}
	return s.Disks[name].CloneSynced(), memcluster.DataDirectory
}

func (s *simulation) scanTable() (rows []string) {
	for row, err := range s.client.Table(tableName).Scan(s.t.Context(), client.Range{}, client.ScanOptions{}) {
		require.NoError(s.t, err)
		rows = append(rows, fmt.Sprintf("%s %v", row.Key, row.Cells))
	}
	return rows
}

func (s *simulation) describeStatus() string {
	ctx, cancel := context.WithTimeout(s.t.Context(), 5*time.Second)
	defer cancel()
	status, err := s.client.GetStatus(ctx)
	status.Events = nil
	return fmt.Sprintf("status: %+v, error: %v", status, err)
}

// retryUntil returns nil once check does, or else its last error.
func (s *simulation) retryUntil(timeout, interval time.Duration, check func() error) error {
	ctx, cancel := context.WithTimeout(s.t.Context(), timeout)
	defer cancel()
	for {
		if err := check(); err == nil || !clock.Sleep(ctx, interval) {
			return err
		}
	}
}
