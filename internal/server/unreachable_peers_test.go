package server_test

import (
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
)

// prepareMove leaves the table with an unflushed row, and returns a server that
// has all of its files but does not own it.
func (f *fixture) prepareMove() (target string) {
	f.mutateRow(newPut("r", "old"))
	target = f.findOwner("r")
	require.NoError(f.t, f.table.MoveRegion(f.t.Context(), []byte("r"), ""))
	f.mutateRow(newPut("r", "new"))
	return target
}

// partitionFromPeers leaves the server its coordinators and clients.
func (f *fixture) partitionFromPeers(name string) {
	peers := slices.DeleteFunc(slices.Collect(maps.Keys(f.Servers)), func(peer string) bool { return peer == name })
	f.Fabric.Partition([]string{name}, peers)
}

func (f *fixture) requireValueWithin(timeout time.Duration, key, expected string) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	defer cancel()
	stored, err := f.table.Get(ctx, []byte(key), nil)
	require.NoError(f.t, err)
	require.Equal(f.t, expected, string(stored.GetValue(family, qualifier)))
}

func TestOwnerKeepsRegionWhenItCannotReachTheTargetOfAMove(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		target := f.prepareMove()
		f.partitionFromPeers(target)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		require.Error(t, f.table.MoveRegion(ctx, []byte("r"), target))
		require.NotEqual(t, target, f.findOwner("r"))
		f.requireValueWithin(time.Second, "r", "new")
	})
}

func TestOwnerWithoutACopyReadsAcrossAPartitionFromItsReplicas(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		f.putRows(10, "value")
		require.NoError(t, f.table.Flush(t.Context()))
		owner := f.findOwner("row000")
		f.partitionFromPeers(owner)
		require.Equal(t, 1, f.corruptCopies(map[string]*memfs.FS{owner: f.Disks[owner]}, true))
		f.requireValueWithin(10*time.Second, "row000", "value")
		require.Equal(t, owner, f.findOwner("row000"))
		require.Positive(t, f.getMetric(owner, "damaged_copies_total"), "a cache has served the read")
	})
}
