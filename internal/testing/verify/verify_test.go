package verify_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/localcluster"
	"github.com/kobalt-grid/regiondb/internal/network/security"
	"github.com/kobalt-grid/regiondb/internal/testing/localclustertest"
	"github.com/kobalt-grid/regiondb/internal/testing/verify"
	"github.com/kobalt-grid/regiondb/internal/testing/verify/history"
	"github.com/kobalt-grid/regiondb/internal/testing/verify/load"
)

func TestMain(m *testing.M) { localclustertest.RunTests(m) }

func newOptions(t *testing.T, duration time.Duration) verify.Options {
	return verify.Options{Duration: duration, FinalReadTimeout: time.Minute, Directory: filepath.Join(t.TempDir(), "run")}
}

func TestSeededFaultsBreakNoPromise(t *testing.T) {
	t.Parallel()
	executable := localclustertest.BuildExecutable(t, "invariants")
	for _, seed := range []uint64{1, 2} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			options := newOptions(t, 6*time.Second)
			options.Executable, options.Load.Seed = executable, seed
			report, err := verify.Run(t.Context(), options)
			require.NoError(t, err)
			require.Empty(t, report.Violations)
			require.Positive(t, report.OperationCounts[history.KindProbe])
			require.Positive(t, report.OperationCounts[history.KindQuery])
			require.NotEmpty(t, report.FaultCounts)
		})
	}
}

// startRun starts a run on a new cluster with TLS, and returns when its
// workers are running.
func startRun(t *testing.T, duration time.Duration) (*localcluster.Cluster, *client.Table, func() *verify.Report) {
	cluster := localclustertest.StartCluster(t, localcluster.Options{ServerCount: 3, TLS: true})
	credentials, err := security.Load(cluster.GetCertificateDirectory())
	require.NoError(t, err)
	options := newOptions(t, duration)
	options.Load = load.Options{Client: client.Config{Seeds: cluster.GetSeeds(), TLS: credentials.NewDialConfig()}}
	var report *verify.Report
	finished := make(chan error, 1)
	go func() {
		var err error
		report, err = verify.Run(t.Context(), options)
		finished <- err
	}()

	administrator, err := cluster.OpenClient()
	require.NoError(t, err)
	t.Cleanup(func() { administrator.Close() })
	var table *client.Table
	require.Eventually(t, func() bool {
		tables, err := administrator.ListTables(t.Context())
		if err != nil || len(tables) == 0 {
			return false
		}
		table = administrator.Table(tables[0].Name)
		regions, err := table.ListRegions(t.Context())
		// Only a region action, which follows the preload, creates a file.
		return err == nil && slices.ContainsFunc(regions, func(region client.Region) bool { return region.FileCount > 0 })
	}, time.Minute, 50*time.Millisecond)
	return cluster, table, func() *verify.Report {
		require.NoError(t, <-finished)
		return report
	}
}

func TestRunOnExistingClusterSurvivesLossOfAllNodes(t *testing.T) {
	t.Parallel()
	cluster, table, waitForReport := startRun(t, 5*time.Second)
	var names []string
	for _, node := range cluster.ListNodes() {
		names = append(names, node.Name)
	}
	require.NoError(t, cluster.KillNode(names...))
	require.NoError(t, cluster.SpawnNode(t.Context(), names...))
	require.Empty(t, waitForReport().Violations)
	_, err := table.Describe(t.Context())
	require.ErrorIs(t, err, client.ErrNotFound)
}

func TestLostRowsAreReportedAndHistoryIsKept(t *testing.T) {
	t.Parallel()
	_, table, waitForReport := startRun(t, 5*time.Second)
	require.NoError(t, table.DeleteRange(t.Context(), client.NewPrefixRange([]byte("row0001"))))
	report := waitForReport()
	require.Positive(t, report.ViolationCount)

	file, err := os.Open(filepath.Join(report.Directory, "history.jsonl"))
	require.NoError(t, err)
	defer file.Close()
	kept, err := history.Read(file)
	require.NoError(t, err)
	require.Len(t, kept.Operations, report.OperationCount)
}
