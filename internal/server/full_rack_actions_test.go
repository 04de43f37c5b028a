package server_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

// The checker of histories exempts the waits of these actions, because each needs a flush.
func TestRegionActionWaitsForAFullRackAndDelaysNoRead(t *testing.T) {
	key := formatCounterKey(1)
	for name, action := range map[string]func(context.Context, *fixture) error{
		"flush":   func(ctx context.Context, f *fixture) error { return f.table.Flush(ctx) },
		"compact": func(ctx context.Context, f *fixture) error { return f.table.CompactRegion(ctx, key) },
		"move":    func(ctx context.Context, f *fixture) error { return f.table.MoveRegion(ctx, key, "") },
		"split":   func(ctx context.Context, f *fixture) error { return f.table.SplitRegion(ctx, key) },
		"merge":   func(ctx context.Context, f *fixture) error { return f.table.MergeRegion(ctx, key) },
		"drain": func(ctx context.Context, f *fixture) error {
			return f.client.DrainServer(ctx, f.findOwner(string(key)))
		},
		"alter": func(ctx context.Context, f *fixture) error {
			return f.table.Alter(ctx, client.TableChange{SetFamilies: []client.Family{{Name: family, MaxVersions: 2}}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, memcluster.Options{Racks: []string{"a", "a", "a", "b"}}, func(t *testing.T, f *fixture) {
				for _, index := range []int{4, 0} {
					require.NoError(t, f.table.SplitRegion(t.Context(), formatCounterKey(index)))
				}
				for _, index := range []int{4, 0} {
					require.NoError(t, f.table.MoveRegion(t.Context(), formatCounterKey(index), "server-1"))
				}
				expectedRows := f.putRows(8, "value")
				restoreSpace := f.exhaustDisks("server-4")
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				result := make(chan error, 1)
				go func() { result <- action(ctx, f) }()
				time.Sleep(31 * time.Second)
				startTime := time.Now()
				require.Equal(t, expectedRows, f.scanTable())
				require.Less(t, time.Since(startTime), time.Second)
				require.Empty(t, result)
				restoreSpace()
				require.Len(t, result, 1)
				require.NoError(t, <-result)
			})
		})
	}
}
