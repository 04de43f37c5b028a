package wal

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/processors"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memkv"
)

// See journal/bug-H2930-slow-voter-delays-many-regions.md.
func TestSuccessiveReplaysOfABatchReadACompleteStateOnce(t *testing.T) {
	runGroupFixture(t, 100, func(f *groupFixture) {
		source, environment, readCount := f.writeLog(f.nodes[0]), f.coordinator, 0
		environment.Metastore = memkv.InterceptTxns(f.coordinator.Metastore,
			func(_ context.Context, _ *metastore.Txn, commit func() (*metastore.TxnResult, error)) (*metastore.TxnResult, error) {
				readCount++
				return commit()
			})
		reader := NewReader(environment, processors.NewLimiter())
		for batchCount := 1; batchCount <= 2; batchCount++ {
			batchReader := reader.ShareReads(testRegionCount)
			_, err := batchReader.SkipPrefix(f.Context(), source.Incarnation, 10_000)
			require.NoError(f, err)
			for regionID := range uint64(testRegionCount) {
				require.NoError(f, f.checkReplay(batchReader, source, regionID))
			}
			require.Equal(f, batchCount, readCount)
		}
	})
}

func TestBatchRereadsAStateThatIsNotComplete(t *testing.T) {
	runGroupFixture(t, 100, func(f *groupFixture) {
		const incarnation = 1000
		batchReader := f.reader.ShareReads(testRegionCount)
		for _, state := range []*pb.LogState{
			{UndecidedTail: &pb.ClosedSegment{}}, {IsFinal: true, MayHaveLostRecords: true, HasUnconfirmedEnd: true}, {IsFinal: true},
		} {
			_, err := metastore.CommitTxn(f.Context(), f.coordinator.Metastore, &metastore.Txn{Puts: []*metastore.Entry{metastore.NewPut(formatStateKey(incarnation), state)}})
			require.NoError(f, err)
			isUnconfirmed, err := batchReader.HasUnconfirmedEnd(f.Context(), &pb.LogSource{Incarnation: incarnation})
			require.NoError(f, err)
			require.Equal(f, state.HasUnconfirmedEnd, isUnconfirmed)
		}
	})
}
