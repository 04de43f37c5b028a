package bigtable

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"
	"unicode/utf8"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/filter"
)

func TestBothAPIsShareCells(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, err := f.native.Mutate(t.Context(), client.NewMutation([]byte("k1")).SetAt("a", "q", 1000, []byte("native")))
		require.NoError(t, err)
		cells, err := f.readCells(t.Context(), parseMessage[bigtablepb.ReadRowsRequest]("filter { timestamp_range_filter { start_timestamp_micros: 999 } }"))
		require.NoError(t, err)
		require.Equal(t, []readCell{{key: "k1", family: "a", qualifier: "q", timestamp: 1000, value: "native"}}, cells)

		require.NoError(t, f.mutateRow(t.Context(), "k1", `
			mutations { delete_from_column { family_name: "a" column_qualifier: "q" time_range { end_timestamp_micros: 1001 } } }
			mutations { timestamp_origin: CLIENT_AUTO_GENERATED set_cell { family_name: "b" timestamp_micros: 5678 value: "bigtable" } }`))
		stored, err := f.native.Get(t.Context(), []byte("k1"), nil)
		require.NoError(t, err)
		require.Len(t, stored.Cells, 1)
		require.Equal(t, "bigtable", string(stored.GetValue("b", "")))
		require.EqualValues(t, 5000, stored.Cells[0].Timestamp)

		// Writes within one millisecond keep their order, whichever API makes them.
		f.Fabric.SetDelay(time.Microsecond, time.Microsecond)
		_, err = f.native.Mutate(t.Context(), client.NewMutation([]byte("k2")).Set("a", "q", []byte("1")))
		require.NoError(t, err)
		require.NoError(t, f.mutateRow(t.Context(), "k2", "mutations "+formatSetCell("2")))
		require.Equal(t, "2", f.readValues(t, `rows { row_keys: "k2" }`)[0])
	})
}

func TestBadRequestsNameTheirCause(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		validMutation := "mutations " + formatSetCell("1")
		for _, testCase := range []struct {
			read, write  string
			expectedCode codes.Code
			expectedText string
		}{
			{read: "rows_limit: -1", expectedCode: codes.InvalidArgument, expectedText: "rows_limit=-1"},
			{read: `rows { row_keys: "" }`, expectedCode: codes.InvalidArgument, expectedText: "row key length is 0"},
			{read: `rows { row_ranges { start_key_open: "b" end_key_open: "a" } }`, expectedCode: codes.InvalidArgument, expectedText: "after its end"},
			{read: `filter { value_regex_filter: "(" }`, expectedCode: codes.InvalidArgument, expectedText: "value_regex_filter"},
			{read: `authorized_view_name: "v"`, expectedCode: codes.Unimplemented, expectedText: "authorized_view_name"},
			{read: `materialized_view_name: "v"`, expectedCode: codes.Unimplemented, expectedText: "materialized_view_name"},
			{write: " ", expectedCode: codes.InvalidArgument, expectedText: "no mutations"},
			{write: "mutations {}", expectedCode: codes.InvalidArgument, expectedText: "no operation"},
			{write: "mutations { add_to_cell {} }", expectedCode: codes.InvalidArgument, expectedText: "column_qualifier"},
			{write: `mutations { set_cell { family_name: "a" timestamp_micros: 1001 } }`, expectedCode: codes.InvalidArgument, expectedText: "MILLIS"},
			{write: `mutations { set_cell { family_name: "a" timestamp_micros: -1000 } }`, expectedCode: codes.InvalidArgument, expectedText: "-1000"},
			{write: validMutation + `mutations { set_cell { family_name: "missing" } }`, expectedCode: codes.NotFound, expectedText: `"missing"`},
			{write: validMutation + `idempotency { token: "short" }`, expectedCode: codes.InvalidArgument, expectedText: "token has 5 bytes"},
			{write: validMutation + `idempotency { token: "12345678" start_time { seconds: -1 } }`, expectedCode: codes.InvalidArgument, expectedText: "start_time"},
		} {
			var err error
			if testCase.read != "" {
				_, err = f.readCells(t.Context(), parseMessage[bigtablepb.ReadRowsRequest]("%s", testCase.read))
			} else {
				err = f.mutateRow(t.Context(), "k1", testCase.write)
			}
			requireStatus(t, testCase.expectedCode, testCase.expectedText, err)
		}
		require.Empty(t, f.readValues(t, ""))

		_, err := receiveAll(f.data.ReadRows(t.Context(), &bigtablepb.ReadRowsRequest{TableName: tableName + "2"}))
		requireStatus(t, codes.NotFound, "readings2", err)
		_, err = receiveAll(f.data.ExecuteQuery(t.Context(), &bigtablepb.ExecuteQueryRequest{}))
		requireStatus(t, codes.Unimplemented, "ExecuteQuery", err)

		entryCodes, err := f.mutateRows(t.Context(), fmt.Sprintf(`entries { row_key: "k1" } entries { row_key: "k1" %s } entries { %[1]s }`, validMutation))
		require.NoError(t, err)
		require.Equal(t, []int32{int32(codes.InvalidArgument), 0, int32(codes.InvalidArgument)}, entryCodes)

		f.adapter.callCount.Add(maxCallCount)
		requireStatus(t, codes.Unavailable, "overloaded", f.mutateRow(t.Context(), "k1", validMutation))
	})
}

