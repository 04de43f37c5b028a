package bigtable

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding/gzip"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const largeValueBytes = 3 << 20

func (f *fixture) putRows(rowCount, valueBytes int) (keys [][]byte) {
	var mutations []*client.Mutation
	for index := range rowCount {
		keys = append(keys, fmt.Appendf(nil, "k1-%05d", index))
		mutations = append(mutations, client.NewMutation(keys[index]).Set("a", "q", make([]byte, valueBytes)))
	}
	_, err := f.native.MutateBatch(f.t.Context(), mutations)
	require.NoError(f.t, err)
	return keys
}

func listKeys(cells []readCell) (keys [][]byte) {
	for _, cell := range cells {
		keys = append(keys, []byte(cell.key))
	}
	return keys
}

// exhaustLargeClass leaves pool no memory for a row of largeValueBytes.
func exhaustLargeClass(pool *admission.Pool) *admission.Reservation {
	reservation := pool.NewReservation()
	reservation.Resize(defaultBudgetBytes)
	return &reservation
}

func TestLargeWriteWaitsForMemoryAndSmallOnePasses(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		request := parseMessage[bigtablepb.MutateRowRequest](`table_name: %q row_key: "k1" mutations %s`, tableName, formatSetCell(""))
		request.Mutations[0].GetSetCell().Value = make([]byte, largeValueBytes)
		held := exhaustLargeClass(&f.adapter.budget.Requests)
		for _, compression := range []string{"identity", gzip.Name} {
			_, err := f.data.MutateRow(t.Context(), request, grpc.UseCompressor(compression))
			requireStatus(t, codes.Unavailable, "memory budget", err)
		}
		require.NoError(t, f.mutateRow(t.Context(), "k2", "mutations "+formatSetCell("1")))
		require.Equal(t, []string{"1"}, f.readValues(t, ""))

		time.AfterFunc(admissionTimeout/2, held.Release)
		for _, compression := range []string{"identity", gzip.Name} {
			request.RowKey = []byte(compression)
			_, err := f.data.MutateRow(t.Context(), request, grpc.UseCompressor(compression))
			require.NoError(t, err)
			require.Len(t, f.readValues(t, fmt.Sprintf("rows { row_keys: %q }", compression))[0], largeValueBytes)
		}
		require.Zero(t, f.adapter.sumReservedBytes())
	})
}

func TestSizesAboveTheLimitOfTheBudgetAreRefused(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putRows(1, largeValueBytes)
		f.adapter.budget.MemoryBytes = 80 << 20
		request := parseMessage[bigtablepb.MutateRowRequest](`table_name: %q row_key: "k1" mutations %s`, tableName, formatSetCell(""))
		request.Mutations[0].GetSetCell().Value = make([]byte, largeValueBytes)
		for _, compression := range []string{"identity", gzip.Name} {
			_, err := f.data.MutateRow(t.Context(), request, grpc.UseCompressor(compression))
			requireStatus(t, codes.InvalidArgument, "raise --memory-mib", err)
		}
		_, err := f.readCells(t.Context(), &bigtablepb.ReadRowsRequest{TableName: tableName})
		requireStatus(t, codes.InvalidArgument, "raise --memory-mib", err)
	})
}

func TestRequestWithTooManyElementsIsNotDecoded(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		mutations := slices.Repeat([]*bigtablepb.Mutation{{}}, maxElementCount+1)
		_, err := f.data.MutateRow(t.Context(), &bigtablepb.MutateRowRequest{TableName: tableName, Mutations: mutations})
		requireStatus(t, codes.InvalidArgument, "list elements", err)
	})
}

func TestLargeRowsAreFetchedWithinBudget(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys := f.putRows(12, largeValueBytes)
		request := &bigtablepb.ReadRowsRequest{Rows: &bigtablepb.RowSet{RowKeys: keys}}
		cells, err := f.readCells(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, keys, listKeys(cells))
		require.Less(t, f.adapter.budget.Work.GetCounters().PeakBytes, uint64(6*largeValueBytes))

		held := exhaustLargeClass(&f.adapter.budget.Work)
		_, err = f.readCells(t.Context(), request)
		requireStatus(t, codes.Unavailable, "memory budget", err)
		time.AfterFunc(admissionTimeout/2, held.Release)
		cells, err = f.readCells(t.Context(), &bigtablepb.ReadRowsRequest{RowsLimit: 2})
		require.NoError(t, err)
		require.Equal(t, keys[:2], listKeys(cells))
	})
}

