package bigtable

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

const (
	instanceName = "projects/p/instances/i"
	tableID      = "readings"
	tableName    = instanceName + tableNameSeparator + tableID
	adapterHost  = "adapter"
	// tlsAuthority replaces the address that a Go caller with TLS has dialed.
	tlsAuthority = "regiondb-node"
)

// stubs are the generated clients of one server, which retry nothing.
type stubs struct {
	data   bigtablepb.BigtableClient
	admin  adminpb.BigtableTableAdminClient
	health healthpb.HealthClient
}

func dialStubs(t testing.TB, address string, options ...grpc.DialOption) stubs {
	options = append([]grpc.DialOption{grpc.WithTransportCredentials(insecure.NewCredentials())}, options...)
	connection, err := grpc.NewClient("passthrough:///"+address, options...)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return stubs{bigtablepb.NewBigtableClient(connection), adminpb.NewBigtableTableAdminClient(connection), healthpb.NewHealthClient(connection)}
}

// fixture is an in-memory cluster whose table has the families a and b, and
// three regions. The adapter has its own host, so that it survives every fault.
type fixture struct {
	stubs
	*memcluster.Cluster
	t       *testing.T
	adapter *Server
	native  *client.Table
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, Cluster: memcluster.Start(t, memcluster.Options{ServerCount: 5})}
	f.native = f.OpenClient().Table(tableID)
	var address string
	f.adapter, address = f.startAdapter(adapterHost, nil)
	f.stubs = f.dialAdapter(address)
	f.createTable(t)
	return f
}

// runWithFixture runs test in simulated time.
func runWithFixture(t *testing.T, test func(t *testing.T, f *fixture)) {
	synctest.Test(t, func(t *testing.T) { test(t, newFixture(t)) })
}

func (f *fixture) startAdapter(hostName string, tlsConfig *tls.Config) (*Server, string) {
	return f.startAdapterWithState(hostName, f.t.TempDir(), tlsConfig)
}

func (f *fixture) startAdapterWithState(hostName, stateDirectory string, tlsConfig *tls.Config) (*Server, string) {
	return f.startAdapterWithConfig(hostName, Config{StateDirectory: stateDirectory, TLS: tlsConfig, ExclusiveAddresses: []string{tlsAuthority}, HasSingleProxy: true})
}

// startAdapterWithConfig declares the gateway's own address as exclusive.
func (f *fixture) startAdapterWithConfig(hostName string, config Config) (*Server, string) {
	address := hostName + ":3"
	listener, err := f.Fabric.GetHost(hostName).Listen(address)
	require.NoError(f.t, err)
	config.ExclusiveAddresses = append(config.ExclusiveAddresses, address)
	return f.serveAdapter(hostName, listener, config), address
}

// serveAdapter sets the network, the seeds and the logger of config.
func (f *fixture) serveAdapter(hostName string, listener net.Listener, config Config) *Server {
	config.Client.Network, config.Client.Seeds, config.Logger = f.Fabric.GetHost(hostName), f.GetClientConfig().Seeds, slog.New(slog.DiscardHandler)
	adapter, err := Start(listener, config)
	require.NoError(f.t, err)
	f.t.Cleanup(adapter.Close)
	return adapter
}

func (f *fixture) dialAdapter(address string, options ...grpc.DialOption) stubs {
	return dialStubs(f.t, address, append(options, grpc.WithContextDialer(f.Fabric.GetHost("client").Dial))...)
}

func (f *fixture) findOwner(key string) string {
	_, explanation, err := f.native.ExplainGet(f.t.Context(), []byte(key), nil)
	require.NoError(f.t, err)
	return explanation.Server
}

func (s stubs) createTable(t testing.TB) {
	_, err := s.admin.CreateTable(t.Context(), parseMessage[adminpb.CreateTableRequest](`parent: %q table_id: %q
		table { column_families { key: "a" value {} } column_families { key: "b" value {} } }
		initial_splits { key: "k3" } initial_splits { key: "k6" }`, instanceName, tableID))
	require.NoError(t, err)
}

// parseMessage returns the message with the given text format.
func parseMessage[Message any, Pointer interface {
	*Message
	proto.Message
}](format string, arguments ...any) Pointer {
	message := Pointer(new(Message))
	if err := prototext.Unmarshal(fmt.Appendf(nil, format, arguments...), message); err != nil {
		panic(err)
	}
	return message
}

func (s stubs) mutateRow(ctx context.Context, key, fields string) error {
	_, err := s.data.MutateRow(ctx, parseMessage[bigtablepb.MutateRowRequest](`table_name: %q row_key: %q %s`, tableName, key, fields))
	return err
}

// formatSetCell returns a Mutation's text that sets a:q at the server's time.
func formatSetCell(value string) string {
	return fmt.Sprintf(`{ set_cell { family_name: "a" column_qualifier: "q" timestamp_micros: -1 value: %q } }`, value)
}

func receiveAll[Response any](stream interface{ Recv() (*Response, error) }, err error) (responses []*Response, _ error) {
	for err == nil {
		var response *Response
		response, err = stream.Recv()
		if err == nil {
			responses = append(responses, response)
		}
	}
	if errors.Is(err, io.EOF) {
		return responses, nil
	}
	return responses, err
}

// readCell is a cell of a ReadRows reply.
type readCell struct {
	key, family, qualifier string
	timestamp              int64
	value, label           string
}

func (s stubs) readCells(ctx context.Context, request *bigtablepb.ReadRowsRequest) ([]readCell, error) {
	request.TableName = tableName
	responses, err := receiveAll(s.data.ReadRows(ctx, request))
	return decodeCells(responses), err
}

// decodeCells returns the cells of the committed rows.
func decodeCells(responses []*bigtablepb.ReadRowsResponse) (committed []readCell) {
	var cell readCell
	var pending []readCell
	isContinued := false
	for _, response := range responses {
		for _, chunk := range response.Chunks {
			if len(chunk.RowKey) > 0 {
				cell.key = string(chunk.RowKey)
			}
			if chunk.FamilyName != nil {
				cell.family = chunk.FamilyName.Value
			}
			if chunk.Qualifier != nil {
				cell.qualifier = string(chunk.Qualifier.Value)
			}
			if !isContinued {
				cell.timestamp, cell.value, cell.label = chunk.TimestampMicros, "", ""
			}
			for _, label := range chunk.Labels {
				cell.label += label
			}
			cell.value += string(chunk.Value)
			isContinued = chunk.ValueSize > 0
			if !isContinued {
				pending = append(pending, cell)
			}
			if chunk.GetCommitRow() {
				committed, pending, cell = append(committed, pending...), nil, readCell{}
			}
		}
	}
	return committed
}

// readValues returns the values that a request in text format reads.
func (s stubs) readValues(t testing.TB, fields string) (values []string) {
	cells, err := s.readCells(t.Context(), parseMessage[bigtablepb.ReadRowsRequest]("%s", fields))
	require.NoError(t, err)
	for _, cell := range cells {
		values = append(values, cell.value)
	}
	return values
}

func requireStatus(t testing.TB, expectedCode codes.Code, expectedText string, err error) {
	t.Helper()
	require.Equal(t, expectedCode, status.Code(err), "error: %v", err)
	require.ErrorContains(t, err, expectedText)
}
