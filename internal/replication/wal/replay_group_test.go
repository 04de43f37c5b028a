package wal

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/processors"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func TestWaitingReplaysShareOneReadOfTheLog(t *testing.T) {
	const regionCount, recordCount, skippedCount = 2 * minGroupSize, 6, 2
	getPayload := func(regionID, sequence uint64) []byte {
		if regionID == 5 && sequence == recordCount {
			return buildPayload(2+regionID, sequence, 3<<20) // It has fragments.
		}
		return buildPayload(2+regionID, sequence, 100)
	}
	runCluster(t, 3, 1, func(c *testCluster) {
		log := c.startLog(c.nodes[0])
		for sequence := uint64(1); sequence <= recordCount+1; sequence++ {
			for regionID := range uint64(regionCount) {
				_, err := log.Append(regionID, testEpoch+sequence/(recordCount+1), sequence, getPayload(regionID, sequence), func(error) {})
				require.NoError(c, err)
			}
		}
		time.Sleep(time.Second)
		require.NoError(c, log.closeWriter(c.Context()))
		reader, source := NewReader(c.coordinator, processors.NewLimiter()), &pb.LogSource{Incarnation: log.incarnation, Epoch: testEpoch}
		var finishes []func()
		for regionID := range uint64(regionCount) {
			finishes = append(finishes, reader.ExpectReplay(&pb.Manifest{RegionId: regionID, FlushedSequence: skippedCount - regionID%2, Logs: []*pb.LogSource{source}}))
		}
		replayRegion := func(ctx context.Context, regionID uint64) error {
			lastSequence := uint64(skippedCount)
			err := reader.Replay(ctx, source, regionID, skippedCount, func(sequence uint64, payload []byte) error {
				lastSequence++
				require.Equal(c, lastSequence, sequence)
				require.Equal(c, getPayload(regionID, sequence), payload)
				return nil
			}, rejectUndecidedRecord)
			require.True(c, err != nil || lastSequence == recordCount, "regionID=%d, lastSequence=%d", regionID, lastSequence)
			return err
		}
		require.NoError(c, replayRegion(c.Context(), 0))
		require.NoError(c, replayRegion(c.Context(), 0), "a second replay reads by itself")
		const unflushedPayloadBytes = 3<<20 + (regionCount-1)*(recordCount-skippedCount)*100
		require.Greater(c, reader.GetBufferedBytes(), int64(unflushedPayloadBytes))
		require.Less(c, reader.GetBufferedBytes(), int64(unflushedPayloadBytes*11/10))
		for _, node := range c.nodes {
			c.killNode(node)
		}
		for regionID := uint64(1); regionID < regionCount; regionID++ {
			require.NoError(c, replayRegion(c.Context(), regionID))
		}
		require.Zero(c, reader.GetBufferedBytes())

		for regionID := range uint64(regionCount) {
			finishes[regionID]()
			finishes[regionID] = reader.ExpectReplay(&pb.Manifest{RegionId: regionID, FlushedSequence: skippedCount - regionID%2, Logs: []*pb.LogSource{source}})
		}
		require.Error(c, replayRegion(c.Context(), 0))
		require.Error(c, replayRegion(c.Context(), 1), "a failed read is not an empty one")
		for _, finish := range finishes {
			finish()
		}
		require.Empty(c, reader.group.members)
	})
}