func TestCellsOfWideRowAreReservedBeforeDecoding(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const cellCount = 100_000
		mutation := client.NewMutation([]byte("k1"))
		for index := range cellCount {
			mutation.Set("a", fmt.Sprint(index), nil)
		}
		_, err := f.native.Mutate(t.Context(), mutation)
		require.NoError(t, err)
		const valueFilter = `{ value_regex_filter: "x.*" }`
		runCalls := func() (callErrors []error) {
			for _, rowSet := range []string{``, `row_keys: "k1"`, `row_keys: ["k0", "k1"]`} {
				_, err := f.readCells(t.Context(), parseMessage[bigtablepb.ReadRowsRequest](`rows { %s } filter %s`, rowSet, valueFilter))
				callErrors = append(callErrors, err)
			}
			_, err := f.data.CheckAndMutateRow(t.Context(), parseMessage[bigtablepb.CheckAndMutateRowRequest](
				`table_name: %q row_key: "k1" predicate_filter %s true_mutations %s`, tableName, valueFilter, formatSetCell("1")))
			return append(callErrors, err)
		}
		time.AfterFunc(admissionTimeout/2, exhaustLargeClass(&f.adapter.budget.Work).Release)
		require.Len(t, f.readValues(t, ""), cellCount)
		require.Equal(t, make([]error, 4), runCalls())

		f.adapter.budget.CapacityBytes = cellCount * copyCount * cellOverheadBytes
		f.adapter.budget.LendBytes(1)
		for _, err := range runCalls() {
			requireStatus(t, codes.Unavailable, "SQL queries hold", err)
		}
		f.adapter.budget.LendBytes(-1)
		require.Equal(t, make([]error, 4), runCalls())

		f.adapter.budget.CapacityBytes = cellCount * cellOverheadBytes
		for _, err := range runCalls() {
			requireStatus(t, codes.FailedPrecondition, "100000 cells of one row", err)
		}
		require.Zero(t, f.adapter.sumReservedBytes())
	})
}

func TestUnreadScansReleaseTheirPagesAndResume(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const scanCount = 4
		keys := f.putRows(2000, 1<<10)
		caller := f.dialAdapter(adapterHost+":3", grpc.WithStaticStreamWindowSize(64<<10))
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var streams []bigtablepb.Bigtable_ReadRowsClient
		for index := range scanCount {
			stream, err := caller.data.ReadRows(ctx, &bigtablepb.ReadRowsRequest{TableName: tableName, Reversed: index == 1})
			require.NoError(t, err)
			streams = append(streams, stream)
		}
		time.Sleep(2 * admissionTimeout)
		require.InDelta(t, 2*messageBytes, f.adapter.budget.Work.GetCounters().ReservedBytes/scanCount, messageBytes)
		for _, stream := range streams[:2] {
			responses, err := receiveAll(stream, nil)
			require.NoError(t, err)
			require.Equal(t, keys, listKeys(decodeCells(responses)))
			slices.Reverse(keys)
		}
		cancel()
		time.Sleep(time.Second)
		require.Zero(t, f.adapter.sumReservedBytes())
	})
}

func TestScanFilteredByOwnersReportsProgress(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys := f.putRows(50_000, 1)
		for _, isReversed := range []bool{false, true} {
			responses, err := receiveAll(f.data.ReadRows(t.Context(), parseMessage[bigtablepb.ReadRowsRequest](
				`table_name: %q reversed: %t filter { column_qualifier_regex_filter: "alarm" }`, tableName, isReversed)))
			require.NoError(t, err)
			var scannedKeys [][]byte
			for _, response := range responses {
				scannedKeys = append(scannedKeys, response.LastScannedRowKey)
			}
			if isReversed {
				slices.Reverse(scannedKeys)
			}
			require.IsIncreasing(t, scannedKeys)
			require.True(t, slices.ContainsFunc(scannedKeys, func(key []byte) bool {
				return bytes.Compare(key, keys[0]) > 0 && bytes.Compare(key, keys[len(keys)-1]) < 0
			}), "no position inside the region: %q", scannedKeys)
		}
	})
}

func TestHealthServiceAndMetrics(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		health, err := f.health.Check(t.Context(), &healthpb.HealthCheckRequest{})
		require.NoError(t, err)
		require.Equal(t, healthpb.HealthCheckResponse_SERVING, health.Status)
		require.Error(t, f.mutateRow(t.Context(), "k1", ""))
		families, err := f.adapter.GetMetrics().Gather()
		require.NoError(t, err)
		var labels []string
		for _, series := range families[0].Metric {
			labels = append(labels, series.Label[1].GetValue()+" "+series.Label[0].GetValue())
		}
		require.ElementsMatch(t, []string{"CreateTable OK", "MutateRow InvalidArgument"}, labels)
	})
}

func TestRowOverReadLimitAnswersSmallQuestions(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const cellCount = row.MaxRowBytes/largeValueBytes + 2
		for index := range cellCount {
			_, err := f.native.Mutate(t.Context(), client.NewMutation([]byte("k1")).Set("a", fmt.Sprint(index), make([]byte, largeValueBytes)))
			require.NoError(t, err)
		}
		require.Len(t, f.readValues(t, "filter { cells_per_row_limit_filter: 1 }")[0], largeValueBytes)
		require.Equal(t, make([]string, cellCount), f.readValues(t, "filter { strip_value_transformer: true }"))
		for predicate, expectedMatch := range map[string]bool{
			`pass_all_filter: true`:                true,
			`column_qualifier_regex_filter: ".*7"`: true,
			`column_qualifier_regex_filter: ".*x"`: false,
			`chain { filters { column_qualifier_regex_filter: "3" } filters { value_regex_filter: "x.*" } }`: false,
		} {
			response, err := f.data.CheckAndMutateRow(t.Context(), parseMessage[bigtablepb.CheckAndMutateRowRequest](
				`table_name: %q row_key: "k1" predicate_filter { %s } true_mutations %s false_mutations %s`,
				tableName, predicate, formatSetCell("true"), formatSetCell("false")))
			require.NoError(t, err, predicate)
			require.Equal(t, expectedMatch, response.PredicateMatched, predicate)
			require.Equal(t, fmt.Sprint(expectedMatch), f.readValues(t, `filter { column_qualifier_regex_filter: "q" }`)[0])
		}
	})
}
