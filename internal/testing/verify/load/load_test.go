package load_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/verify/checker"
	"github.com/kobalt-grid/regiondb/internal/testing/verify/history"
	"github.com/kobalt-grid/regiondb/internal/testing/verify/load"
)

func TestLoadRecordsEveryKindOfOperationAcrossFailover(t *testing.T) {
	var recorded *history.History
	synctest.Test(t, func(t *testing.T) {
		cluster := memcluster.Start(t, memcluster.Options{ServerCount: 4})
		config := client.Config{Network: cluster.Fabric.GetHost("client")}
		for name := range cluster.Servers {
			config.Seeds = append(config.Seeds, name+":2")
		}
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		running, err := load.Start(ctx, load.Options{Client: config, KeyCount: 200, WorkerCount: 8})
		require.NoError(t, err)
		time.Sleep(5 * time.Second)
		cluster.KillServer("server-1")
		require.NoError(t, running.WaitUntilAvailable(ctx))
		time.Sleep(5 * time.Second)
		recorded = running.Finish(ctx)
	})
	result := checker.CheckHistory(recorded, checker.Options{MaxUnavailable: 30 * time.Second})
	require.Empty(t, result.Violations)
	require.Positive(t, result.LongestUnavailable)

	acknowledgedKinds := map[history.Kind]bool{}
	for _, operation := range recorded.Operations {
		if operation.Outcome == history.OutcomeOK {
			acknowledgedKinds[operation.Kind] = true
		}
	}
	require.Len(t, acknowledgedKinds, 6)
}
