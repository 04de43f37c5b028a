package bigtable

import (
	"slices"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
)

// newRangeSet returns ranges that each contain rowsPerRange of keys.
func newRangeSet(keys [][]byte, rowsPerRange int) *bigtablepb.RowSet {
	rows := &bigtablepb.RowSet{}
	for chunk := range slices.Chunk(keys, rowsPerRange) {
		rows.RowRanges = append(rows.RowRanges, &bigtablepb.RowRange{
			StartKey: &bigtablepb.RowRange_StartKeyClosed{StartKeyClosed: chunk[0]},
			EndKey:   &bigtablepb.RowRange_EndKeyClosed{EndKeyClosed: chunk[len(chunk)-1]},
		})
	}
	return rows
}

func TestPausedReadOfManyRangesResumesAfterItsLastRow(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys := f.putRows(2000, 1<<10)
		caller := f.dialAdapter(adapterHost+":3", grpc.WithStaticStreamWindowSize(64<<10))
		for _, rowsPerRange := range []int{1, 7, 300} {
			for _, isReversed := range []bool{false, true} {
				request := &bigtablepb.ReadRowsRequest{TableName: tableName, Rows: newRangeSet(keys, rowsPerRange), Reversed: isReversed, RowsLimit: 1900}
				stream, err := caller.data.ReadRows(t.Context(), request)
				time.Sleep(2 * callerTimeout)
				responses, err := receiveAll(stream, err)
				require.NoError(t, err)
				expectedKeys := slices.Clone(keys)
				if isReversed {
					slices.Reverse(expectedKeys)
				}
				require.Equal(t, expectedKeys[:request.RowsLimit], listKeys(decodeCells(responses)))
			}
		}
	})
}

func TestRangesOfLargeRowsAreFetchedWithinBudget(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys := f.putRows(12, largeValueBytes)
		cells, err := f.readCells(t.Context(), &bigtablepb.ReadRowsRequest{Rows: newRangeSet(keys, 2)})
		require.NoError(t, err)
		require.Equal(t, keys, listKeys(cells))
		require.Less(t, f.adapter.budget.Work.GetCounters().PeakBytes, uint64(6*largeValueBytes))
	})
}
