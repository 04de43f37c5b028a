package server_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/server"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
)

const smallDiskBytes, fillValueBytes = 32 << 20, 32 << 10

var smallDisks = memcluster.Options{ConfigureServer: func(config *server.Config) { config.FS.(*memfs.FS).SetCapacity(smallDiskBytes) }}

func formatFillKey(index int) string { return fmt.Sprintf("row%05d", index) }

func newRandomValue(sizeBytes int) string {
	value := make([]byte, sizeBytes)
	_, _ = rand.Read(value)
	return string(value)
}

// fillDisks writes until the refusal has lasted for 30 s, and returns the number of rows and the status.
func (f *fixture) fillDisks() (rowCount int, status client.Status) {
	require.NoError(f.t, f.client.SetSettings(f.t.Context(), client.Settings{}))
	for refusalCount := 0; refusalCount < 300 || status.ReadOnlyRegionCount < status.RegionCount; time.Sleep(100 * time.Millisecond) {
		_, err := f.table.Mutate(f.t.Context(), newPut(formatFillKey(rowCount), newRandomValue(fillValueBytes)))
		if err == nil {
			rowCount, refusalCount = rowCount+1, 0
			continue
		}
		require.ErrorIs(f.t, err, client.ErrNoSpace)
		require.NotErrorIs(f.t, err, client.ErrOutcomeUnknown)
		require.ErrorContains(f.t, err, "the disk is full on server-")
		refusalCount++
		if refusalCount >= 300 {
			require.Less(f.t, refusalCount, 600, status.Summary)
			status = f.getStatus()
		}
	}
	return rowCount, status
}

func (f *fixture) getStatus() client.Status {
	status, err := f.client.GetStatus(f.t.Context())
	require.NoError(f.t, err)
	return status
}

func sumFreeBytes(status client.Status) (freeBytes uint64) {
	for _, server := range status.Servers {
		freeBytes += server.DiskFreeBytes
	}
	return freeBytes
}

func TestFullDisksRefuseWritesUntilDataIsRemoved(t *testing.T) {
	for name, removeData := range map[string]func(f *fixture, rowCount int) error{
		"range": func(f *fixture, rowCount int) error {
			return f.table.DeleteRange(f.t.Context(), client.Range{End: []byte(formatFillKey(rowCount / 2))})
		},
		"every second row": func(f *fixture, rowCount int) error {
			for index := 0; index < rowCount; index += 2 {
				f.mutateRow(client.NewMutation([]byte(formatFillKey(index))).DeleteRow())
			}
			return nil
		},
		"TTL": func(f *fixture, _ int) error {
			return f.table.Alter(f.t.Context(), client.TableChange{SetFamilies: []client.Family{{Name: family, MaxVersions: 1, TTL: time.Minute}}})
		},
		"drop": func(f *fixture, _ int) error {
			defer f.createTable(f.client)
			return f.table.Purge(f.t.Context())
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, smallDisks, func(t *testing.T, f *fixture) {
				rowCount, status := f.fillDisks()
				require.Greater(t, 3*rowCount*fillValueBytes, serverCount*smallDiskBytes/2, "the rows fill half of the disks")
				require.Regexp(t, `^unavailable: free disk space .* cannot be written`, status.Summary)
				require.Less(t, len(status.Summary), 250)
				require.Regexp(t, `server-.* full disk`, status.Details[0])
				for _, server := range status.Servers {
					require.Empty(t, server.Impairment)
					require.Greater(t, server.DiskFreeBytes, uint64(0))
				}
				require.Len(t, f.getValue(formatFillKey(rowCount-1)), fillValueBytes)

				startTime := time.Now()
				require.NoError(t, removeData(f, rowCount))
				for err := client.ErrNoSpace; err != nil; time.Sleep(time.Second) {
					require.ErrorIs(t, err, client.ErrNoSpace)
					require.Less(t, time.Since(startTime), time.Minute)
					_, err = f.table.Mutate(t.Context(), newPut("next", "value"))
				}
				time.Sleep(time.Minute)
				require.Greater(t, sumFreeBytes(f.getStatus()), sumFreeBytes(status)+uint64(rowCount*fillValueBytes), "two thirds of the removed bytes are free")
			})
		})
	}
}

