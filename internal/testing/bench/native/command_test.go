package native_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/report"
	"github.com/kobalt-grid/regiondb/internal/testing/localclustertest"
)

func TestCommands(t *testing.T) {
	executable := localclustertest.BuildExecutable(t)
	// runCommand also requires that the command leaves no temporary files.
	runCommand := func(t *testing.T, arguments ...string) string {
		command := exec.CommandContext(t.Context(), executable, arguments...)
		command.Dir = t.TempDir()
		command.Env = append(os.Environ(), "TMPDIR="+command.Dir)
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		entries, err := os.ReadDir(command.Dir)
		require.NoError(t, err)
		require.Empty(t, entries)
		return string(output)
	}

	runWorkload := func(t *testing.T, path string, flags ...string) (result report.Report) {
		workloadPath, err := filepath.Abs(path)
		require.NoError(t, err)
		reportPath := filepath.Join(t.TempDir(), "report.json")
		output := runCommand(t, append([]string{"bench", "--workload", workloadPath, "--report", reportPath}, flags...)...)
		content, err := os.ReadFile(reportPath)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(content, &result))
		require.Zero(t, result.WrongCount+result.FailedCount+result.CoordinatorClientRequestCount, output)
		return result
	}

	runBench := func(t *testing.T) {
		result := runWorkload(t, "testdata/small.json", "--tls", "--generators", "2")
		for name, operation := range result.Operations {
			require.Positive(t, operation.RowCount, name)
		}
		require.Positive(t, result.FinalScan.RowCount)
		require.Equal(t, 3+4, result.Preload.MaxFileCount)
		require.Positive(t, result.Faults[1].CatalogRequestCount)
		require.Len(t, result.Faults[2].Nodes, 1)
		require.Positive(t, result.Storage.SourcesMergedPerRead)
		require.Positive(t, result.ServerCPUSeconds)
	}
	t.Run("bench with TLS and two generators", runBench)
	t.Run("bench through gateways", func(t *testing.T) {
		result := runWorkload(t, "testdata/small.json", "--api", "bigtable", "--tls", "--generators", "2")
		for name, operation := range result.Operations {
			require.Positive(t, operation.RowCount, name)
		}
		require.Positive(t, result.FinalScan.RowCount)
	})
	t.Run("bench with callbacks on one thread", func(t *testing.T) {
		t.Setenv("GOMAXPROCS", "1")
		runBench(t)
	})

	t.Run("bench with uploads and a TTL", func(t *testing.T) {
		for name, operation := range runWorkload(t, "testdata/upload.json", "--generators", "2").Operations {
			require.Positive(t, operation.RowCount, name)
		}
	})

	t.Run("bench with racks", func(t *testing.T) {
		faults := runWorkload(t, "testdata/racks.json").Faults
		for index, expectedCount := range []int{3, 3, 2} {
			require.Len(t, faults[index].Nodes, expectedCount, "%+v", faults[index])
			require.Equal(t, expectedCount, faults[index].CompletedCount, "%+v", faults[index])
		}
	})

	t.Run("demo", func(t *testing.T) {
		output := runCommand(t, "demo", "--duration", "3s")
		require.Contains(t, output, "kill server-")
		require.Contains(t, output, "every reply was right")
	})
}
