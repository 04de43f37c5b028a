package region_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

// writeBacklog writes a file of 1,000 large rows, and 20 files that each overwrite
// one of them and delete another.
func (h *harness) writeBacklog() {
	h.putRows(0, 1000, strings.Repeat("v", 200))
	h.flushRegion()
	for index := range 20 {
		h.applyOperations(formatKey(index), setCell("q", fmt.Sprint(index)))
		h.applyOperations(formatKey(500+index), deleteRow())
		h.flushRegion()
	}
}

// readBacklog checks the rows of writeBacklog, and lets the scheduler react.
func (h *harness) readBacklog() {
	require.Len(h.t, listKeys(h.t, h.region), 980)
	require.Equal(h.t, "7", h.getValues(formatKey(7)))
	require.Empty(h.t, h.getCells(formatKey(507)))
	h.advanceTime(time.Second)
}

func (h *harness) listSourceNames() (names []string) {
	view := h.region.AcquireView()
	defer view.Release()
	view.Trace = &region.Trace{}
	require.NoError(h.t, view.Get([]byte("absent"), nil, &row.PageBuilder{}, true))
	for _, source := range view.Trace.Sources {
		names = append(names, source.Name)
	}
	return names
}

func TestBacklogIsMergedInMemoryWhileItIsRead(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		h.writeBacklog()
		h.advanceTime(time.Second)
		require.Zero(h.t, h.Engine.GetCounters().MergedBytes, "nothing has read the backlog")
		writtenBytes := h.Files.GetWrittenBytes()
		h.readBacklog()
		require.Equal(h.t, []string{"memtable", "21 files, merged in memory"}, h.listSourceNames())
		require.Equal(h.t, writtenBytes, h.Files.GetWrittenBytes())
		counters := h.Engine.GetCounters()
		require.Greater(h.t, counters.Cache.ReservedBytes, counters.MergedBytes)

		h.applyOperations(formatKey(7), setCell("q", "7"))
		h.flushRegion()
		h.readBacklog()
		require.Equal(h.t, []string{"memtable", "file 0-22", "21 files, merged in memory"}, h.listSourceNames())

		h.advanceTime(2 * time.Minute)
		require.Len(h.t, h.listSourceNames(), 23)
		require.Less(h.t, h.Engine.GetCounters().Cache.ReservedBytes, counters.MergedBytes)
	})
}

func TestOnlyTheNewestFilesAreMergedIfMemoryIsShort(t *testing.T) {
	runWithRegion(t, region.Config{MergedBytes: 100 << 10}, &pb.Family{MaxVersions: 1}, func(h *harness) {
		h.writeBacklog()
		h.readBacklog()
		require.Equal(h.t, []string{"memtable", "20 files, merged in memory", "file 0-1"}, h.listSourceNames())
		h.readBacklog()
		h.compactRegion()
		require.Zero(h.t, h.Engine.GetCounters().MergedBytes)
		h.readBacklog()
	})
}
