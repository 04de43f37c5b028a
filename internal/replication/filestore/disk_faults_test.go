package filestore

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/vfs"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

type readOnlyFS struct{ vfs.FS }

func (readOnlyFS) OpenFile(string) (vfs.File, error) { return nil, syscall.EROFS }

func TestCopyOnAReadOnlyFileSystemIsReadable(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		file := c.addRegion(1, 2, 3).flushFile(100, nil)
		c.killNode(1)
		c.killNode(3)
		c.configure = func(config *Config) { config.FS = readOnlyFS{config.FS} }
		c.startNode(2, c.killNode(2))
		reader := c.nodes[2].store.OpenFile(file)
		defer reader.Close()
		require.NoError(t, c.readRange(reader, file, 0, 100))
		time.Sleep(3 * scrubPassInterval)
		require.Zero(t, c.nodes[2].store.GetCounters().DamagedCopyCount)
	})
}

func TestTruncatedCopyIsRepairedAfterTheStart(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		region := c.addRegion(1, 2, 3)
		file := region.flushFile(1000, nil)
		disk := c.killNode(2)
		handle, err := disk.CreateFile(formatCopyPath(file))
		require.NoError(t, err)
		_, err = handle.Write(c.contents[getFileID(file)][:500])
		require.NoError(t, err)
		c.startNode(2, disk)
		response, err := c.nodes[2].store.serveCheckCopies(t.Context(), &pb.CheckCopiesRequest{Files: []*pb.FileKey{NewCopyKey(file)}})
		require.NoError(t, err)
		require.Len(t, response.MissingFiles, 1)
		time.Sleep(scrubPassInterval * 3 / 4)
		region.requireConverged()
	})
}

func TestCompactionFitsADiskThatWasFilledWithoutAReserve(t *testing.T) {
	const capacityBytes = 100 << 20
	var monitor spaceMonitor
	reserveChunk := func(purpose pb.FilePurpose) error {
		return monitor.reserveChunk(&pb.WriteChunkRequest{Purpose: purpose, Data: make([]byte, chunkBytes)})
	}
	monitor.recordSample(vfs.Space{CapacityBytes: capacityBytes, FreeBytes: 5 * chunkBytes}, 0)
	require.Error(t, reserveChunk(pb.FilePurpose_FILE_PURPOSE_BULK))
	for range 2 {
		require.NoError(t, reserveChunk(pb.FilePurpose_FILE_PURPOSE_COMPACTION))
	}
	require.ErrorContains(t, reserveChunk(pb.FilePurpose_FILE_PURPOSE_COMPACTION), "the disk is full", "half remains for the log")
}

func TestFullDiskAcceptsTheCompactionOfTheLargestRegion(t *testing.T) {
	chunk := &pb.WriteChunkRequest{Purpose: pb.FilePurpose_FILE_PURPOSE_COMPACTION, Data: make([]byte, chunkBytes)}
	for _, capacityBytes := range []int64{1 << 30, 64 << 30, 128 << 30, 512 << 30, 1e12, 4e12, 16e12} {
		var monitor spaceMonitor
		monitor.recordSample(vfs.Space{CapacityBytes: capacityBytes, FreeBytes: capacityBytes}, 0)
		monitor.recordSample(vfs.Space{CapacityBytes: capacityBytes, FreeBytes: getReserveBytes(capacityBytes)}, 0)
		require.EqualValues(t, pb.DiskState_DISK_STATE_FULL, monitor.state.Load())
		for ; chunk.Offset < uint64(min(capacityBytes/64, 8<<30)); chunk.Offset += chunkBytes {
			require.NoError(t, monitor.reserveChunk(chunk), "capacityBytes=%d, offset=%d", capacityBytes, chunk.Offset)
		}
		chunk.Offset = 0
	}
}
