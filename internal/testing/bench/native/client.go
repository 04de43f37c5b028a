package native

import (
	"context"
	"math"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
)

const family = "m"

// scratch holds the buffers of one call.
type scratch struct {
	buffer    client.Buffer
	selection client.Selection
	mutations []*client.Mutation

	// visit and onDone belong to a call with a callback. onRow and onResult are
	// method values, bound once to avoid an allocation per call.
	visit    driver.RowVisitor
	onDone   func(error)
	onRow    func(client.Row, error)
	onResult func(client.Result, error)
}

var scratchPool sync.Pool

func acquireScratch() *scratch {
	s, found := scratchPool.Get().(*scratch)
	if !found {
		s = new(scratch)
		s.onRow, s.onResult = s.deliverRow, s.deliverResult
	}
	return s
}

func (s *scratch) returnToPool() { scratchPool.Put(s) }

func (s *scratch) selectColumns(qualifiers [][]byte) *client.Selection {
	s.selection.Columns = s.selection.Columns[:0]
	for _, qualifier := range qualifiers {
		s.selection.Columns = append(s.selection.Columns, client.Column{Family: []byte(family), Qualifier: qualifier})
	}
	return &s.selection
}

// buildMutation converts source in the mutation with index.
func (s *scratch) buildMutation(index int, source driver.Mutation) *client.Mutation {
	if index == len(s.mutations) {
		s.mutations = append(s.mutations, client.NewMutation(nil))
	}
	mutation := s.mutations[index].Reset(source.Key)
	if len(source.Cells) == 0 {
		mutation.DeleteRow()
	}
	timestamp := row.ServerTimestamp
	if source.Timestamp != 0 {
		timestamp = source.Timestamp
		mutation.AllowExpiredCells() // A history may be longer than the TTL.
	}
	for index := range source.Cells {
		cell := &source.Cells[index]
		mutation.SetAt(family, string(cell.Qualifier), timestamp, cell.Value)
	}
	return mutation
}

func visitRow(row client.Row, visit driver.RowVisitor) {
	if row.Exists() {
		visit(row.Key, extension.ConvertCells(row.Cells))
	}
}

// tableClient implements driver.Client.
type tableClient struct {
	client *client.Client
	table  *client.Table
}

func (c *tableClient) Get(ctx context.Context, key []byte, columns [][]byte, visit driver.RowVisitor) error {
	s := acquireScratch()
	defer s.returnToPool()
	row, err := c.table.Get(ctx, key, s.selectColumns(columns))
	if err == nil {
		visitRow(row, visit)
	}
	return err
}

func (c *tableClient) MultiGet(ctx context.Context, keys [][]byte, columns [][]byte, visit driver.RowVisitor) error {
	s := acquireScratch()
	defer s.returnToPool()
	rows, err := c.table.MultiGet(ctx, keys, s.selectColumns(columns))
	for _, row := range rows {
		visitRow(row, visit)
	}
	return err
}

func (c *tableClient) Scan(ctx context.Context, scan driver.Scan, visit driver.RowVisitor) error {
	s := acquireScratch()
	defer s.returnToPool()
	options := client.ScanOptions{Reverse: scan.Reverse, Limit: scan.Limit, Selection: s.selectColumns(scan.Columns)}
	for row, err := range c.table.Scan(ctx, client.Range{Start: scan.Start, End: scan.End}, options) {
		if err != nil {
			return err
		}
		visitRow(row, visit)
	}
	return nil
}

func (c *tableClient) Write(ctx context.Context, mutations []driver.Mutation) (err error) {
	s := acquireScratch()
	defer s.returnToPool()
	for index, source := range mutations {
		s.buildMutation(index, source)
	}
	if len(mutations) == 1 {
		_, err = c.table.Mutate(ctx, s.mutations[0])
	} else {
		_, err = c.table.MutateBatch(ctx, s.mutations[:len(mutations)])
	}
	return err
}

func (c *tableClient) DeleteRange(ctx context.Context, start, end []byte) error {
	return c.table.DeleteRange(ctx, client.Range{Start: start, End: end})
}

// Echo sends a reply that is too large for one echo as several at once.
func (c *tableClient) Echo(ctx context.Context, key []byte, requestBytes, replyBytes int) error {
	if replyBytes <= math.MaxUint16 {
		s := acquireScratch()
		defer s.returnToPool()
		return extension.Echo(c.table, ctx, key, requestBytes, uint16(replyBytes), &s.buffer)
	}
	var group errgroup.Group
	for remainingBytes := replyBytes; remainingBytes > 0; remainingBytes -= math.MaxUint16 {
		group.Go(func() error { return c.Echo(ctx, key, requestBytes, min(remainingBytes, math.MaxUint16)) })
	}
	return group.Wait()
}

func (c *tableClient) GetReroutes() driver.Reroutes {
	counts := c.client.GetCounters().ReroutedScans
	return driver.Reroutes{Move: int(counts.Move), Split: int(counts.Split), Merge: int(counts.Merge), Failure: int(counts.Failure)}
}

func (c *tableClient) Close() error { return c.client.Close() }
