package backup

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/backupfile"
	"github.com/kobalt-grid/regiondb/internal/protocol/objectstore"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

const sourceName, rowCount = "source", 40

type fixture struct {
	*testing.T
	cluster *memcluster.Cluster
	client  *client.Client
	table   *client.Table
	store   objectstore.Store
}

func startCluster(t *testing.T, store objectstore.Store) fixture {
	cluster := memcluster.Start(t, memcluster.Options{ServerCount: 4, CoordinatorCount: 1})
	connection := cluster.OpenClient()
	return fixture{t, cluster, connection, connection.Table(sourceName), store}
}

// runWithTable provides a table of four regions with rowCount rows, and an empty directory.
func runWithTable(t *testing.T, check func(fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := startCluster(t, objectstore.Directory(t.TempDir()))
		f.createSource()
		check(f)
	})
}

func formatKey(index int) []byte { return fmt.Appendf(nil, "%02d", index) }

func (f fixture) createSource() {
	require.NoError(f, f.client.CreateTable(f.Context(), client.TableSpec{
		Name: sourceName, Families: []client.Family{{Name: "m", MaxVersions: 2}}, SplitKeys: [][]byte{formatKey(10), formatKey(20), formatKey(30)},
	}))
	f.writeRows(0, rowCount, 10)
}

// writeRows writes random, and so incompressible, values.
func (f fixture) writeRows(start, end, valueBytes int) {
	for index := start; index < end; index++ {
		value := make([]byte, valueBytes)
		for offset := range value {
			value[offset] = byte(rand.Uint32())
		}
		_, err := f.table.Mutate(f.Context(), client.NewMutation(formatKey(index)).Set("m", "q", value))
		require.NoError(f, err)
	}
}

func (f fixture) scanRows(tableName string) (rows []client.Row) {
	for next, err := range f.client.Table(tableName).Scan(f.Context(), client.Range{}, client.ScanOptions{}) {
		require.NoError(f, err)
		rows = append(rows, next.Clone())
	}
	return rows
}

func (f fixture) createBackup() Created {
	time.Sleep(time.Millisecond) // Simulated time does not advance by itself.
	created, err := Create(f.Context(), f.client, sourceName, f.store, Options{})
	require.NoError(f, err)
	return created
}

func (f fixture) restoreRows(tableName string, options RestoreOptions) []client.Row {
	_, err := Restore(f.Context(), f.client, tableName, f.store, options)
	require.NoError(f, err)
	return f.scanRows(tableName)
}

func (f fixture) requireRestoreFailure(tableName string, options RestoreOptions, expectedMessage string) {
	_, err := Restore(f.Context(), f.client, tableName, f.store, options)
	require.ErrorContains(f, err, expectedMessage)
}

func (f fixture) listObjects(directory string) []objectstore.Object {
	objects, err := f.store.ListObjects(f.Context(), directory)
	require.NoError(f, err)
	return objects
}

func (f fixture) listSnapshots() []client.SnapshotInfo {
	snapshots, err := f.client.ListSnapshots(f.Context())
	require.NoError(f, err)
	return snapshots
}

func (f fixture) setFamily(family client.Family) {
	require.NoError(f, f.table.Alter(f.Context(), client.TableChange{SetFamilies: []client.Family{family}}))
}