func TestStatisticsShowWhatTheOwnerSelected(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const rowCount = progressRowCount + 2
		var mutations []*client.Mutation
		for index := range rowCount {
			value := fmt.Append(nil, index)
			mutations = append(mutations, client.NewMutation(fmt.Appendf(nil, "k%05d", index)).
				SetAt("a", "q", 1000, nil).SetAt("a", "q", 2000, value).SetAt("a", "q", 3000, nil).SetAt("a", "r", 2000, nil).SetAt("b", "q", 2000, nil))
		}
		_, err := f.native.MutateBatch(t.Context(), mutations)
		require.NoError(t, err)

		responses, err := receiveAll(f.data.ReadRows(t.Context(), parseMessage[bigtablepb.ReadRowsRequest](`
			table_name: %q request_stats_view: REQUEST_STATS_FULL rows_limit: 2 filter { chain {
				filters { family_name_regex_filter: "a" } filters { column_qualifier_regex_filter: "q" }
				filters { timestamp_range_filter { end_timestamp_micros: 3000 } } filters { cells_per_column_limit_filter: 1 }
				filters { value_regex_filter: "0|%d" } } }`, tableName, rowCount-1)))
		require.NoError(t, err)
		require.Len(t, responses, 4, "first row, position, last row, statistics")
		require.Len(t, decodeCells(responses), 2)
		require.Empty(t, responses[1].Chunks)
		require.Equal(t, "k10000", string(responses[1].LastScannedRowKey))
		expected := &bigtablepb.ReadIterationStats{RowsSeenCount: rowCount, CellsSeenCount: rowCount, RowsReturnedCount: 2, CellsReturnedCount: 2}
		require.EqualExportedValues(t, expected, responses[3].RequestStats.GetFullReadStatsView().ReadIterationStats)

		samples, err := receiveAll(f.data.SampleRowKeys(t.Context(), &bigtablepb.SampleRowKeysRequest{TableName: tableName}))
		require.NoError(t, err)
		require.Len(t, samples, 3)
		require.Equal(t, []string{"k3", "k6", ""}, []string{string(samples[0].RowKey), string(samples[1].RowKey), string(samples[2].RowKey)})
	})
}

// recordingStream keeps the messages as a client with userAgent decodes them.
type recordingStream struct {
	bigtablepb.Bigtable_ReadRowsServer
	userAgent string
	responses []*bigtablepb.ReadRowsResponse
}

func (s *recordingStream) Context() context.Context {
	return metadata.NewIncomingContext(context.Background(), metadata.Pairs("user-agent", s.userAgent))
}

func (s *recordingStream) SendMsg(message any) error {
	encoded := message.(mem.Buffer).ReadOnlyData()
	s.responses = append(s.responses, &bigtablepb.ReadRowsResponse{})
	return proto.Unmarshal(encoded, s.responses[len(s.responses)-1])
}

