package native

import (
	"context"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
)

var _ driver.CallbackClient = (*tableClient)(nil)

func acquireCallbackScratch(visit driver.RowVisitor, onDone func(error)) *scratch {
	s := acquireScratch()
	s.visit, s.onDone = visit, onDone
	return s
}

func (s *scratch) deliverRow(row client.Row, err error) {
	if err == nil {
		visitRow(row, s.visit)
	}
	s.deliverResult(client.Result{}, err)
}

func (s *scratch) deliverResult(_ client.Result, err error) {
	onDone := s.onDone
	s.returnToPool()
	onDone(err)
}

func (c *tableClient) StartGet(ctx context.Context, key []byte, columns [][]byte, visit driver.RowVisitor, onDone func(error)) {
	s := acquireCallbackScratch(visit, onDone)
	c.table.StartGet(ctx, key, s.selectColumns(columns), s.onRow)
}

func (c *tableClient) StartGetFirst(ctx context.Context, scan driver.Scan, visit driver.RowVisitor, onDone func(error)) {
	s := acquireCallbackScratch(visit, onDone)
	c.table.StartGetFirst(ctx, client.Range{Start: scan.Start, End: scan.End}, scan.Reverse, s.selectColumns(scan.Columns), s.onRow)
}

func (c *tableClient) StartWrite(ctx context.Context, mutation driver.Mutation, onDone func(error)) {
	s := acquireCallbackScratch(nil, onDone)
	c.table.StartMutate(ctx, s.buildMutation(0, mutation), s.onResult)
}

func (c *tableClient) StartEcho(ctx context.Context, key []byte, requestBytes int, replyBytes uint16, onDone func(error)) {
	extension.StartEcho(c.table, ctx, key, requestBytes, replyBytes, acquireCallbackScratch(nil, onDone).onRow)
}
