package bigtable

import (
	"encoding/binary"
	"fmt"
	"sync"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/kobalt-grid/regiondb/client"
)

// createAggregateFamilies adds the families max, min and sum.
func (f *fixture) createAggregateFamilies() {
	for _, name := range []string{"max", "min", "sum"} {
		require.NoError(f.t, f.modifyFamilies(f.t.Context(),
			fmt.Sprintf(`modifications { id: %q create { value_type { aggregate_type { input_type { int64_type {} } %[1]s {} } } } }`, name)))
	}
}

func formatAggregateWrite(operation, family string, timestamp int, input string) string {
	return fmt.Sprintf(`mutations { %s { family_name: %q column_qualifier { raw_value: "q" } timestamp { raw_timestamp_micros: %d } input { %s } } }`,
		operation, family, timestamp, input)
}

func formatAddToCell(family string, timestamp, input int) string {
	return formatAggregateWrite("add_to_cell", family, timestamp, fmt.Sprint("int_value: ", input))
}

func (f *fixture) readIntegers() (integers []int64) {
	for _, value := range f.readValues(f.t, "") {
		require.Len(f.t, value, int64Bytes)
		integers = append(integers, int64(binary.BigEndian.Uint64([]byte(value))))
	}
	return integers
}

func TestAggregateFamilies(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		ctx := t.Context()
		f.createAggregateFamilies()
		for _, input := range []int{3, -7, 5} {
			require.NoError(t, f.mutateRow(ctx, "k1", formatAddToCell("max", 0, input)+formatAddToCell("min", 0, input)+formatAddToCell("sum", 0, input)))
			require.NoError(t, f.native.Flush(ctx))
		}
		merge := formatAggregateWrite("merge_to_cell", "sum", 1000, `raw_value: "\0\0\0\0\0\0\0\4"`)
		require.NoError(t, f.mutateRow(ctx, "k1", merge+merge))
		require.NoError(t, f.mutateRow(ctx, "k1", formatAggregateWrite("merge_to_cell", "sum", 2000, "")))
		require.Equal(t, []int64{5, -7, 8, 1}, f.readIntegers())

		for expectedText, write := range map[string]string{
			"expected an aggregate family": formatAddToCell("a", 0, 1),
			"at least 0":                   formatAddToCell("sum", -1, 1),
			"MILLIS":                       formatAddToCell("sum", 1, 1),
			"expected an int_value":        formatAggregateWrite("add_to_cell", "sum", 0, `raw_value: "1"`),
			"has 1 bytes, expected 8":      `mutations { set_cell { family_name: "sum" value: "1" } }`,
		} {
			requireStatus(t, codes.InvalidArgument, expectedText, f.mutateRow(ctx, "k1", putText+formatAddToCell("sum", 0, 1)+write))
		}
		require.Equal(t, []int64{5, -7, 8, 1}, f.readIntegers())

		require.NoError(t, f.mutateRow(ctx, "k1", deleteText+formatAddToCell("min", 0, 9)))
		require.Equal(t, []int64{9}, f.readIntegers())
	})
}

func TestAggregatorOutlivesSchemaChangesAndSnapshots(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		ctx := t.Context()
		f.createAggregateFamilies()
		require.NoError(t, f.mutateRow(ctx, "k1", formatAddToCell("sum", 0, 1)))
		const setType = `modifications { id: %q update { value_type { string_type {} } } update_mask { paths: "value_type" } }`
		requireStatus(t, codes.InvalidArgument, "Immutable", f.modifyFamilies(ctx, fmt.Sprintf(setType, "sum")))
		require.NoError(t, f.modifyFamilies(ctx, fmt.Sprintf(setType, "a")))
		require.NoError(t, f.modifyFamilies(ctx, `modifications { id: "a" update {} } modifications { id: "sum" update { gc_rule { max_num_versions: 2 } } }`))
		require.NoError(t, f.native.Alter(ctx, client.TableChange{SetFamilies: []client.Family{{Name: "sum", MaxVersions: 3}}}))
		require.ErrorIs(t, f.native.Alter(ctx, client.TableChange{SetFamilies: []client.Family{{Name: "sum", Aggregator: client.AggregatorMax}}}), client.ErrInvalid)

		require.NoError(t, f.native.CreateSnapshot(ctx, "monday"))
		require.NoError(t, f.native.Purge(ctx))
		require.NoError(t, f.native.RestoreSnapshot(ctx, "monday"))
		require.NoError(t, f.mutateRow(ctx, "k1", formatAddToCell("sum", 0, 2)))
		require.Equal(t, []int64{3}, f.readIntegers())
		table, err := f.admin.GetTable(ctx, &adminpb.GetTableRequest{Name: tableName})
		require.NoError(t, err)
		require.NotNil(t, table.ColumnFamilies["sum"].ValueType.GetAggregateType().GetSum())
		require.NotNil(t, table.ColumnFamilies["a"].ValueType.GetStringType())
		require.Nil(t, table.ColumnFamilies["b"].ValueType)
	})
}

func TestAddToCellAppliesOnce(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		ctx, write := t.Context(), formatAddToCell("sum", 0, 1)
		f.createAggregateFamilies()
		owner := f.findOwner("k1")
		f.blockReplies("k1")
		var writer sync.WaitGroup
		writer.Go(func() { assert.NoError(t, f.mutateRow(ctx, "k1", write)) })
		time.Sleep(100 * time.Millisecond)
		applied, err := f.native.Get(ctx, []byte("k1"), nil)
		require.NoError(t, err)
		require.True(t, applied.Exists())
		f.KillServer(owner)
		writer.Wait()
		require.Equal(t, []int64{1}, f.readIntegers(), "the gateway retried at the new owner")

		f.leaveSettledRecord(ctx, formatEntry("k1", write))
		requireStatus(t, codes.Unknown, "first attempt", f.mutateRow(ctx, "k1", write))
		require.Equal(t, []int64{2}, f.readIntegers())
		token := fmt.Sprintf(`idempotency { token: "12345678" start_time { seconds: %d } }`, time.Now().Unix())
		for range 2 {
			require.NoError(t, f.mutateRow(ctx, "k1", write+token))
		}
		require.Equal(t, []int64{3}, f.readIntegers())

		f.leaveSettledRecord(ctx, formatEntry("k1", deleteText+write))
		require.NoError(t, f.mutateRow(ctx, "k1", deleteText))
		requireStatus(t, codes.Unknown, "first attempt", f.mutateRow(ctx, "k1", deleteText+write))
	})
}

func TestMergeToCellTakesABytesValue(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.createAggregateFamilies()
		require.NoError(t, f.mutateRow(t.Context(), "k1", formatAggregateWrite("merge_to_cell", "sum", 0, `bytes_value: "\0\0\0\0\0\0\0\5"`)))
		requireStatus(t, codes.InvalidArgument, "8 bytes", f.mutateRow(t.Context(), "k1", formatAggregateWrite("merge_to_cell", "sum", 0, `bytes_value: "\5"`)))
		require.Equal(t, []int64{5}, f.readIntegers())
	})
}
