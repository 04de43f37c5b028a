package memcluster

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
	"github.com/kobalt-grid/regiondb/internal/testing/memkv"
)

// NewHistoryReplacer returns an Options.Interceptor. Once isReplaced is set, the consumers of the cluster's changes
// see an epoch that follows none of their positions, as after a revert to disk images. The servers go on.
func NewHistoryReplacer(isReplaced *atomic.Bool) func(context.Context, *metastore.Txn, func() (*metastore.TxnResult, error)) (*metastore.TxnResult, error) {
	return func(_ context.Context, txn *metastore.Txn, next func() (*metastore.TxnResult, error)) (*metastore.TxnResult, error) {
		result, err := next()
		if err == nil && isReplaced.Load() && isPositionMark(txn) {
			result.Entries[0] = metastore.NewPut(txn.Reads[0], &pb.Counter{Value: 7})
			result.Entries[0].Revision, result.Entries[1] = 1, &metastore.Entry{Key: txn.Reads[1]}
		}
		return result, err
	}
}

// RestartInNewEpoch kills every server, begins an epoch of the metastore as a restart of all coordinators does, and starts them.
// Unless images is nil, they start on those disks.
func (c *Cluster) RestartInNewEpoch(images map[string]*memfs.FS) {
	names := slices.Sorted(maps.Keys(c.Servers))
	for _, name := range names {
		c.KillServer(name)
	}
	maps.Copy(c.Disks, images)
	require.NoError(c.t, metastore.NewStore(c.Metastore).StartEpoch(c.t.Context()))
	for _, name := range names {
		c.SpawnServer(name)
	}
	for _, name := range names {
		require.NoError(c.t, c.AwaitServer(name))
	}
}

// CopyDisks returns an image of each server's disk.
func (c *Cluster) CopyDisks() map[string]*memfs.FS {
	images := map[string]*memfs.FS{}
	for name, disk := range c.Disks {
		images[name] = disk.Clone()
	}
	return images
}

// NewPositionBlocker wraps an Options.Interceptor. While isBlocked is set, the consumers' positions get no answer, as without a leader.
func NewPositionBlocker(isBlocked *atomic.Bool, inner memkv.Interceptor) memkv.Interceptor {
	return func(ctx context.Context, txn *metastore.Txn, next func() (*metastore.TxnResult, error)) (*metastore.TxnResult, error) {
		for isBlocked.Load() && isPositionMark(txn) {
			if !clock.Sleep(ctx, 100*time.Millisecond) {
				return nil, ctx.Err()
			}
		}
		return inner(ctx, txn, next)
	}
}

func isPositionMark(txn *metastore.Txn) bool {
	return len(txn.Puts) > 0 && txn.Puts[0].Key == "cluster/position-mark"
}
