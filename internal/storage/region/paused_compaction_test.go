package region_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

func TestPauseDoesNotKeepManyTombstonesOfOneRow(t *testing.T) {
	runWithRegion(t, region.Config{MemoryBytes: 64 << 20}, &pb.Family{MaxVersions: 1}, func(h *harness) {
		h.applyOperations("queue", setCell("live", "v"))
		h.flushVersions("1", "2", "3", "4", "5")
		h.advanceTime(time.Minute)
		require.Equal(h.t, 5, h.getFileCount(), "compaction is paused")
		var deletions []row.Operation
		for index := range 1500 {
			deletions = append(deletions, row.Operation{Kind: row.DeleteColumn, Family: []byte("f"), Qualifier: fmt.Appendf(nil, "%01000d", index)})
		}
		h.applyOperations("queue", deletions...)
		h.flushRegion()
		h.advanceTime(time.Second)
		require.Equal(h.t, 1, h.getFileCount())
	})
}

func TestLargeManifestIsCompactedDuringAPauseAndRefusesWritesAtItsLimit(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		h.applyOperations("key", setCell("q", "v"))
		h.flushRegion()
		growManifest := func(sizeBytes int) {
			require.NoError(h.t, h.region.UpdateManifest(h.t.Context(), func(manifest *pb.Manifest) {
				reference := manifest.Files[0]
				reference.EndKey = slices.Repeat([]byte("z"), 4000)
				manifest.Files = slices.Repeat([]*pb.FileReference{reference}, sizeBytes/proto.Size(reference))
			}))
			h.advanceTime(time.Second)
		}
		growManifest(region.MaxManifestBytes * 3 / 4)
		h.advanceTime(time.Minute)
		require.Less(h.t, proto.Size(h.region.GetManifest()), region.MaxManifestBytes/2)

		permits := make(chan struct{})
		h.Files.SetFinishHook(func(context.Context) error { <-permits; return nil })
		growManifest(region.MaxManifestBytes * 5 / 4)
		require.ErrorIs(h.t, h.submitMutation(row.RequestID{}, "key", deleteRow()).err, region.ErrOverloaded)
		close(permits)
		h.advanceTime(time.Minute)
		require.Equal(h.t, "v", h.getValues("key"))
		h.applyOperations("key", deleteRow())
	})
}
