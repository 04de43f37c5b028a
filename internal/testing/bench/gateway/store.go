// Package gateway drives regiondb through the generated gRPC stubs of the Bigtable API. Google's
// client would add 27 MB to the binary. Each generator process stands for one application
// machine, and starts a gateway of its own.
package gateway

import (
	"context"
	"errors"
	"iter"
	"math"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/kobalt-grid/regiondb/internal/frontend/localcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/native"
)

// Store implements driver.Store and driver.GatewayStore.
type Store struct {
	*native.Store
	gateway *localcluster.Gateway
}

// OpenStore starts the gateway, which runs until Close.
func OpenStore(ctx context.Context, target native.Target) (*Store, error) {
	loader, err := native.OpenStore(ctx, target)
	if err != nil {
		return nil, err
	}
	gateway, err := localcluster.StartGateway(ctx, target.Seeds, target.CertificateDirectory)
	if err != nil {
		return nil, err
	}
	return &Store{loader, gateway}, nil
}

// OpenClient returns a client with its own connection to the gateway.
func (s *Store) OpenClient(table string) (driver.Client, error) {
	loader, err := s.Store.OpenClient(table)
	if err != nil {
		return nil, err
	}
	connection, err := grpc.NewClient("passthrough:///"+s.gateway.Address, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithNoProxy(), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))
	if err != nil {
		return nil, errors.Join(err, loader.Close())
	}
	return &tableClient{loader, connection, bigtablepb.NewBigtableClient(connection), "projects/project/instances/instance/tables/" + table}, nil
}

// Ingest implements driver.Ingester natively.
func (s *Store) Ingest(ctx context.Context, opened driver.Client, mutations iter.Seq[driver.Mutation]) error {
	return s.Store.Ingest(ctx, opened.(*tableClient).loader, mutations)
}

// GetGatewayCPUSeconds implements driver.GatewayStore.
func (s *Store) GetGatewayCPUSeconds() float64 { return s.gateway.GetUsage().CPUSeconds }

// Close stops the gateway.
func (s *Store) Close() error { return s.gateway.Close() }
