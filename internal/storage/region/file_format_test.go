package region_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/storage/blockcache"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
	"github.com/kobalt-grid/regiondb/internal/storage/sstable"
)

func (h *harness) listFormatVersions() (versions []uint32) {
	for _, reference := range h.region.GetManifest().Files {
		reader := sstable.Open(h.Files.OpenFile(reference.File), reference, blockcache.New(0))
		version, err := reader.GetFormatVersion()
		require.NoError(h.t, err)
		reader.Close()
		versions = append(versions, version)
	}
	return versions
}

func (h *harness) commitIngestion(rowCount int, requestNumber uint64) {
	ingestion := h.beginIngestion(rowCount, setCell("q", "ingested"))
	defer ingestion.Release()
	require.NoError(h.t, ingestion.Commit(newRequestID(startTime, requestNumber), nil))
}

func TestFilesGetVersion4OnlyAtClusterVersion4(t *testing.T) {
	var version clusterversion.Cache
	runWithRegion(t, region.Config{GetClusterVersion: version.Get}, &pb.Family{MaxVersions: 1}, func(h *harness) {
		for round, expected := range []uint32{3, 4} {
			h.commitIngestion(2000, uint64(1+round))
			h.putRows(0, 100, "written")
			h.flushRegion()
			require.Equal(h.t, []uint32{3, expected, expected}[1-round:], h.listFormatVersions())
			h.compactRegion()
			require.Equal(h.t, []uint32{expected}, h.listFormatVersions())
			require.Equal(h.t, "written", h.getValues(formatKey(99)))
			require.Len(h.t, listKeys(h.t, h.region), 2000)
			version.Raise(clusterversion.V4)
		}
	})
}

func TestCellsOfCopiedBlocksExpireFromTheDisk(t *testing.T) {
	runWithRegion(t, region.Config{}, &pb.Family{MaxVersions: 1, TtlMicroseconds: 3600 * second}, func(h *harness) {
		h.putRows(0, 5120, "v")
		h.flushRegion()
		h.compactRegion()
		expected := h.region.GetManifest().Files[0]
		h.compactRegion()
		copied := h.region.GetManifest().Files[0]
		require.NotEqual(h.t, expected.File.Number, copied.File.Number)
		require.Equal(h.t, expected.ExpiryTimestamp, copied.ExpiryTimestamp)
		require.Equal(h.t, expected.LastExpiryTimestamp, copied.LastExpiryTimestamp)
		h.clock.AddDuration(2 * time.Hour)
		h.Engine.SetCompactionPaused(false)
		h.advanceTime(2 * time.Second)
		require.Zero(h.t, h.getFileCount())
	})
}

func TestEachFamilyOfACopiedBlockExpiresFromTheDisk(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		schema := &pb.Schema{Version: 2, Families: []*pb.Family{{Name: "f", MaxVersions: 1}, {Name: "g", TtlMicroseconds: hour}}}
		require.NoError(h.t, h.region.SetSchema(h.t.Context(), schema))
		for index := range 5120 {
			expiring := setCell("q", strconv.Itoa(index*index*7919%1_000_003))
			expiring.Family = []byte("g")
			h.applyOperations(formatKey(index), setCell("q", "kept"), expiring)
		}
		h.compactRegion()
		h.compactRegion()
		initialBytes := h.getFileBytes()
		h.clock.AddDuration(2 * time.Hour)
		h.runScheduler(2 * time.Second)
		require.Less(h.t, h.getFileBytes(), initialBytes/4)
		require.Equal(h.t, "kept", h.getValues(formatKey(0)))
	})
}