func TestRestoreIntoAnotherClusterKeepsRowsAndDefinition(t *testing.T) {
	runWithTable(t, func(f fixture) {
		require.NoError(f, f.table.Flush(f.Context()))
		f.writeRows(5, 7, 600<<10)
		require.NoError(f, f.table.DeleteRange(f.Context(), client.Range{Start: formatKey(18), End: formatKey(32)}))
		attributes := map[string][]byte{"owner": {0xff}, row.ProtectionAttribute: []byte("true"), row.MillisecondsAttribute: []byte("true")}
		require.NoError(f, f.table.Alter(f.Context(), client.TableChange{SetAttributes: attributes}))
		f.createBackup()
		require.Empty(f, f.listSnapshots())

		other := startCluster(f.T, f.store)
		restored, err := Restore(f.Context(), other.client, sourceName, f.store, RestoreOptions{})
		require.NoError(f, err)
		require.EqualValues(f, rowCount-14, restored.RowCount)
		require.Empty(f, other.listSnapshots())
		expectedInfo, err := f.table.Describe(f.Context())
		require.NoError(f, err)
		info, err := other.table.Describe(f.Context())
		require.NoError(f, err)
		require.Equal(f, expectedInfo.Families, info.Families)
		require.Equal(f, attributes, info.Attributes)
		regions, err := other.table.ListRegions(f.Context())
		require.NoError(f, err)
		require.Len(f, regions, 4)

		time.Sleep(40 * time.Second) // Two garbage collections
		require.Equal(f, f.scanRows(sourceName), other.scanRows(sourceName))
		other.writeRows(0, 1, 10)
		expectedRows := other.scanRows(sourceName)
		other.cluster.KillServer(other.cluster.FindOwner(sourceName, formatKey(0)))
		require.Equal(f, expectedRows, other.scanRows(sourceName))

		other.createBackup()
		other.requireRestoreFailure("copy", RestoreOptions{}, "several tables or clusters")
		pruned, err := Prune(f.Context(), f.store, 1, false)
		require.NoError(f, err)
		require.Zero(f, pruned, "each cluster keeps a backup")
	})
}

// checkIncrementalBackups also runs on S3.
func checkIncrementalBackups(f fixture) {
	first, firstRows := f.createBackup(), f.scanRows(sourceName)
	require.Equal(f, 4, first.CopiedFileCount)
	f.writeRows(0, 1, 500<<10)
	require.Equal(f, 1, f.createBackup().CopiedFileCount)
	require.Equal(f, firstRows, f.restoreRows("first", RestoreOptions{ID: first.ID}))

	require.NoError(f, f.table.Compact(f.Context()))
	last := f.createBackup()
	planned, err := Prune(f.Context(), f.store, 1, true)
	require.NoError(f, err)
	pruned, err := Prune(f.Context(), f.store, 1, false)
	require.NoError(f, err)
	require.Equal(f, planned, pruned)
	require.Len(f, pruned.BackupIDs, 2)
	require.Len(f, f.listObjects(backupfile.Directory), last.FileCount)
	require.Empty(f, f.listObjects(runningDirectory))
	backups, err := List(f.Context(), f.store)
	require.NoError(f, err)
	require.Equal(f, []Info{last.Info}, backups)
	require.Equal(f, f.scanRows(sourceName), f.restoreRows("last", RestoreOptions{}))
	f.requireRestoreFailure("pruned", RestoreOptions{ID: first.ID}, "no complete backup with id")
}

func TestSecondBackupCopiesOnlyNewFiles(t *testing.T) { runWithTable(t, checkIncrementalBackups) }

func TestRestoreOfARangeNeedsOnlyItsFiles(t *testing.T) {
	runWithTable(t, func(f fixture) {
		f.createBackup()
		earlierRows := f.scanRows(sourceName)
		f.writeRows(0, rowCount, 10)
		laterRows := f.scanRows(sourceName)
		f.writeRows(150, 151, 10)
		options := RestoreOptions{Keys: client.Range{Start: formatKey(15), End: formatKey(22)}, MayReplaceRows: true}
		restored, err := Restore(f.Context(), f.client, "part", f.store, options)
		require.NoError(f, err)
		require.Equal(f, 2, restored.FileCount)
		require.Equal(f, earlierRows[15:22], f.scanRows("part"))
		require.Equal(f, slices.Concat(laterRows[:15], earlierRows[15:22], laterRows[22:]), f.restoreRows(sourceName, options))
	})
}

func TestBackupOfAnotherTableReplacesRowsOnlyByID(t *testing.T) {
	runWithTable(t, func(f fixture) {
		f.createBackup()
		earlierRows := f.restoreRows("other", RestoreOptions{})
		f.writeRows(0, rowCount, 10)
		id := f.createBackup().ID
		f.requireRestoreFailure("other", RestoreOptions{MayReplaceRows: true}, "pass --backup "+id)
		require.Equal(f, earlierRows, f.scanRows("other"))
		require.Equal(f, f.scanRows(sourceName), f.restoreRows("other", RestoreOptions{ID: id, MayReplaceRows: true}))
	})
}

