package postgres

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

const gatewayAddress = "gateway:5432"

// fixture is an in-memory cluster with the table readings, and a gateway.
type fixture struct {
	*memcluster.Cluster
	t      *testing.T
	server *Server
	native *client.Client

	mutex sync.Mutex
	log   strings.Builder
}

func (f *fixture) Write(line []byte) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.log.Write(line)
}

func (f *fixture) getLog() string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.log.String()
}

// createReadings writes one reading for each of the meters 0 to 99.
func createReadings(t testing.TB, cluster *client.Client) {
	parsed, err := schema.Parse(schema.Definition{Key: "{meter_id:10}#{time:unix}", Columns: "meter_id bigint, time timestamptz, kwh numeric, quality text", Family: "r"})
	require.NoError(t, err)
	require.NoError(t, cluster.CreateTable(t.Context(), client.TableSpec{
		Name: "readings", Families: []client.Family{{Name: "r"}}, Attributes: map[string][]byte{schema.Attribute: []byte(parsed.GetEncoding())},
	}))
	for meter := range 100 {
		mutation := client.NewMutation(fmt.Appendf(nil, "%010d#1800000000", meter))
		mutation.Set("r", "kwh", fmt.Appendf(nil, "%d.250", meter))
		_, err := cluster.Table("readings").Mutate(t.Context(), mutation)
		require.NoError(t, err)
	}
}

// runWithFixture runs test in simulated time.
func runWithFixture(t *testing.T, config Config, test func(t *testing.T, f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, Cluster: memcluster.Start(t, memcluster.Options{ServerCount: 3})}
		f.native = f.OpenClient()
		createReadings(t, f.native)
		host := f.Fabric.GetHost("gateway")
		bigtableListener, err := host.Listen("gateway:7200")
		require.NoError(t, err)
		config.Logger = slog.New(slog.NewTextHandler(f, nil))
		gateway, err := bigtable.Start(bigtableListener, bigtable.Config{
			StateDirectory: t.TempDir(), Client: client.Config{Network: host, Seeds: f.GetClientConfig().Seeds}, Logger: config.Logger,
		})
		require.NoError(t, err)
		defer gateway.Close()
		listener, err := host.Listen(gatewayAddress)
		require.NoError(t, err)
		config.GetClient = gateway.GetCallerClient
		f.server = Start(listener, config)
		defer f.server.Close()
		test(t, f)
		f.server.Close()
		require.Zero(t, f.server.reservedBytes.Load())
		require.NotContains(t, f.getLog(), "internal error")
	})
}

func (f *fixture) tryConnection(tlsConfig *tls.Config, settings string) (*pgconn.PgConn, error) {
	config, err := pgconn.ParseConfig("host=gateway port=5432 user=analyst dbname=meters sslmode=disable " + settings)
	require.NoError(f.t, err)
	config.TLSConfig = tlsConfig
	config.LookupFunc = func(_ context.Context, host string) ([]string, error) { return []string{host}, nil }
	config.DialFunc = func(ctx context.Context, _, _ string) (net.Conn, error) {
		return f.Fabric.GetHost("client").Dial(ctx, gatewayAddress)
	}
	connection, err := pgconn.ConnectConfig(f.t.Context(), config)
	if err == nil {
		f.t.Cleanup(func() {
			connection.Close(context.Background())
			<-connection.CleanupDone()
		})
	}
	return connection, err
}

func (f *fixture) openConnection(tlsConfig *tls.Config) *pgconn.PgConn {
	connection, err := f.tryConnection(tlsConfig, "")
	require.NoError(f.t, err)
	return connection
}

// runQuery returns the last result, with "|" between fields and ";" between rows, or the SQLSTATE of the error.
func runQuery(connection *pgconn.PgConn, text string) string {
	results, err := connection.Exec(context.Background(), text).ReadAll()
	if err != nil {
		return getCode(err)
	}
	var rows []string
	for _, result := range results[max(0, len(results)-1):] {
		for _, row := range result.Rows {
			rows = append(rows, string(bytes.Join(row, []byte("|"))))
		}
	}
	return strings.Join(rows, ";")
}

func getCode(err error) string {
	if failure, isFailure := errors.AsType[*pgconn.PgError](err); isFailure {
		return failure.Code
	}
	return fmt.Sprint(err)
}
