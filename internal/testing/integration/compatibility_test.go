package integration

import (
	"archive/zip"
	"flag"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/coreos/go-semver/semver"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/backup"
	"github.com/kobalt-grid/regiondb/internal/frontend/localcluster"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/objectstore"
)

var sampleOutputDirectory = flag.String("write-sample", "", "write the data directories and the backup of this build into this new directory")

const (
	// A sample contains its nodes' addresses, so they cannot be allocated. They
	// lie below those of other local clusters, and samplePortLock guards them.
	sampleDescriptionPath = "testdata/cluster.json"
	samplePortLock        = "127.0.0.1:9700"

	sampleRowCount  = 300
	wideRowIndex    = 1
	wideColumnCount = 800
)

var sampleFamilies = []client.Family{{Name: "latest", MaxVersions: 1}, {Name: "versions", MaxVersions: 3}}

// TestSamplesOfEveryReleaseAreReadable must keep passing with unchanged samples.
func TestSamplesOfEveryReleaseAreReadable(t *testing.T) {
	samples, err := filepath.Glob("testdata/v*")
	require.NoError(t, err)
	require.NotEmpty(t, samples)
	for _, sample := range samples {
		t.Run(filepath.Base(sample), func(t *testing.T) { requireSample(openSample(t, sample), sample) })
		t.Run(filepath.Base(sample)+" finalized and restarted", func(t *testing.T) {
			f := openSample(t, sample)
			require.NoError(t, f.client.FinalizeUpgrade(t.Context()))
			require.NoError(t, f.KillAll())
			f.restartAll()
			requireSample(f, sample)
		})
	}
}

func openSample(t *testing.T, sampleDirectory string) *fixture {
	archive, err := zip.OpenReader(filepath.Join(sampleDirectory, "nodes.zip"))
	require.NoError(t, err)
	defer archive.Close()
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, archive))
	f := startSampleCluster(t, directory)
	version, _ := listVersions(t, f.client)
	require.GreaterOrEqual(t, version, clusterversion.Oldest)
	return f
}

func requireSample(f *fixture, sampleDirectory string) {
	t := f.t
	requireSampleTable(t, f.table)
	require.NoError(t, f.table.Compact(t.Context()))
	requireSampleTable(t, f.table)

	_, err := backup.Restore(t.Context(), f.client, "restored", objectstore.Directory(filepath.Join(sampleDirectory, "backup")), backup.RestoreOptions{})
	require.NoError(t, err)
	requireSampleTable(t, f.client.Table("restored"))
	release := semver.New(strings.TrimPrefix(filepath.Base(sampleDirectory), "v"))
	if !release.LessThan(semver.Version{Minor: 3}) {
		requireSampleSnapshots(f)
		requireIngestedSample(f)
		requireAggregateSample(f)
	}
	if !release.LessThan(semver.Version{Minor: 4}) {
		requireChangeSample(f, sampleDirectory)
		requireReplicaSample(f)
	}
	if !release.LessThan(semver.Version{Minor: 6}) {
		requireReadingsSample(f, sampleDirectory)
	}
}

func TestWriteSample(t *testing.T) {
	if *sampleOutputDirectory == "" {
		t.Skip("needs -write-sample")
	}
	require.NoError(t, os.Mkdir(*sampleOutputDirectory, 0o755))
	f := startSampleCluster(t, t.TempDir())
	writeSampleTable(f)
	requireSampleTable(t, f.table)
	_, err := backup.Create(t.Context(), f.client, tableName, objectstore.Directory(filepath.Join(*sampleOutputDirectory, "backup")), backup.Options{})
	require.NoError(t, err)
	require.NoError(t, f.table.CreateSnapshot(t.Context(), sampleSnapshotName))
	require.NoError(t, f.table.Drop(t.Context()))
	// Each of those flushes the table, so a second one of its name has the unflushed writes.
	writeSampleTable(f)
	writeIngestedSample(f)
	writeAggregateSample(f)
	writeReplicaSample(f)
	writeChangeSample(f, *sampleOutputDirectory)
	writeReadingsSample(f, *sampleOutputDirectory)
	for _, name := range []string{ingestedTableName, aggregateTableName, changedTableName, readingsTableName} {
		regions, err := f.client.Table(name).ListRegions(t.Context())
		require.NoError(t, err)
		require.Positive(t, regions[0].MemtableBytes, name)
	}
	regions, err := f.table.ListRegions(t.Context())
	require.NoError(t, err)
	for _, region := range regions {
		require.Greater(t, int(region.FileCount), 1)
		require.Positive(t, region.MemtableBytes)
	}
	// Two servers cannot flush, so the activation of this failover stays in the metastore.
	failedOwner := regions[0].Server
	require.NoError(t, f.KillNode(failedOwner))
	requireSampleTable(t, f.table)
	require.NotEqual(t, failedOwner, f.findOwner(nil))
	require.NoError(t, f.KillAll())
	archiveNodes(f, filepath.Join(*sampleOutputDirectory, "nodes.zip"))
}

// archiveNodes moves the data directories of a stopped cluster into a zip file.
func archiveNodes(f *fixture, path string) {
	t, directory := f.t, f.t.TempDir()
	for _, node := range f.ListNodes() {
		require.NoError(t, os.Mkdir(filepath.Join(directory, node.Name), 0o755))
		require.NoError(t, os.Rename(node.DataDirectory, filepath.Join(directory, node.Name, "data")))
	}
	// etcd preallocates its next log file as 64 MB of zeros.
	unusedPaths, err := filepath.Glob(filepath.Join(directory, "*/data/metastore/*/member/wal/*.tmp"))
	require.NoError(t, err)
	for _, unusedPath := range unusedPaths {
		require.NoError(t, os.Remove(unusedPath))
	}
	file, err := os.Create(path)
	require.NoError(t, err)
	archive := zip.NewWriter(file)
	require.NoError(t, archive.AddFS(os.DirFS(directory)))
	require.NoError(t, archive.Close())
	require.NoError(t, file.Close())
}

