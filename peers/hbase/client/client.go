// Package client implements the benchmark's driver over HBase's RPC protocol.
// It sends the requests that HBase's asynchronous Java client sends: one
// connection per server, cells in cell blocks, and locations from hbase:meta.
package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
	"github.com/kobalt-grid/regiondb/peers/hbase/client/pb"
)

// retryPause is hbase.client.pause.
const retryPause = 50 * time.Millisecond

var (
	family = []byte("m")
	// retryMultipliers is the start of HBase's backoff table. Its continuation,
	// up to 200, would leave requests asleep long after a region has reopened.
	retryMultipliers = []time.Duration{1, 2, 3, 5, 10}
)

// Store implements driver.Store.
type Store struct {
	MasterAddress      string
	masterRequestCount atomic.Int64
}

// OpenClient implements driver.Store.
func (s *Store) OpenClient(table string) (driver.Client, error) {
	return &client{store: s, table: table, endpoints: map[string]*endpoint{}, lookupSlot: make(chan struct{}, 1)}, nil
}

// GetCoordinatorRequestCount implements driver.Store.
func (s *Store) GetCoordinatorRequestCount() int64 { return s.masterRequestCount.Load() }

// endpoint holds the connection to one server.
type endpoint struct {
	dialMutex  sync.Mutex
	connection *connection
}

// client implements driver.Client.
type client struct {
	store *Store
	table string

	// lookupSlot admits one lookup at a time, and guards metaAddress.
	lookupSlot  chan struct{}
	metaAddress string

	mutex sync.Mutex
	// regions are in key order, and do not overlap.
	regions   []*region
	endpoints map[string]*endpoint
	reroutes  driver.Reroutes
}

func (c *client) getConnection(ctx context.Context, address string) (_ *connection, err error) {
	c.mutex.Lock()
	e := c.endpoints[address]
	if e == nil {
		e = &endpoint{}
		c.endpoints[address] = e
	}
	c.mutex.Unlock()

	e.dialMutex.Lock()
	defer e.dialMutex.Unlock()
	if e.connection == nil || e.connection.hasFailed() {
		service := "ClientService"
		if address == c.store.MasterAddress {
			service = "ClientMetaService"
		}
		e.connection, err = dialService(ctx, address, service)
	}
	return e.connection, err
}

func (c *client) invokeCall(ctx context.Context, address string, call *call) error {
	connection, err := c.getConnection(ctx, address)
	if err != nil {
		return err
	}
	return connection.invokeCall(ctx, call)
}

// invokeOnRegion also updates the location cache after an error.
func (c *client) invokeOnRegion(ctx context.Context, target *region, call *call) error {
	err := c.invokeCall(ctx, target.address, call)
	if err != nil {
		c.invalidateLocation(target, err)
	}
	return err
}

// retryWithBackoff repeats attempt until it succeeds, the server forbids a
// retry, or ctx ends.
func retryWithBackoff(ctx context.Context, attempt func() error) error {
	for retryCount := 0; ; retryCount++ {
		err := attempt()
		if remote, isRemote := errors.AsType[remoteError](err); err == nil || isRemote && remote.GetDoNotRetry() {
			return err
		}
		pause := retryPause * retryMultipliers[min(retryCount, len(retryMultipliers)-1)]
		select {
		case <-time.After(pause/2 + rand.N(pause/2)):
		case <-ctx.Done():
			return fmt.Errorf("%w after %d attempts, the last: %w", ctx.Err(), retryCount+1, err)
		}
	}
}

// invokeOnRow retries a call on the region of key, which it stores in specifier.
func (c *client) invokeOnRow(ctx context.Context, key []byte, specifier **pb.RegionSpecifier, call *call) error {
	return retryWithBackoff(ctx, func() error {
		target, err := c.locateRegion(ctx, position{key: key})
		if err != nil {
			return err
		}
		*specifier = target.specifier
		return c.invokeOnRegion(ctx, target, call)
	})
}

func selectColumns(qualifiers [][]byte) []*pb.Column {
	return []*pb.Column{{Family: family, Qualifiers: qualifiers}}
}

func (c *client) Get(ctx context.Context, key []byte, columns [][]byte, visit driver.RowVisitor) error {
	request, response := &pb.GetRequest{Get: &pb.Get{Row: key, Columns: selectColumns(columns)}}, &pb.GetResponse{}
	get := call{method: "Get", request: request, response: response}
	if err := c.invokeOnRow(ctx, key, &request.Region, &get); err != nil {
		return err
	}
	cellCount := int(response.GetResult().GetCellCount())
	result := row{cells: make([]driver.Cell, 0, cellCount)}
	get.responseCells.takeRow(cellCount, &result)
	result.visitIfPresent(visit)
	return nil
}

func (c *client) MultiGet(ctx context.Context, keys [][]byte, columns [][]byte, visit driver.RowVisitor) error {
	actions := make([]*action, len(keys))
	for index, key := range keys {
		actions[index] = &action{key: key, get: &pb.Get{Row: key, Columns: selectColumns(columns)}}
	}
	if err := c.executeBatch(ctx, actions); err != nil {
		return err
	}
	for _, action := range actions {
		action.result.visitIfPresent(visit)
	}
	return nil
}

// newMutationAction encodes a put, or without cells the deletion of the row.
func newMutationAction(mutation driver.Mutation) *action {
	const mutationTypePut, mutationTypeDelete = 2, 3
	mutationType, cellType, cells := int32(mutationTypePut), byte(cellTypePut), mutation.Cells
	if len(cells) == 0 {
		mutationType, cellType, cells = mutationTypeDelete, cellTypeDeleteFamily, []driver.Cell{{}}
	}
	result := &action{key: mutation.Key, mutation: &pb.Mutation{Row: mutation.Key, Type: &mutationType, CellCount: new(int32(len(cells)))}}
	for _, cell := range cells {
		result.cells = appendCell(result.cells, mutation.Key, cell, cellType)
	}
	return result
}

func newMutationActions(mutations []driver.Mutation) []*action {
	actions := make([]*action, len(mutations))
	for index, mutation := range mutations {
		actions[index] = newMutationAction(mutation)
	}
	return actions
}

func (c *client) Write(ctx context.Context, mutations []driver.Mutation) error {
	actions := newMutationActions(mutations)
	if len(actions) != 1 {
		return c.executeBatch(ctx, actions)
	}
	request := &pb.MutateRequest{Mutation: actions[0].mutation}
	mutate := call{method: "Mutate", request: request, requestCells: actions[0].cells, response: &pb.MutateResponse{}}
	return c.invokeOnRow(ctx, actions[0].key, &request.Region, &mutate)
}

// DeleteRange scans the range and deletes its rows: HBase has no range deletion.
func (c *client) DeleteRange(ctx context.Context, start, end []byte) error {
	var deletions []driver.Mutation
	addDeletion := func(key []byte, _ []driver.Cell) { deletions = append(deletions, driver.Mutation{Key: key}) }
	if err := c.Scan(ctx, driver.Scan{Start: start, End: end}, addDeletion); err != nil {
		return err
	}
	return c.Write(ctx, deletions)
}

func (c *client) Echo(context.Context, []byte, int, int) error { return errors.ErrUnsupported }

func (c *client) GetReroutes() driver.Reroutes {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.reroutes
}

func (c *client) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, e := range c.endpoints {
		e.dialMutex.Lock()
		if e.connection != nil {
			e.connection.failCalls(net.ErrClosed)
		}
		e.dialMutex.Unlock()
	}
	return nil
}
