package region_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
	"github.com/kobalt-grid/regiondb/internal/testing/regiontest"
)

// undecidedLogs withholds every record but the first.
type undecidedLogs struct{ regiontest.Logs }

func (l undecidedLogs) Replay(ctx context.Context, source *pb.LogSource, regionID, afterSequence uint64, apply, withhold func(uint64, []byte) error) error {
	return l.Logs.Replay(ctx, source, regionID, afterSequence, func(sequence uint64, payload []byte) error {
		if sequence > 1 {
			return withhold(sequence, payload)
		}
		return apply(sequence, payload)
	}, nil)
}

func TestCellThatAnUndecidedRecordExpiredDoesNotReturn(t *testing.T) {
	runWithRegion(t, region.Config{}, &pb.Family{MaxVersions: 1, TtlMicroseconds: 10 * second}, func(h *harness) {
		h.applyOperations("expired", setCell("q", "1"))
		h.clock.SetMicroseconds(startTime + 11*second)
		h.applyOperations("undecided", setCell("q", "2"))
		require.Empty(h.t, h.getCells("expired"))

		// Neither answer is safe yet: the undecided record may be acknowledged, and may be discarded.
		h.clock.SetMicroseconds(startTime)
		h.Log.SetAppendError(region.ErrUnavailable)
		successor := &harness{t: h.t, region: h.openUndecidedRegion()}
		require.ErrorIs(h.t, successor.getReadError("expired", nil), region.ErrOverdueCell)
		var committedTime int64
		require.NoError(h.t, successor.region.CommitUndecidedClock(func(expiryTime int64) error {
			committedTime = expiryTime
			return nil
		}))
		require.GreaterOrEqual(h.t, committedTime, startTime+11*second)
		require.Empty(h.t, getCells(h.t, successor.region, "expired"))
	})
}

func (h *harness) openUndecidedRegion() *regiontest.Region {
	logs, manifest, route := undecidedLogs{regiontest.Logs{h.region.Route.Incarnation: h.Log}}, h.region.GetManifest(), proto.CloneOf(h.region.Route)
	route.Epoch++
	successor, _ := h.GetSuccessor()
	opened, err := successor.Open(h.t.Context(), route, manifest, logs)
	require.NoError(h.t, err)
	h.t.Cleanup(opened.Close)
	require.NotZero(h.t, opened.GetUndecidedLog())
	return &regiontest.Region{Region: opened}
}

func TestCellsExpireAfterAnUndecidedRecordThatHeldExpiry(t *testing.T) {
	runWithRegion(t, region.Config{}, &pb.Family{MaxVersions: 1, TtlMicroseconds: 10 * second}, func(h *harness) {
		h.applyOperations("expired", setCell("q", "1"))
		h.clusterClock.IsExpiryFrozen.Store(true)
		h.clock.SetMicroseconds(startTime + day)
		h.applyOperations("undecided", setCell("q", "2"))
		h.Log.SetAppendError(region.ErrUnavailable)
		successor := &harness{t: h.t, region: h.openUndecidedRegion()}

		h.clusterClock.IsExpiryFrozen.Store(false)
		require.ErrorIs(h.t, successor.getReadError("expired", nil), region.ErrOverdueCell)
		var committedTime int64
		require.NoError(h.t, successor.region.CommitUndecidedClock(func(expiryTime int64) error {
			committedTime = expiryTime
			return nil
		}))
		require.GreaterOrEqual(h.t, committedTime, startTime+day)
		require.Empty(h.t, getCells(h.t, successor.region, "expired"))
	})
}
