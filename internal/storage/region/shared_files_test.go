package region_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/storage/compaction"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

// rewriteAsShared makes the files at indexes a small part of a split, and calls RewriteSharedFiles.
func (h *harness) rewriteAsShared(indexes ...int) {
	require.NoError(h.t, h.region.UpdateManifest(h.t.Context(), func(manifest *pb.Manifest) {
		for _, index := range indexes {
			manifest.Files[index].ReferencedBytes /= 8
		}
	}))
	require.NoError(h.t, h.region.RewriteSharedFiles(h.t.Context()))
}

func (h *harness) flushVersions(values ...string) {
	for _, value := range values {
		h.applyOperations("r", setCell("q", value))
		h.flushRegion()
	}
}

// See journal/bug-W620-move-divides-schema-group.md.
func TestRewriteOfSharedFilesKeepsTheGroupOfASchemaChange(t *testing.T) {
	for _, index := range []int{2, 1, 0} {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			runWithRegion(t, region.Config{}, &pb.Family{MaxVersions: 1}, func(h *harness) {
				h.flushVersions("v1", "v2", "v3")
				require.NoError(h.t, h.region.SetSchema(h.t.Context(), newSchema(2, &pb.Family{MaxVersions: 5})))
				h.flushVersions("v4")
				h.rewriteAsShared(index, 3)
				require.EqualValues(h.t, 1, h.Engine.GetCounters().CompactionCount, "only the file after the change")
				for _, next := range []func(){h.restartRegion, h.compactRegion, func() {}} {
					require.Equal(h.t, "v4 v3", h.getValues("r"))
					next()
				}
			})
		})
	}
}

func TestRewriteOfSharedFilesKeepsARequestedCompaction(t *testing.T) {
	runWithRegion(t, region.Config{}, &pb.Family{MaxVersions: 1}, func(h *harness) {
		h.flushVersions("v1", "v2")
		require.NoError(h.t, h.region.MarkForCompaction(h.t.Context(), true))
		h.rewriteAsShared(0, 1)
		require.NoError(h.t, h.region.CompactMarkedFiles())
		require.Len(h.t, h.region.GetManifest().Files, 1)
	})
}

func TestCompactionRefusesAPartOfTheGroupOfASchemaChange(t *testing.T) {
	runWithRegion(t, region.Config{}, &pb.Family{MaxVersions: 1}, func(h *harness) {
		h.flushVersions("v1", "v2")
		require.NoError(h.t, h.region.SetSchema(h.t.Context(), newSchema(2, &pb.Family{MaxVersions: 5})))
		for _, inputs := range []compaction.Interval{{Start: 0, End: 1}, {Start: 1, End: 2}} {
			require.ErrorIs(h.t, h.region.CompactInterval(h.t.Context(), inputs), region.ErrInvalid)
		}
		require.Equal(h.t, "v2", h.getValues("r"))
	})
}