func TestListReportsAMissingFile(t *testing.T) {
	runWithTable(t, func(f fixture) {
		f.createBackup()
		require.NoError(f, f.store.DeleteObject(f.Context(), f.listObjects(backupfile.Directory)[0].Name))
		backups, err := List(f.Context(), f.store)
		require.NoError(f, err)
		require.Equal(f, "damaged: 1 of its files are missing or have another size", backups[0].State)
	})
}

func TestSharedFileIsCopiedOnce(t *testing.T) {
	runWithTable(t, func(f fixture) {
		require.NoError(f, f.table.SplitRegion(f.Context(), formatKey(15)))
		created, err := Create(f.Context(), f.client, sourceName, f.store, Options{})
		require.NoError(f, err)
		require.Equal(f, []int{5, 4}, []int{created.RegionCount, created.FileCount})
		progress := &Progress{}
		require.Equal(f, f.scanRows(sourceName), f.restoreRows("copy", RestoreOptions{Options: Options{Progress: progress}}))
		require.Equal(f, created.SizeBytes, progress.CopiedBytes.Load())
	})
}

func TestRestoreCountsExpiredCellsAndKeepsOnlyThoseOfTheBackup(t *testing.T) {
	runWithTable(t, func(f fixture) {
		f.setFamily(client.Family{Name: "t", TTL: time.Hour})
		for key, lifetime := range map[string]time.Duration{"expired before": 3 * time.Second, "expired since": 20 * time.Second} {
			_, err := f.table.Mutate(f.Context(), client.NewMutation([]byte(key)).SetAt("t", "q", time.Now().Add(lifetime-time.Hour).UnixMicro(), nil))
			require.NoError(f, err)
		}
		require.NoError(f, f.table.Flush(f.Context()))
		time.Sleep(6 * time.Second)
		f.createBackup()
		expectedRows := f.scanRows(sourceName)
		require.Len(f, expectedRows, rowCount+1)
		time.Sleep(20 * time.Second)

		restored, err := Restore(f.Context(), f.client, "with-ttl", f.store, RestoreOptions{})
		require.NoError(f, err)
		require.EqualValues(f, 1, restored.ExpiredCellCount)
		require.Equal(f, expectedRows[:rowCount], f.scanRows("with-ttl"))
		require.Equal(f, expectedRows, f.restoreRows("without-ttl", RestoreOptions{ShouldRemoveTTL: true}))
	})
}

func TestWriteAfterARestoreFromALaterClockIsTheNewestVersion(t *testing.T) {
	runWithTable(t, func(f fixture) {
		for name := range f.cluster.Coordinators {
			f.cluster.GetClock(name).SetOffset(10 * time.Minute)
		}
		time.Sleep(5 * time.Second)
		f.writeRows(0, 1, 10)
		f.createBackup()
		other := startCluster(f.T, f.store)
		require.Greater(f, other.restoreRows(sourceName, RestoreOptions{})[0].Cells[0].Timestamp, time.Now().Add(time.Minute).UnixMicro())
		other.writeRows(0, 2, 3)
		require.Len(f, other.scanRows(sourceName)[0].GetValue("m", "q"), 3)
		// The second row has no future cell, so its timestamp is the region's clock.
		require.Greater(f, other.scanRows(sourceName)[1].Cells[0].Timestamp, time.Now().Add(time.Minute).UnixMicro())
		other.requireRestoreFailure(sourceName, RestoreOptions{MayReplaceRows: true}, "ahead of cluster time")
	})
}

