package region_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

func TestStandbyLoadsTheIndexOfALargeFileOnlyAfterItsPromotion(t *testing.T) {
	const rowCount = 140_000
	// With a block for each row, even regular keys have a large index.
	runWithStandby(t, region.Config{BlockBytes: 1}, func(h *harness) {
		ingestion := h.beginIngestion(rowCount, setCell("q", "v"))
		require.NoError(h.t, ingestion.Commit(newRequestID(startTime, 1), nil))
		ingestion.Release()
		h.updateStandby()
		h.advanceTime(time.Second)
		successor, _ := h.GetSuccessor()
		require.Less(h.t, successor.GetCounters().Cache.ReservedBytes, h.Engine.GetCounters().Cache.ReservedBytes/20)

		h.promoteStandby()
		require.Equal(h.t, "v", h.getValues(formatKey(0)))
		h.advanceTime(time.Second)
		readCount := h.Files.GetReadCount()
		require.Equal(h.t, "v", h.getValues(formatKey(rowCount-1)))
		require.Equal(h.t, readCount+1, h.Files.GetReadCount())
	})
}

func TestCacheGivesUpTheMemoryOfOpenFiles(t *testing.T) {
	const fileCount, minFileBytes = 200, 1000
	runWithDefaultRegion(t, func(h *harness) {
		h.putRows(0, 1, "value")
		h.flushRegion()
		manifest := proto.CloneOf(h.region.GetManifest())
		manifest.Logs, manifest.Files = nil, slices.Repeat(manifest.Files, fileCount)
		h.advanceTime(time.Second)
		initialBytes := h.Engine.GetCounters().Cache.ReservedBytes
		opened, err := h.Engine.Open(h.t.Context(), &pb.Route{RegionId: 99}, manifest, nil)
		require.NoError(h.t, err)
		h.advanceTime(time.Second)
		require.Greater(h.t, h.Engine.GetCounters().Cache.ReservedBytes, initialBytes+fileCount*minFileBytes)
		opened.Close()
		h.advanceTime(time.Second)
		require.LessOrEqual(h.t, h.Engine.GetCounters().Cache.ReservedBytes, initialBytes)
	})
}

func TestChangeOfReplicasReloadsNoIndexAndNoRequestID(t *testing.T) {
	runWithStandby(t, region.Config{}, func(h *harness) {
		require.NoError(h.t, h.submitMutation(newRequestID(startTime, 1), "key", setCell("q", "v")).err)
		h.flushRegion()
		h.updateStandby()
		h.advanceTime(time.Second)
		readCount := h.Files.GetReadCount()
		require.NoError(h.t, h.region.UpdateManifest(h.t.Context(), func(manifest *pb.Manifest) {
			manifest.Files[0].File.ReplicaServerIds = []uint64{7, 8, 9}
		}))
		h.updateStandby()
		h.advanceTime(time.Second)
		require.Equal(h.t, readCount, h.Files.GetReadCount())
	})
}

func TestNewFeedWaitsUntilTheStandbyOfAMoveExpires(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		_, standbys := h.GetSuccessor()
		require.NoError(h.t, standbys.WarmRegion(h.t.Context(), h.region.Route, h.region.GetManifest()))
		update := h.BuildUpdate(h.region)
		require.ErrorIs(h.t, standbys.ApplyUpdate(h.t.Context(), update), region.ErrNoStandby)
		h.advanceTime(region.StandbyLifetime + time.Second)
		require.NoError(h.t, standbys.ApplyUpdate(h.t.Context(), update))
	})
}
