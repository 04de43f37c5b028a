package gateway

import (
	"cmp"
	"context"
	"errors"
	"io"
	"regexp"
	"slices"
	"strings"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
	"github.com/kobalt-grid/regiondb/internal/testing/cookiecall"
)

const family = "m"

// tableClient implements driver.Client. It repeats a call only if the gateway asks for that, as it does to give a write its cookie.
type tableClient struct {
	// loader is native. It loads the table and deletes ranges, which Bigtable does only by prefix.
	loader     driver.Client
	connection *grpc.ClientConn
	stub       bigtablepb.BigtableClient
	tableName  string
}

// addHeaders gives the gateway the routing headers to decode that Google's clients send.
func (c *tableClient) addHeaders(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, "google-cloud-resource-prefix", c.tableName, "x-goog-request-params", c.tableName)
}

func selectColumns(qualifiers [][]byte) *bigtablepb.RowFilter {
	if len(qualifiers) == 0 {
		return nil
	}
	patterns := make([]string, len(qualifiers))
	for index, qualifier := range qualifiers {
		patterns[index] = regexp.QuoteMeta(string(qualifier))
	}
	return &bigtablepb.RowFilter{Filter: &bigtablepb.RowFilter_Chain_{Chain: &bigtablepb.RowFilter_Chain{Filters: []*bigtablepb.RowFilter{
		{Filter: &bigtablepb.RowFilter_FamilyNameRegexFilter{FamilyNameRegexFilter: family}},
		{Filter: &bigtablepb.RowFilter_ColumnQualifierRegexFilter{ColumnQualifierRegexFilter: []byte(strings.Join(patterns, "|"))}},
	}}}}
}