func TestOneFullDiskRefusesNoWrite(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		disk := f.Disks[f.findOwner("row")]
		disk.SetCapacity(smallDiskBytes)
		filler, err := disk.CreateFile("/filler")
		require.NoError(t, err)
		_, err = filler.Write(make([]byte, smallDiskBytes*7/8))
		require.NoError(t, errors.Join(err, filler.Close()))
		time.Sleep(5 * time.Second)
		require.Contains(t, f.getStatus().Summary, "has a full disk")
		for index := range 20 {
			f.mutateRow(newPut(formatFillKey(index), newRandomValue(fillValueBytes)))
			require.NoError(t, f.table.Flush(t.Context()))
		}
	})
}

func (f *fixture) countFiles() uint64 {
	regions, err := f.table.ListRegions(f.t.Context())
	require.NoError(f.t, err)
	return regions[0].FileCount
}

// corruptOnlyFile overwrites 8 bytes of each copy, at the offset that getOffset returns.
func (f *fixture) corruptOnlyFile(getOffset func(copyIndex int) int64) {
	directory, copyCount := path.Join(memcluster.DataDirectory, "files"), 0
	for _, disk := range f.Disks {
		names, err := disk.ListDirectory(directory)
		require.NoError(f.t, err)
		for _, name := range names {
			file, err := disk.OpenFile(path.Join(directory, name))
			require.NoError(f.t, err)
			_, err = file.WriteAt([]byte("????????"), getOffset(copyCount))
			require.NoError(f.t, errors.Join(err, file.Close()))
			copyCount++
		}
	}
	require.Equal(f.t, 3, copyCount)
}

func (f *fixture) flushRandomRows(prefix string, rowCount int) {
	for index := range rowCount {
		f.mutateRow(newPut(prefix+formatFillKey(index), newRandomValue(16<<10)))
	}
	require.NoError(f.t, f.table.Flush(f.t.Context()))
}

func TestBlockWithoutAnIntactCopyStopsOnlyItsOwnCompaction(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		f.flushRandomRows("", 10)
		f.corruptOnlyFile(func(int) int64 { return 64 << 10 })
		for index := range 40 {
			f.flushRandomRows(fmt.Sprint("next", index), 10)
			time.Sleep(2 * time.Second)
		}
		require.Less(t, f.countFiles(), uint64(12))
		status := f.getStatus()
		require.Regexp(t, `^degraded: restore .*no copy of a block is intact`, status.Summary)
		require.Regexp(t, `^Repair cannot help region \d+ of table meters`, status.Details[0])

		require.ErrorIs(t, f.table.Compact(t.Context()), client.ErrCorrupt)
		require.NoError(t, f.table.DeleteRange(t.Context(), client.Range{}))
		require.NoError(t, f.table.Compact(t.Context()))
		f.waitUntil("the cluster is healthy", func() bool { return strings.HasPrefix(f.getStatus().Summary, "healthy") })
	})
}

func TestFileWithDamageInDifferentBlocksOfEveryCopyIsRewritten(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		f.flushRandomRows("", 200)
		f.corruptOnlyFile(func(copyIndex int) int64 { return int64(copyIndex)<<20 + 100 })
		time.Sleep(3 * time.Minute)
		require.Contains(t, f.getStatus().Summary, "healthy")
		require.Len(t, f.scanTable(), 200)
	})
}

func TestSmallIngestionsWaitForCompaction(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		require.NoError(t, f.client.SetSettings(t.Context(), client.Settings{BalancerPaused: true, CompactionPaused: true}))
		ingestRow := func(index int) error {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			return f.table.Ingest(ctx, newRun(newPut(formatFillKey(index), "value")))
		}
		var err error
		rowCount := 0
		for ; err == nil; rowCount++ {
			require.Less(t, rowCount, 100)
			err = ingestRow(rowCount)
		}
		require.ErrorContains(t, err, "files are waiting for a compaction")
		require.NoError(t, f.client.SetSettings(t.Context(), client.Settings{BalancerPaused: true}))
		for index := range 500 {
			require.NoError(t, ingestRow(index))
			require.Less(t, f.countFiles(), uint64(100))
		}
		require.Len(t, f.scanTable(), 500)
	})
}
