package filestore

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/vfs"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
)

// newDiskWithCopy returns a disk that has random content for the zero fileID.
func newDiskWithCopy(t testing.TB, config Config, sizeBytes int) (_ *disk, content []byte) {
	d, content := newDisk(config), make([]byte, sizeBytes)
	t.Cleanup(d.handles.closeAll)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content) // never fails
	require.NoError(t, config.FS.CreateDirectory(config.Directory))
	require.NoError(t, d.writeFile(fileID{}.formatCopyName(), content, 0))
	return d, content
}

func TestBulkReadsLeaveTheQueueToPointReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := memfs.New()
		d, content := newDiskWithCopy(t, Config{FS: files, Directory: "/files"}, bulkReadBytes+10)
		var startedCount atomic.Int64
		resumed := make(chan struct{})
		files.SetFault(func(operation memfs.Operation, _ string) error {
			if operation == memfs.OperationRead {
				startedCount.Add(1)
				<-resumed
			}
			return nil
		})
		var readers sync.WaitGroup
		startRead := func(length int) {
			readers.Go(func() {
				buffer := make([]byte, length)
				assert.NoError(t, d.readCopy(fileID{}, buffer, 1))
				assert.Equal(t, content[1:][:length], buffer)
			})
			synctest.Wait()
		}
		for range maxConcurrentReadCount {
			startRead(len(content) - 1)
		}
		assert.EqualValues(t, maxBulkReadCount, startedCount.Load())
		startRead(maxPointReadBytes)
		assert.EqualValues(t, maxBulkReadCount+1, startedCount.Load())
		close(resumed)
		readers.Wait()
	})
}

// BenchmarkPointReadBesideBulkReads needs a temporary directory on a disk.
func BenchmarkPointReadBesideBulkReads(b *testing.B) {
	const fileBytes, bulkReaderCount = 256 << 20, 32
	d, _ := newDiskWithCopy(b, Config{FS: vfs.OS{}, Directory: b.TempDir(), BypassPageCache: true}, fileBytes)
	readAtRandomOffset := func(buffer []byte) {
		assert.NoError(b, d.readCopy(fileID{}, buffer, rand.Int64N(fileBytes-bulkReadBytes)))
	}
	for _, slotCount := range []int{1, 2, maxBulkReadCount, 8, bulkReaderCount} {
		b.Run(fmt.Sprintf("slots=%d", slotCount), func(b *testing.B) {
			d.bulkReadSlots = make(chan struct{}, slotCount)
			d.readBytes.Store(0)
			var isDone atomic.Bool
			var readers sync.WaitGroup
			for range bulkReaderCount {
				readers.Go(func() {
					for buffer := make([]byte, bulkReadBytes); !isDone.Load(); {
						readAtRandomOffset(buffer)
					}
				})
			}
			var latencies []time.Duration
			for buffer := make([]byte, 1<<10); b.Loop(); {
				startTime := time.Now()
				readAtRandomOffset(buffer)
				latencies = append(latencies, time.Since(startTime))
			}
			isDone.Store(true)
			readers.Wait()
			slices.Sort(latencies)
			b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(d.readBytes.Load())/1e6/b.Elapsed().Seconds(), "MB/s")
		})
	}
}

func TestCallersDuringADirectorySyncShareTheNextOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs, syncCount := memfs.New(), 0
		require.NoError(t, fs.CreateDirectory("/files"))
		d := newDisk(Config{FS: fs, Directory: "/files"})
		fs.SetFault(func(memfs.Operation, string) error {
			syncCount++
			time.Sleep(time.Second)
			return nil
		})
		var callers sync.WaitGroup
		for range 5 {
			callers.Go(func() { assert.NoError(t, d.syncDirectory()) })
			synctest.Wait()
		}
		callers.Wait()
		require.Equal(t, 2, syncCount)
	})
}