// receiveResponses visits the responses of a call whose start has returned stream and err.
func receiveResponses[Response any](stream interface{ Recv() (*Response, error) }, err error, visit func(*Response)) error {
	for err == nil {
		var response *Response
		if response, err = stream.Recv(); err == nil {
			visit(response)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// readRows expects one chunk per cell, because the gateway splits no value for a Go caller.
// The keys and values that visit receives stay valid.
func (c *tableClient) readRows(ctx context.Context, request *bigtablepb.ReadRowsRequest, columns [][]byte, visit driver.RowVisitor) error {
	request.TableName, request.Filter = c.tableName, selectColumns(columns)
	var key []byte
	var cells []driver.Cell
	stream, err := c.stub.ReadRows(new(cookiecall.Cookies).AddHeaders(c.addHeaders(ctx)), request)
	return receiveResponses(stream, err, func(response *bigtablepb.ReadRowsResponse) {
		for _, chunk := range response.Chunks {
			if len(cells) == 0 {
				key = chunk.RowKey
			}
			cells = append(cells, driver.Cell{Qualifier: chunk.Qualifier.GetValue(), Value: chunk.Value})
			if chunk.GetCommitRow() {
				visit(key, cells)
				cells = cells[:0]
			}
		}
	})
}

func (c *tableClient) Get(ctx context.Context, key []byte, columns [][]byte, visit driver.RowVisitor) error {
	return c.readRows(ctx, &bigtablepb.ReadRowsRequest{Rows: &bigtablepb.RowSet{RowKeys: [][]byte{key}}, RowsLimit: 1}, columns, visit)
}

// MultiGet restores the order of keys, because Bigtable returns each row once, in key order.
func (c *tableClient) MultiGet(ctx context.Context, keys [][]byte, columns [][]byte, visit driver.RowVisitor) error {
	rows := make(map[string][]driver.Cell, len(keys))
	err := c.readRows(ctx, &bigtablepb.ReadRowsRequest{Rows: &bigtablepb.RowSet{RowKeys: keys}}, columns, func(key []byte, cells []driver.Cell) {
		rows[string(key)] = slices.Clone(cells)
	})
	for _, key := range keys {
		if cells := rows[string(key)]; cells != nil && err == nil {
			visit(key, cells)
		}
	}
	return err
}

func (c *tableClient) Scan(ctx context.Context, scan driver.Scan, visit driver.RowVisitor) error {
	keys := &bigtablepb.RowRange{
		StartKey: &bigtablepb.RowRange_StartKeyClosed{StartKeyClosed: scan.Start}, EndKey: &bigtablepb.RowRange_EndKeyOpen{EndKeyOpen: scan.End},
	}
	return c.readRows(ctx, &bigtablepb.ReadRowsRequest{
		Rows: &bigtablepb.RowSet{RowRanges: []*bigtablepb.RowRange{keys}}, RowsLimit: int64(scan.Limit), Reversed: scan.Reverse,
	}, scan.Columns, visit)
}

func convertCells(cells []driver.Cell, timestamp int64) (mutations []*bigtablepb.Mutation) {
	if len(cells) == 0 {
		return []*bigtablepb.Mutation{{Mutation: &bigtablepb.Mutation_DeleteFromRow_{DeleteFromRow: &bigtablepb.Mutation_DeleteFromRow{}}}}
	}
	for _, cell := range cells {
		mutations = append(mutations, &bigtablepb.Mutation{Mutation: &bigtablepb.Mutation_SetCell_{SetCell: &bigtablepb.Mutation_SetCell{
			FamilyName: family, ColumnQualifier: cell.Qualifier, TimestampMicros: timestamp, Value: cell.Value,
		}}})
	}
	return mutations
}

// repeatAttempts makes a call as Google's Go client does.
func (c *tableClient) repeatAttempts(ctx context.Context, attempt func(context.Context, ...grpc.CallOption) error) error {
	ctx = c.addHeaders(ctx)
	var cookies cookiecall.Cookies
	for {
		var header, trailer metadata.MD
		err := attempt(cookies.AddHeaders(ctx), grpc.Header(&header), grpc.Trailer(&trailer))
		if delay, mayRetry := cookiecall.GetRetryDelay(err); !mayRetry || delay > 0 && !clock.Sleep(ctx, delay) {
			return err
		}
		cookies.StoreCookies(header, trailer)
	}
}

// Write dates its cells as bigtable.Now does. Each row has one generator, and so one clock.
func (c *tableClient) Write(ctx context.Context, sources []driver.Mutation) error {
	timestamp := time.Now().Truncate(time.Millisecond).UnixMicro()
	if len(sources) == 1 {
		request := &bigtablepb.MutateRowRequest{TableName: c.tableName, RowKey: sources[0].Key, Mutations: convertCells(sources[0].Cells, timestamp)}
		return c.repeatAttempts(ctx, func(ctx context.Context, options ...grpc.CallOption) error {
			_, err := c.stub.MutateRow(ctx, request, options...)
			return err
		})
	}
	request := &bigtablepb.MutateRowsRequest{TableName: c.tableName}
	for _, source := range sources {
		request.Entries = append(request.Entries, &bigtablepb.MutateRowsRequest_Entry{RowKey: source.Key, Mutations: convertCells(source.Cells, timestamp)})
	}
	return c.repeatAttempts(ctx, func(ctx context.Context, options ...grpc.CallOption) error {
		var entryErr error
		stream, err := c.stub.MutateRows(ctx, request, options...)
		err = receiveResponses(stream, err, func(response *bigtablepb.MutateRowsResponse) {
			for _, entry := range response.Entries {
				entryErr = cmp.Or(entryErr, status.ErrorProto(entry.Status))
			}
		})
		return cmp.Or(err, entryErr)
	})
}

// WriteUnsynced implements driver.UnsyncedWriter, so that the table is loaded natively. It does sync.
func (c *tableClient) WriteUnsynced(ctx context.Context, mutations []driver.Mutation) error {
	return c.loader.Write(ctx, mutations)
}

func (c *tableClient) DeleteRange(ctx context.Context, start, end []byte) error {
	return c.loader.DeleteRange(ctx, start, end)
}

// Echo has no payload and ends at the gateway, so it measures gRPC at both ends.
func (c *tableClient) Echo(ctx context.Context, _ []byte, _, _ int) error {
	_, err := c.stub.PingAndWarm(c.addHeaders(ctx), &bigtablepb.PingAndWarmRequest{})
	return err
}

// GetReroutes returns zeros, because only the gateway sees routes.
func (*tableClient) GetReroutes() driver.Reroutes { return driver.Reroutes{} }

func (c *tableClient) Close() error { return errors.Join(c.loader.Close(), c.connection.Close()) }