func startSampleCluster(t *testing.T, directory string) *fixture {
	require.Eventually(t, func() bool {
		lock, err := net.Listen("tcp", samplePortLock)
		if err == nil {
			t.Cleanup(func() { lock.Close() })
		}
		return err == nil
	}, waitTimeout, 50*time.Millisecond, "%s is in use", samplePortLock)
	template, err := os.ReadFile(sampleDescriptionPath)
	require.NoError(t, err)
	description := strings.ReplaceAll(string(template), "$DIRECTORY", directory)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "cluster.json"), []byte(description), 0o644))
	f := &fixture{t: t, options: localcluster.Options{Directory: directory}}
	f.restartAll()
	f.client = f.openClient()
	f.table = f.client.Table(tableName)
	return f
}

// writeSampleTable writes four rounds. Rounds 1 and 2 end in files that both
// halves of a split share, round 3 in their own files, and round 4 in the log.
// Each round after the first deletes rows, columns and a range of its own.
func writeSampleTable(f *fixture) {
	t, ctx := f.t, f.t.Context()
	require.NoError(t, f.client.SetSettings(ctx, client.Settings{BalancerPaused: true, CompactionPaused: true}))
	require.NoError(t, f.client.CreateTable(ctx, client.TableSpec{Name: tableName, Families: sampleFamilies}))
	for round := 1; round <= 4; round++ {
		for index := range sampleRowCount {
			key, timestamp, value := formatKey(0, index), int64(round), formatSampleValue(index, round)
			mutation := client.NewMutation(key).SetAt("versions", "v", timestamp, value)
			switch {
			case isSampleRowDeleted(index, round-1):
				continue
			case round > 1 && index%10 == round:
				mutation.DeleteRow()
			case round > 1 && index%10 == round+3:
				mutation.DeleteColumn("latest", "1")
			case index == wideRowIndex && round == 1:
				for column := range wideColumnCount {
					mutation.SetAt("latest", fmt.Sprintf("w%04d", column), timestamp, formatSampleValue(column, round))
				}
			}
			if round == 1 || index%10 != round {
				mutation.SetAt("latest", fmt.Sprint(round), timestamp, value).SetAt("latest", "last", timestamp, value)
			}
			_, err := f.table.Mutate(ctx, mutation)
			require.NoError(t, err)
		}
		if round > 1 {
			require.NoError(t, f.table.DeleteRange(ctx, client.Range{Start: formatKey(0, round*50-10), End: formatKey(0, round*50+10)}))
		}
		if round < 4 {
			require.NoError(t, f.table.Flush(ctx))
		}
		if round == 2 {
			require.NoError(t, f.table.SplitRegion(ctx, formatKey(0, sampleRowCount/2)))
		}
	}
}

func formatSampleValue(index, round int) []byte {
	return fmt.Appendf(nil, "\x00\xff row %d in round %d", index, round)
}

func isSampleRowDeleted(index, lastRound int) bool {
	for round := 2; round <= lastRound; round++ {
		if index%10 == round || (index >= round*50-10 && index < round*50+10) {
			return true
		}
	}
	return false
}

// listSampleCells returns what writeSampleTable leaves in one row.
func listSampleCells(index int) (cells []client.Cell) {
	addCell := func(family, qualifier string, round int, value []byte) {
		cells = append(cells, client.Cell{Family: []byte(family), Qualifier: []byte(qualifier), Timestamp: int64(round), Value: value})
	}
	if isSampleRowDeleted(index, 4) {
		return nil
	}
	for round := 1; round <= 4; round++ {
		if round > 1 || index%10 < 5 || index%10 > 7 {
			addCell("latest", fmt.Sprint(round), round, formatSampleValue(index, round))
		}
	}
	addCell("latest", "last", 4, formatSampleValue(index, 4))
	if index == wideRowIndex {
		for column := range wideColumnCount {
			addCell("latest", fmt.Sprintf("w%04d", column), 1, formatSampleValue(column, 1))
		}
	}
	for round := 4; round >= 2; round-- {
		addCell("versions", "v", round, formatSampleValue(index, round))
	}
	return cells
}

func requireSampleTable(t testing.TB, table *client.Table) {
	info, err := table.Describe(t.Context())
	require.NoError(t, err)
	require.Equal(t, sampleFamilies, info.Families)
	regions, err := table.ListRegions(t.Context())
	require.NoError(t, err)
	require.Len(t, regions, 2)
	require.Equal(t, formatKey(0, sampleRowCount/2), regions[1].StartKey)

	scannedCells := map[string][]client.Cell{}
	for row, err := range table.Scan(t.Context(), client.Range{}, client.ScanOptions{}) {
		require.NoError(t, err)
		scannedCells[string(row.Key)] = row.Clone().Cells
	}
	for index := range sampleRowCount {
		key := formatKey(0, index)
		row, err := table.Get(t.Context(), key, nil)
		require.NoError(t, err)
		require.Equal(t, listSampleCells(index), append([]client.Cell(nil), row.Cells...), "get of %s", key)
		require.Equal(t, listSampleCells(index), scannedCells[string(key)], "scan of %s", key)
		delete(scannedCells, string(key))
	}
	require.Empty(t, scannedCells)
}
