package region_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/testing/regiontest"
)

// emptyRegion leaves only a file with the request id of the deletion.
func (h *harness) emptyRegion(emptied *regiontest.Region) {
	clusterTime, _ := h.clusterClock.ReadTime()
	_, err := emptied.ApplyDeleteRange(newRequestID(clusterTime, 1), row.Range{Start: emptied.Route.StartKey, End: emptied.Route.EndKey})
	require.NoError(h.t, err)
	h.runScheduler(2 * time.Second)
	require.Len(h.t, emptied.GetManifest().Files, 1)
	require.True(h.t, emptied.GetManifest().Files[0].HasOnlyRequests)
}

// Each seed draws the windows in which each of two regions has rows, and whether one is emptied before they merge.
func TestMergeOfRegionsKeepsTheWindowsOfBoth(t *testing.T) {
	const windowCount = 12
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runWithRegion(t, windowConfig, &pb.Family{MaxVersions: 1}, func(h *harness) {
				random := rand.New(rand.NewPCG(seed, 2017))
				left, right, err := h.SplitRegion(h.region, []byte(formatReadingKey(1, 0)))
				require.NoError(t, err)
				halves, emptiedIndex := []*regiontest.Region{left, right}, int(seed%3)
				hasRows, expectedKeys := map[int]bool{}, []string{}
				for window := range windowCount {
					h.clock.AddDuration(windowDuration)
					for index, half := range halves {
						if key := formatReadingKey(index, window); window == index || random.IntN(3) > 0 {
							h.region = half
							h.applyOperations(key, setCell("q", generateValue(windowBytes)))
							h.flushRegion()
							if index != emptiedIndex {
								hasRows[window], expectedKeys = true, append(expectedKeys, key)
							}
						}
					}
				}
				var keptNumbers []uint64
				if emptiedIndex < len(halves) {
					h.emptyRegion(halves[emptiedIndex])
					h.region = halves[1-emptiedIndex]
					keptNumbers = h.listFileNumbers()
				}
				h.setRegion(h.CoalesceRegions(left, right))
				h.clock.AddDuration(windowDuration / 2)
				h.runScheduler(2 * time.Minute)
				require.InDelta(t, len(hasRows), h.getFileCount(), 1, "the newest window may have a file of each region")
				require.Subset(t, h.listFileNumbers(), keptNumbers)
				require.ElementsMatch(t, expectedKeys, listKeys(t, h.region))
			})
		})
	}
}

func TestHistoryThatIsImportedIntoAnEmptiedRegionHasWindows(t *testing.T) {
	const windowCount = 10
	runWithRegion(t, windowConfig, &pb.Family{MaxVersions: 1}, func(h *harness) {
		h.writeWindows(1)
		h.emptyRegion(h.region)
		for window := range int64(windowCount) {
			h.ingestRow(formatReadingKey(0, int(window)), setVersion("q", startTime-(windowCount-window)*windowDuration.Microseconds(), generateValue(windowBytes)))
		}
		h.runScheduler(2 * time.Minute)
		require.Equal(h.t, windowCount, h.getFileCount())
	})
}
