package coordinator_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/server"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
	"github.com/kobalt-grid/regiondb/internal/testing/openbug"
)

// These tests leave the assumptions of docs/guarantees.md. Their journal entries prove that they must fail.

// countExpectedRows returns how many rows have the last value of writeRows.
func (f *fixture) countExpectedRows() (rowCount int) {
	for row, err := range f.table.Scan(f.t.Context(), client.Range{}, client.ScanOptions{}) {
		require.NoError(f.t, err)
		if string(row.GetValue(family, "q")) == f.expectedValue {
			rowCount++
		}
	}
	return rowCount
}

// loseMachines destroys the servers with their disks, and gives their copies up.
func (f *fixture) loseMachines(names ...string) {
	for _, name := range names {
		f.KillServer(name)
		delete(f.Disks, name)
	}
	for _, name := range names {
		f.waitUntilFenced(name)
	}
	require.NoError(f.t, f.declareGone(true, names...))
}

func TestPlainDeclarationBesideTwoOlderDisksLosesNoWrite(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	runCluster(t, memcluster.Options{ServerCount: 3}, 3, func(t *testing.T, f *fixture) {
		f.writeRows("before the copies")
		olderDisks := map[string]*memfs.FS{"server-1": f.Disks["server-1"].Clone(), "server-2": f.Disks["server-2"].Clone()}
		f.writeRows("acknowledged")
		f.KillServer("server-3")
		f.restartOnDisks(slices.Sorted(maps.Keys(olderDisks)), olderDisks)
		f.StartServer("server-4")
		time.Sleep(time.Minute)
		if err := f.declareGone(false, "server-3"); err != nil {
			require.ErrorContains(t, err, "Acknowledged writes can be lost")
			return
		}
		rowCount := f.countExpectedRows()
		openbug.RequireCorrect(t, rowCount == f.keyCount, "%d of %d acknowledged rows remain after a declaration without --accept-data-loss", rowCount, f.keyCount)
	})
}

func TestLossOfOneHostOfVirtualMachinesLosesNoWrite(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	giveOwnKernel := func(config *server.Config) { config.Record.BootId = config.Record.Name }
	runCluster(t, memcluster.Options{ServerCount: 6, ConfigureServer: giveOwnKernel}, 24, func(t *testing.T, f *fixture) {
		f.writeRows("acknowledged")
		require.NoError(t, f.table.Flush(t.Context()))
		f.waitUntilHealthy()
		guests := f.listFileHolders(f.listRegions()[0]) // Any three servers may share a host.
		f.loseMachines(guests...)
		rowCount := f.countExpectedRows()
		openbug.RequireCorrect(t, rowCount == f.keyCount, "%d of %d acknowledged rows remain without the host of %v", rowCount, f.keyCount, guests)
	})
}

func TestLossOfOneRackLosesNoWriteFromAnOutageOfTheOther(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	runCluster(t, memcluster.Options{ServerCount: 6, Racks: []string{"a", "b"}}, 6, func(t *testing.T, f *fixture) {
		lostNames, absentNames := f.ListRackServers("a"), f.ListRackServers("b")
		for _, name := range absentNames {
			require.NoError(t, f.StopServer(name))
		}
		f.writeRows("acknowledged")
		f.loseMachines(lostNames...)
		for _, name := range absentNames {
			f.StartServer(name)
		}
		rowCount := f.countExpectedRows()
		openbug.RequireCorrect(t, rowCount == f.keyCount, "%d of %d acknowledged rows remain in the other rack", rowCount, f.keyCount)
	})
}