func TestDamageIsReportedBeforeAnyChange(t *testing.T) {
	runWithTable(t, func(f fixture) {
		manifestPath := filepath.Join(f.store.String(), completeDirectory, f.createBackup().ID)
		f.writeRows(0, rowCount, 10)
		expectedRows := f.scanRows(sourceName)
		filePath := filepath.Join(f.store.String(), f.listObjects(backupfile.Directory)[3].Name)
		flipBit := func(content []byte) []byte { return slices.Concat([]byte{content[0] ^ 1}, content[1:]) }
		for _, testCase := range []struct {
			path            string
			damage          func([]byte) []byte
			expectedMessage string
		}{
			{filePath, flipBit, filepath.Base(filePath) + " does not match its checksum"},
			{filePath, func(content []byte) []byte { return content[1:] }, "missing or have another size"},
			{manifestPath, flipBit, "does not match its checksum"},
			{manifestPath, func([]byte) []byte { return nil }, "does not match its checksum"},
			{manifestPath, func([]byte) []byte {
				return backupfile.AppendDigest([]byte{8, 4}, completeDirectory+filepath.Base(manifestPath))
			}, "format_version=4, expected 2 or 3"},
		} {
			original, err := os.ReadFile(testCase.path)
			require.NoError(f, err)
			require.NoError(f, os.WriteFile(testCase.path, testCase.damage(original), 0o600))
			f.requireRestoreFailure("copy", RestoreOptions{IsDryRun: true}, testCase.expectedMessage)
			f.requireRestoreFailure("copy", RestoreOptions{}, testCase.expectedMessage)
			f.requireRestoreFailure(sourceName, RestoreOptions{MayReplaceRows: true}, testCase.expectedMessage)
			require.NoError(f, os.WriteFile(testCase.path, original, 0o600))
		}
		// An object with a matching digest is still no sorted file.
		object := f.listObjects(backupfile.Directory)[0]
		require.NoError(f, putBytes(f.Context(), f.store, object.Name, backupfile.AppendDigest(make([]byte, object.SizeBytes-backupfile.DigestBytes), object.Name)))
		f.requireRestoreFailure(sourceName, RestoreOptions{MayReplaceRows: true}, "checksum mismatch")

		require.Equal(f, expectedRows, f.scanRows(sourceName))
		_, err := f.client.Table("copy").Describe(f.Context())
		require.ErrorIs(f, err, client.ErrTableNotFound)
		require.Empty(f, f.listSnapshots())
	})
}

func TestRefusals(t *testing.T) {
	runWithTable(t, func(f fixture) {
		f.requireRestoreFailure("copy", RestoreOptions{}, "has no complete backup")
		f.writeRows(0, 1, 1<<20)
		f.createBackup()
		f.requireRestoreFailure(sourceName, RestoreOptions{}, "already exists")
		f.requireRestoreFailure("a b", RestoreOptions{}, "table name")
		f.setFamily(client.Family{Name: "m", MaxVersions: 1})
		f.requireRestoreFailure(sourceName, RestoreOptions{MayReplaceRows: true}, "max_versions=2")
		_, err := Create(f.Context(), f.client, sourceName, objectstore.Directory(filepath.Join(f.store.String(), backupfile.Directory)), Options{})
		require.ErrorContains(f, err, "new or empty directory")

		time.Sleep(20 * time.Second) // The files that precede the change of limits are collected.
		for _, disk := range f.cluster.Disks {
			const capacityBytes = 1 << 40
			disk.SetCapacity(capacityBytes)
			space, err := disk.GetSpace(memcluster.DataDirectory)
			require.NoError(f, err)
			disk.SetCapacity(capacityBytes - space.FreeBytes + 100<<10)
		}
		time.Sleep(15 * time.Second)
		f.requireRestoreFailure("copy", RestoreOptions{}, "the restore needs")
	})
}

// The integration tests compare the rows of the samples.
func TestVersion1RestoreTakesARangeAndReportsDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startCluster(t, objectstore.Directory(t.TempDir()))
		require.NoError(t, os.CopyFS(f.store.String(), os.DirFS("../../testing/integration/testdata/v0.2.0/backup")))
		rows := f.restoreRows("all", RestoreOptions{})
		require.Equal(t, rows[3:9], f.restoreRows("part", RestoreOptions{Keys: client.Range{Start: rows[3].Key, End: rows[9].Key}}))
		f.requireRestoreFailure("all", RestoreOptions{MayReplaceRows: true}, "already exists")
		for _, name := range []string{"part-001.rows", "manifest.json"} {
			path := filepath.Join(f.store.String(), name)
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			content[50] ^= 1
			require.NoError(t, os.WriteFile(path, content, 0o600))
			_, err = Restore(t.Context(), f.client, "damaged", f.store, RestoreOptions{})
			require.ErrorIs(t, err, client.ErrCorrupt)
			require.ErrorContains(t, err, name)
		}
		_, err := f.client.Table("damaged").Describe(t.Context())
		require.ErrorIs(t, err, client.ErrTableNotFound)
	})
}
