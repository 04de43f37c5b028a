package integration

import (
	"bufio"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/testing/localcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/localcluster/localclustertest"
)

const importedMeterCount, importedReadingCount = 10_000, 2_000

func getReadingTime(reading int) time.Time {
	return time.Date(2024, 3, 1, 0, 15*reading, 0, 0, time.UTC)
}

// writeReadings writes a CSV file in which line i has the row i*stride. The stride must
// be coprime to the row count.
func writeReadings(b *testing.B, firstReading, stride int) (path string) {
	file, err := os.Create(filepath.Join(b.TempDir(), "readings.csv"))
	require.NoError(b, err)
	output, times, values := bufio.NewWriter(file), make([]string, importedReadingCount), make([]string, 1<<16)
	for index := range times {
		times[index] = getReadingTime(firstReading + index).Format(time.DateTime)
	}
	for index := range values {
		values[index] = fmt.Sprintf("%.3f,%.1f,%.2f,0", 20*rand.Float64(), 225+10*rand.Float64(), 30*rand.Float64())
	}
	fmt.Fprintln(output, "meter_id,time,kwh,voltage,current,flag")
	for line := range importedMeterCount * importedReadingCount {
		index := line * stride % (importedMeterCount * importedReadingCount)
		fmt.Fprintf(output, "%d,%s,%s\n", index/importedReadingCount, times[index%importedReadingCount], values[rand.IntN(len(values))])
	}
	require.NoError(b, output.Flush())
	require.NoError(b, file.Close())
	return file.Name()
}

// measureGets starts a get about every millisecond until ctx ends, and returns their p99 in microseconds.
func measureGets(ctx context.Context, b *testing.B, table *client.Table) float64 {
	results, count := make(chan time.Duration, 1<<20), 0
	for ; clock.Sleep(ctx, time.Millisecond); count++ {
		go func() {
			key, start := fmt.Appendf(nil, "%010d#%d", rand.IntN(importedMeterCount), getReadingTime(rand.IntN(importedReadingCount)).Unix()), time.Now()
			stored, err := table.Get(b.Context(), key, nil)
			latency := time.Since(start)
			assert.True(b, stored.Exists(), "get %s: %v", key, err)
			results <- latency
		}()
	}
	latencies := make([]time.Duration, count)
	for index := range latencies {
		latencies[index] = <-results
	}
	slices.Sort(latencies)
	return float64(latencies[count*99/100].Microseconds())
}

// BenchmarkBulkImport imports sorted and shuffled readings into new tables, and then
// later readings into a table that serves gets. Run it with -benchtime 1x.
func BenchmarkBulkImport(b *testing.B) {
	executable := localclustertest.BuildExecutable(b)
	cluster := localclustertest.StartCluster(b, localcluster.Options{ServerCount: 6, Executable: executable})
	connection, err := cluster.OpenClient()
	require.NoError(b, err)
	defer connection.Close()
	importFile := func(name, tableName, path string) {
		start := time.Now()
		// The importer's priority stands for a machine of its own.
		output, err := exec.Command("nice", "-n", "19", executable, "import", tableName, path, "--bulk", "--key", "{meter_id:10}#{time:unix}",
			"--checkpoint-dir", filepath.Dir(path), "--cluster", strings.Join(cluster.GetSeeds(), ",")).CombinedOutput()
		b.ReportMetric(importedMeterCount*importedReadingCount/time.Since(start).Seconds(), name+"-rows/s")
		assert.NoError(b, err, "%s", output)
		assert.NoError(b, os.Remove(path))
	}
	for index, name := range []string{"sorted", "shuffled"} {
		require.NoError(b, connection.CreateTable(b.Context(), client.TableSpec{Name: name, Families: []client.Family{{Name: "m", MaxVersions: 1}}}))
		importFile(name, name, writeReadings(b, 0, []int{1, 7_368_787}[index]))
	}
	table, path := connection.Table("sorted"), writeReadings(b, importedReadingCount, 1)
	calmCtx, endCalm := context.WithTimeout(b.Context(), 4*time.Second)
	defer endCalm()
	b.ReportMetric(measureGets(calmCtx, b, table), "calm-p99-µs")
	importCtx, endImport := context.WithCancel(b.Context())
	go func() {
		defer endImport()
		importFile("live", "sorted", path)
	}()
	// The first checkpoint marks the end of the check, during which the servers do nothing.
	for entries := []os.DirEntry(nil); len(entries) < 2 && clock.Sleep(importCtx, 10*time.Millisecond); {
		entries, err = os.ReadDir(filepath.Dir(path))
		require.NoError(b, err)
	}
	b.ReportMetric(measureGets(importCtx, b, table), "live-p99-µs")
}