func TestLargeRowSpansMessagesExceptForGo(t *testing.T) {
	for userAgent, maySpan := range map[string]bool{"cbt-go/v1 grpc-go/1.85.0": false, "grpc-python/1.86.1": true} {
		stream := &recordingStream{userAgent: userAgent}
		writer := chunkWriter{sendQueue: newSendQueue(stream)}
		var expectedCells []readCell
		for rowIndex, valueLengths := range [][]int{{0, 120, 127, 128, 16_384}, {messageBytes, 0, 2 * largeRowBytes, 1}, {largeRowBytes / 2}, {1}} {
			key := fmt.Sprint("k", rowIndex)
			var cells []filter.Cell
			for index, length := range valueLengths {
				value := bytes.Repeat([]byte("0123456"), length)[:length]
				cells = append(cells, filter.Cell{Cell: client.Cell{Family: []byte("a"), Timestamp: int64(9 - index), Value: value}, Label: "x"})
				expectedCells = append(expectedCells, readCell{key, "a", "", int64(9 - index), string(value), "x"})
			}
			require.NoError(t, writer.writeRow([]byte(key), cells, measureChunks([]byte(key), cells)))
		}
		require.NoError(t, writer.flushChunks())
		require.True(t, slices.Equal(expectedCells, decodeCells(stream.responses)))
		for _, response := range stream.responses {
			require.NotEmpty(t, response.Chunks[0].RowKey, "the Python client compares it with the previous row's")
			if maySpan {
				require.Less(t, proto.Size(response), 4<<20)
			} else {
				require.True(t, response.Chunks[len(response.Chunks)-1].GetCommitRow())
			}
		}
	}
}

func TestChunksEndBetweenCellsOrCharacters(t *testing.T) {
	for prefixLength := range utf8.UTFMax {
		stream := &recordingStream{userAgent: "grpc-node-js/1.14"}
		writer := chunkWriter{sendQueue: newSendQueue(stream)}
		var cells []filter.Cell
		for _, characterCount := range []int{300_000, 300_000, 2_000_000} {
			value := slices.Concat([]byte("xxx")[:prefixLength], bytes.Repeat([]byte("\U0001F50C"), characterCount))
			cells = append(cells, filter.Cell{Cell: client.Cell{Family: []byte("a"), Value: value}})
		}
		require.NoError(t, writer.writeRow([]byte("k"), cells, measureChunks([]byte("k"), cells)))
		require.NoError(t, writer.flushChunks())
		require.Len(t, decodeCells(stream.responses), len(cells))
		for _, response := range stream.responses {
			require.Less(t, proto.Size(response), 4<<20)
			for _, chunk := range response.Chunks {
				require.True(t, utf8.Valid(chunk.Value))
				require.Contains(t, []int{0, len(cells[2].Value)}, int(chunk.ValueSize), "only a value over the message limit is split")
			}
		}
	}
}

func TestFilterOnMissingFamilyIsNotFound(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.mutateRow(t.Context(), "k1", "mutations "+formatSetCell("1")))
		const missing = `filters { family_name_regex_filter: "missing" }`
		for _, source := range []string{
			`family_name_regex_filter: "^missing$"`,
			`column_range_filter { family_name: "missing" }`,
			`chain {` + missing + ` filters { column_qualifier_regex_filter: "q" } }`,
			`chain {` + missing + ` filters { family_name_regex_filter: "a" } }`,
			`interleave {` + missing + ` filters { pass_all_filter: true } }`,
		} {
			for _, rows := range []string{"", `rows { row_keys: "absent" }`, `rows { row_keys: "k1" row_keys: "k7" }`} {
				_, err := f.readCells(t.Context(), parseMessage[bigtablepb.ReadRowsRequest]("%s filter { %s }", rows, source))
				requireStatus(t, codes.NotFound, `"missing"`, err)
			}
			_, err := f.data.CheckAndMutateRow(t.Context(), parseMessage[bigtablepb.CheckAndMutateRowRequest](
				`table_name: %q row_key: "k1" predicate_filter { %s } true_mutations %s false_mutations %[3]s`, tableName, source, formatSetCell("2")))
			requireStatus(t, codes.NotFound, `"missing"`, err)
		}
		require.Equal(t, []string{"1"}, f.readValues(t, `filter { family_name_regex_filter: "a|missing" }`))
	})
}
