package region_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

// A restore that lists the files of the region's latest snapshot doubles their number.
func TestRepeatedRestoresDoNotMultiplyFiles(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		h.putRows(0, 10, "restored")
		h.flushRegion()
		for round := range uint64(10) {
			snapshot := h.region.GetManifest()
			h.putRows(0, 20, "later")
			err := h.restoreRange(h.region, newRequestID(startTime, round<<32), row.Range{Start: []byte(formatKey(5))}, snapshot)
			require.NoError(h.t, err)
			require.Equal(h.t, "later", h.getValues(formatKey(4)))
			require.Equal(h.t, "restored", h.getValues(formatKey(5)))
			require.Len(h.t, listKeys(t, h.region), 10)
		}
		require.Less(h.t, h.getFileCount(), 100)
	})
}

func TestRestoreUnderHeldExpiryReturnsNoExpiredCell(t *testing.T) {
	runWithRegion(t, region.Config{}, &pb.Family{MaxVersions: 1, TtlMicroseconds: 60 * second}, func(h *harness) {
		source := h.region
		h.applyOperations("expired", setCell("q", "v"))
		h.flushRegion()
		h.setRegion(h.CreateRegion(row.Range{}, source.GetManifest().Schema))
		h.applyOperations("unaffected", setCell("q", "v"))
		target := h.region

		h.clock.SetMicroseconds(startTime + 90*second)
		h.region = source
		h.applyOperations("restored", setCell("q", "v"))
		h.flushRegion()
		require.Equal(h.t, []string{"restored"}, listKeys(h.t, source))

		h.clusterClock.IsExpiryFrozen.Store(true)
		h.region = target
		h.applyOperations("unaffected", setCell("q", "v")) // The TTL clock of target stays at startTime.
		err := h.restoreRange(target, newRequestID(startTime+90*second, 1), row.Range{End: []byte("s")}, source.GetManifest())
		require.NoError(h.t, err)
		require.Equal(h.t, []string{"restored", "unaffected"}, listKeys(h.t, target))
	})
}

func TestRestoreUnderHeldExpiryExpiresNoCellOutsideItsRange(t *testing.T) {
	for ttl, expectedKeys := range map[int64][]string{60 * second: {"live", "unaffected"}, 200 * second: {"live", "middle", "unaffected"}} {
		runWithRegion(t, region.Config{}, &pb.Family{MaxVersions: 1, TtlMicroseconds: 60 * second}, func(h *harness) {
			for key, offset := range map[string]int64{"expired": 0, "middle": 200 * second, "live": 400 * second, "unaffected": 0} {
				h.applyOperations(key, setVersion("q", startTime+offset, "v"))
			}
			h.flushRegion()
			snapshot := h.region.GetManifest()
			h.clusterClock.IsExpiryFrozen.Store(true)
			h.clusterClock.CheckpointTime.Store(startTime + 300*second)
			h.clock.SetMicroseconds(startTime + day)
			require.NoError(h.t, h.region.SetSchema(h.t.Context(), newSchema(2, &pb.Family{MaxVersions: 1, TtlMicroseconds: ttl})))
			err := h.restoreRange(h.region, newRequestID(startTime+day, 1), row.Range{End: []byte("s")}, snapshot)
			require.NoError(h.t, err)
			for _, interrupt := range interruptions[:3] {
				interrupt(h)
				require.Equal(h.t, expectedKeys, listKeys(h.t, h.region))
			}
		})
	}
}
