package native

import (
	"context"
	"sync"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/localcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
)

// queryClient has a gateway of its own, and a connection for each query in flight.
type queryClient struct {
	*localcluster.Gateway
	mutex           sync.Mutex
	idleConnections []*pgconn.PgConn
}

// OpenQueries implements driver.QueryStore.
func (s *Store) OpenQueries(ctx context.Context, table, key, columns string) (driver.QueryClient, error) {
	admin, err := client.Open(s.config)
	if err != nil {
		return nil, err
	}
	defer admin.Close()
	if err := admin.Table(table).SetSchema(ctx, client.TableSchema{Key: key, Columns: columns, SkipsOtherKeys: true}); err != nil {
		return nil, err
	}
	gateway, err := localcluster.StartGateway(ctx, s.target.Seeds, s.target.CertificateDirectory)
	if err != nil {
		return nil, err
	}
	return &queryClient{Gateway: gateway}, nil
}

func (c *queryClient) takeConnection(ctx context.Context) (*pgconn.PgConn, error) {
	c.mutex.Lock()
	if count := len(c.idleConnections); count > 0 {
		defer c.mutex.Unlock()
		connection := c.idleConnections[count-1]
		c.idleConnections = c.idleConnections[:count-1]
		return connection, nil
	}
	c.mutex.Unlock()
	return pgconn.Connect(ctx, "postgres://bench@"+c.PostgresAddress+"/bench?sslmode=disable")
}

func (c *queryClient) Query(ctx context.Context, text string, visit func(fields [][]byte)) error {
	connection, err := c.takeConnection(ctx)
	if err != nil {
		return err
	}
	result := connection.ExecParams(ctx, text, nil, nil, nil, nil)
	for result.NextRow() {
		visit(result.Values())
	}
	if _, err = result.Close(); !connection.IsClosed() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.idleConnections = append(c.idleConnections, connection)
	}
	return err
}

func (c *queryClient) GetGatewayCPUSeconds() float64 { return c.GetUsage().CPUSeconds }

func (c *queryClient) Close() error {
	for _, connection := range c.idleConnections {
		connection.Close(context.Background())
	}
	return c.Gateway.Close()
}
