package bigtable

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// writeWideRow writes the small rows k0, k1, k21 and k22 around k2. That has the columns
// a:q00 to a:q09, and 10 versions of b:q. Each of its values repeats one of the letters A to T.
func (f *fixture) writeWideRow() {
	const cellCount = row.MaxRowBytes/largeValueBytes + 2
	var mutations []*client.Mutation
	for _, key := range []string{"k0", "k1", "k21", "k22"} {
		mutations = append(mutations, client.NewMutation([]byte(key)).Set("a", "q00", []byte(key)))
	}
	for index := range cellCount {
		mutation, value := client.NewMutation([]byte("k2")), bytes.Repeat([]byte{byte('A' + index)}, largeValueBytes)
		if index < cellCount/2 {
			mutations = append(mutations, mutation.SetAt("a", fmt.Sprintf("q%02d", index), 1000, value))
		} else {
			mutations = append(mutations, mutation.SetAt("b", "q", int64(cellCount-index)*1000, value))
		}
	}
	_, err := f.native.MutateBatch(f.t.Context(), mutations)
	require.NoError(f.t, err)
}

// readValuePrefixes returns the first letter of each large value, and each small value.
func (f *fixture) readValuePrefixes(fields string) (prefixes string, _ error) {
	cells, err := f.readCells(f.t.Context(), parseMessage[bigtablepb.ReadRowsRequest]("%s", fields))
	for _, cell := range cells {
		if len(cell.value) == largeValueBytes {
			cell.value = cell.value[:1]
		}
		prefixes += "[" + cell.value + "]"
	}
	return prefixes, err
}

func TestFiltersWithSmallResultsReadRowOverLimit(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.writeWideRow()
		f.stubs = f.dialAdapter(adapterHost+":3", grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(row.MaxRowBytes)))
		const wideRow = `rows { row_keys: "k2" } `
		const valueFilter = `filter { value_range_filter { start_value_closed: "S" } }`
		for request, expected := range map[string]string{
			wideRow + `filter { chain { filters { cells_per_row_offset_filter: 2 } filters { cells_per_row_limit_filter: 2 } } }`:                   "[C][D]",
			wideRow + `filter { cells_per_row_offset_filter: 18 }`:                                                                                  "[S][T]",
			wideRow + `filter { chain { filters { cells_per_row_offset_filter: 18 } filters { strip_value_transformer: true } } }`:                  "[][]",
			wideRow + `filter { column_qualifier_regex_filter: ".*7" }`:                                                                             "[H]",
			wideRow + `filter { interleave { filters { cells_per_row_limit_filter: 1 } filters { cells_per_row_offset_filter: 19 } } }`:             "[A][T]",
			wideRow + `filter { condition { predicate_filter { cells_per_row_offset_filter: 19 } true_filter { cells_per_row_limit_filter: 1 } } }`: "[A]",
			valueFilter: "[k0][k1][S][T][k21][k22]",
			`reversed: true rows_limit: 4 ` + valueFilter:                                                      "[k22][k21][S][T][k1]",
			`rows { row_keys: ["k1", "k2", "k22"] } ` + valueFilter:                                            "[k1][S][T][k22]",
			`rows { row_ranges { end_key_open: "k1" } row_ranges { start_key_closed: "k11" } } ` + valueFilter: "[k0][S][T][k21][k22]",
		} {
			prefixes, err := f.readValuePrefixes(request)
			require.NoError(t, err, request)
			require.Equal(t, expected, prefixes, request)
		}
	})
}

func TestFilteredWideRowIsReadThroughASplit(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.writeWideRow()
		f.stubs = f.dialAdapter(adapterHost+":3", grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(row.MaxRowBytes)))
		f.Fabric.SetLinkDelay(adapterHost, f.findOwner("k1"), 100*time.Millisecond, 100*time.Millisecond)
		time.AfterFunc(2*time.Second, func() { assert.NoError(t, f.native.SplitRegion(t.Context(), []byte("k21"))) })
		prefixes, err := f.readValuePrefixes(`filter { value_range_filter { start_value_closed: "S" } }`)
		require.NoError(t, err)
		require.Equal(t, "[k0][k1][S][T][k21][k22]", prefixes)
	})
}

func TestReadsReturnRowsBeforeRowOverLimit(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.writeWideRow()
		for request, expected := range map[string]string{
			``:               "[k0][k1]",
			`reversed: true`: "[k22][k21]",
			`rows { row_keys: ["k0", "k1", "k2", "k21"] }`:                                      "[k0][k1]",
			`rows { row_ranges { end_key_open: "k01" } row_ranges { start_key_closed: "k1" } }`: "[k0][k1]",
			`filter { cells_per_row_offset_filter: 0 }`:                                         "[k0][k1]",
		} {
			prefixes, err := f.readValuePrefixes(request)
			requireStatus(t, codes.InvalidArgument, `row "k2" has over`, err)
			require.Equal(t, expected, prefixes, request)
		}
		for range 2 {
			for isReverse, expectedKeys := range map[bool][]string{false: {"k0", "k1"}, true: {"k22", "k21"}} {
				var keys []string
				var scanErr error
				for stored, err := range f.native.Scan(t.Context(), client.Range{}, client.ScanOptions{Reverse: isReverse}) {
					if scanErr = err; err == nil {
						keys = append(keys, string(stored.Key))
					}
				}
				require.ErrorIs(t, scanErr, client.ErrInvalid)
				require.Equal(t, expectedKeys, keys)
			}
			require.NoError(t, f.native.Flush(t.Context()))
		}
	})
}
