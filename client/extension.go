//nolint:revive // The first parameter of an extension is its receiver, so it precedes the context.
package client

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"time"

	"github.com/kobalt-grid/regiondb/internal/client/hook"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
	"github.com/kobalt-grid/regiondb/internal/protocol/change"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// extensions has the functions of package internal/client/extension, which documents them and
// obtains it through the extensionCarrier in Client.
type (
	extensions       struct{}
	extensionCarrier = hook.Carrier[extensions]
)

var _ extensions = hook.ExtractValue(new(Client).extensionCarrier)

func (extensions) CallAdmin(c *Client, ctx context.Context, request *pb.AdminRequest) (*pb.AdminResponse, error) {
	return c.requestChange(ctx, request)
}

func (extensions) FetchStatus(c *Client, ctx context.Context) (*pb.ClusterStatus, error) {
	return c.fetchStatus(ctx)
}

func (extensions) CallServer(c *Client, ctx context.Context, address string, call func(context.Context, *rpc.Client) error) error {
	connection := c.router.pool.GetClient(address)
	return callWhileResponsive(ctx, func(ctx context.Context) error { return call(ctx, connection) },
		func(ctx context.Context) bool { return probeServer(ctx, connection, adminProbeTimeout) == nil })
}

func (extensions) GetClusterID(t *Table, ctx context.Context) (uint64, error) {
	found, err := t.findRoute(ctx, nil)
	return found.target.ClusterID, t.wrapError("locate row", nil, err)
}

func (extensions) RecordRangeDeletion(t *Table, ctx context.Context, keys Range) error {
	deletion := &pb.RangeDeletion{StartKey: keys.Start, EndKey: keys.End}
	return t.applyChange(ctx, "record a deletion from", &pb.AdminRequest{Operation: &pb.AdminRequest_RecordRangeDeletion{RecordRangeDeletion: deletion}})
}

func (extensions) Select(t *Table, ctx context.Context, query *aggregate.Select) iter.Seq2[[]schema.Value, error] {
	return t.selectRows(ctx, Range{}, query)
}

func (extensions) SelectWithin(t *Table, ctx context.Context, keys Range, query *aggregate.Select) iter.Seq2[[]schema.Value, error] {
	return t.selectRows(ctx, keys, query)
}

func (extensions) GetStoredTable(info TableInfo) *pb.Table { return info.stored }

func (extensions) GetFollower(info TableInfo) *pb.Follower {
	return &pb.Follower{Id: info.follower.id, WriterToken: info.follower.writerToken, MayHaveLostData: info.follower.mayHaveLostData, SourceClock: info.follower.sourceClock}
}

func (extensions) LoadTableRecord(t *Table, ctx context.Context) (*pb.Table, error) {
	response, err := callLookup(ctx, t.client, clientrpc.ListTables, &pb.ListTablesRequest{})
	for _, table := range response.GetTables() {
		if table.Name == t.name {
			return table, nil
		}
	}
	return nil, fmt.Errorf("describe table %q: %w", t.name, cmp.Or(err, ErrTableNotFound))
}

func (extensions) WithWriterToken(t *Table, token uint64) *Table {
	return &Table{client: t.client, name: t.name, writerToken: token}
}

func (extensions) WithRaisedUntil(t *Table) *Table {
	return &Table{client: t.client, name: t.name, raisesUnconfirmedUntil: true}
}

func (extensions) GetEncodedChanges(batch *ChangeBatch) [][]byte { return batch.entries }

func (extensions) DecodeChanges(entries []byte) ([]Change, error) {
	var batch ChangeBatch
	err := batch.addPage(&change.Page{Entries: entries})
	return batch.Changes, err
}

type echoRequest struct {
	requestBytes int
	replyBytes   uint16
}

func (r echoRequest) encodeRequest(payload []byte, _ clientrpc.Target) []byte {
	return append(clientrpc.AppendEchoRequest(payload, r.replyBytes), make([]byte, max(r.requestBytes, 0))...)
}

func (extensions) Echo(t *Table, ctx context.Context, key []byte, requestBytes int, replyBytes uint16, buffer *Buffer) (err error) {
	buffer.reply, _, err = t.sendRouted(ctx, rpc.MethodEcho, clientrpc.Target{Key: key}, nil, buffer.reply,
		echoRequest{requestBytes, replyBytes}.encodeRequest)
	return t.wrapError("echo to the owner of", key, err)
}

func (extensions) StartEcho(t *Table, ctx context.Context, key []byte, requestBytes int, replyBytes uint16, onDone func(Row, error)) {
	a := t.acquireAsyncCall(ctx, rpc.MethodEcho, clientrpc.Target{Key: key})
	a.echo, a.onRow = echoRequest{requestBytes, replyBytes}, onDone
	a.startRequest(nil)
}

func (extensions) ConvertCells(cells []Cell) []row.Cell { return castSlice[row.Cell](cells) }

func (extensions) WithRowAdmission(t *Table, admitRow func(cellCount, encodedBytes int) error) *Table {
	return &Table{client: t.client, name: t.name, reusesRows: true, admitRow: admitRow, binding: new(tableBinding)}
}

func (extensions) WithUnboundedUploadWait(t *Table) *Table {
	copied := *t
	copied.hasUnboundedUploadWait = true
	return &copied
}

func (extensions) GetBufferedBytes(stored RangeRow) int { return stored.bufferedBytes }

func (extensions) ReplaceFinerVersions(m *Mutation) { m.mutation.Flags |= row.ReplacesFinerVersions }

func (extensions) RoundToMilliseconds(m *Mutation) *Mutation {
	m.mutation.Flags |= row.HasRoundingCaller
	m.mutation.SetSenderTime(time.Now())
	for _, operations := range [][]row.Operation{m.mutation.Operations, m.mutation.ElseOperations} {
		for index := range operations {
			operations[index].RoundsTimestamp = true
		}
	}
	return m
}
