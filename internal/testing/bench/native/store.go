// Package native drives regiondb through its public client.
package native

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/network/security"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
)

// statusTimeout bounds the first request to a cluster.
const statusTimeout = 30 * time.Second

// Target locates a running cluster.
type Target struct {
	Seeds []string
	// CertificateDirectory is empty for plaintext.
	CertificateDirectory string
}

func (t Target) getClientConfig() (client.Config, error) {
	credentials, err := security.Load(t.CertificateDirectory)
	return client.Config{Seeds: t.Seeds, TLS: credentials.NewDialConfig()}, err
}

func getStatus(ctx context.Context, admin *client.Client) (client.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return admin.GetStatus(ctx)
}

// Store implements driver.Store.
type Store struct {
	target  Target
	config  client.Config
	network *countingNetwork
}

// OpenStore connects a generator process to a cluster.
func OpenStore(ctx context.Context, target Target) (*Store, error) {
	config, err := target.getClientConfig()
	if err != nil {
		return nil, err
	}
	admin, err := client.Open(config)
	if err != nil {
		return nil, err
	}
	defer admin.Close()
	status, err := getStatus(ctx, admin)
	if err != nil {
		return nil, fmt.Errorf("connect to %v: %w", target.Seeds, err)
	}
	network := &countingNetwork{TCP: transport.ClientTCP, isCoordinator: map[string]bool{}}
	for _, coordinator := range status.Coordinators {
		network.isCoordinator[coordinator.Address] = true
	}
	config.Network = network
	return &Store{target: target, config: config, network: network}, nil
}

// OpenClient implements driver.Store.
func (s *Store) OpenClient(table string) (driver.Client, error) {
	opened, err := client.Open(s.config)
	if err != nil {
		return nil, err
	}
	return &tableClient{client: opened, table: opened.Table(table)}, nil
}

// GetCoordinatorRequestCount implements driver.Store.
func (s *Store) GetCoordinatorRequestCount() int64 { return s.network.requestCount.Load() }

// countingNetwork counts the dials and writes addressed to a coordinator.
type countingNetwork struct {
	transport.TCP
	isCoordinator map[string]bool
	requestCount  atomic.Int64
}

func (n *countingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.TCP.Dial(ctx, address)
	if !n.isCoordinator[address] {
		return conn, err
	}
	n.requestCount.Add(1)
	if err != nil {
		return nil, err
	}
	return countingConn{conn, &n.requestCount}, nil
}

type countingConn struct {
	net.Conn
	requestCount *atomic.Int64
}

func (c countingConn) Write(data []byte) (int, error) {
	c.requestCount.Add(1)
	return c.Conn.Write(data)
}
