package coordinator_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestOperatorRequestCompletesOnceSharedImpairmentEnds(t *testing.T) {
	for name, sendRequest := range map[string]func(context.Context, *fixture) error{
		"merge": func(ctx context.Context, f *fixture) error { return f.table.MergeRegion(ctx, formatKey(0)) },
		"move":  func(ctx context.Context, f *fixture) error { return f.table.MoveRegion(ctx, formatKey(0), "") },
		"drain": func(ctx context.Context, f *fixture) error { return f.client.DrainServer(ctx, "server-1") },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, memcluster.Options{ServerCount: 3}, 3, func(t *testing.T, f *fixture) {
				f.writeRows("before")
				for serverName := range f.Servers {
					f.Disks[serverName].SetCapacity(0)
				}
				faultCtx, cancelFault := context.WithTimeout(t.Context(), 8*time.Second)
				defer cancelFault()
				require.Error(t, f.table.Flush(faultCtx))
				for serverName := range f.Servers {
					f.Disks[serverName].SetCapacity(1 << 40)
				}
				for _, server := range f.Servers {
					f.waitUntil("the server is healthy", func() bool { return server.CheckHealth() == nil })
				}
				time.Sleep(2 * time.Second) // The leader polls an impaired server once a second.
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
				defer cancel()
				require.NoError(t, sendRequest(ctx, f))
				f.requireRows()
			})
		})
	}
}
