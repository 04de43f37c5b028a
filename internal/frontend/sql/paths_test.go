package sql_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/postgres"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

// A protocolClient collects the replies to one query.
type protocolClient struct {
	t                       *testing.T
	connection              *pgconn.PgConn
	rows                    []string
	errorCode, errorMessage string
	isSuspended             bool
}

// exchangeMessages reads the replies up to ReadyForQuery, and returns the number of rows among them.
func (c *protocolClient) exchangeMessages(requests ...pgproto3.FrontendMessage) (rowCount int) {
	if _, isSimple := requests[0].(*pgproto3.Query); !isSimple {
		requests = append(requests, &pgproto3.Sync{})
	}
	for _, request := range requests {
		c.connection.Frontend().Send(request)
	}
	require.NoError(c.t, c.connection.Frontend().Flush())
	c.isSuspended = false
	for previousRowCount := len(c.rows); ; {
		reply, err := c.connection.Frontend().Receive()
		require.NoError(c.t, err)
		switch reply := reply.(type) {
		case *pgproto3.DataRow:
			for index, field := range reply.Values {
				if field == nil {
					reply.Values[index] = []byte("NULL")
				}
			}
			c.rows = append(c.rows, string(bytes.Join(reply.Values, []byte("|"))))
		case *pgproto3.CopyData:
			c.rows = append(c.rows, copyDecoder.Replace(strings.TrimSuffix(string(reply.Data), "\n")))
		case *pgproto3.PortalSuspended:
			c.isSuspended = true
		case *pgproto3.ErrorResponse:
			c.errorCode, c.errorMessage = cmp.Or(c.errorCode, reply.Code), cmp.Or(c.errorMessage, reply.Message)
		case *pgproto3.ReadyForQuery:
			return len(c.rows) - previousRowCount
		}
	}
}

var copyDecoder = strings.NewReplacer("\t", "|", `\N`, "NULL", `\\`, `\`, `\b`, "\b", `\f`, "\f", `\n`, "\n", `\r`, "\r", `\t`, "\t", `\v`, "\v")

func (c *protocolClient) sendQuery(text string) (rowCount int) {
	return c.exchangeMessages(&pgproto3.Query{String: text})
}

func (c *protocolClient) executePrepared(portal, text string, parameters [][]byte, maxRowCount uint32) {
	c.exchangeMessages(&pgproto3.Parse{Query: text}, &pgproto3.Bind{DestinationPortal: portal, Parameters: parameters}, &pgproto3.Execute{Portal: portal, MaxRows: maxRowCount})
}

// fetchRows stops at a short result, as drivers do.
func (c *protocolClient) fetchRows() {
	for rowCount := 1; c.errorCode == "" && c.sendQuery("FETCH "+strconv.Itoa(rowCount)+" c") == rowCount; {
		rowCount *= 8
	}
}

// protocolPaths are the ways in which drivers send a query.
var protocolPaths = map[string]func(c *protocolClient, text string, parameters [][]byte){
	"simple": func(c *protocolClient, text string, parameters [][]byte) {
		if parameters == nil {
			c.sendQuery(text)
		} else {
			c.executePrepared("", text, parameters, 0)
		}
	},
	"prepared": func(c *protocolClient, text string, parameters [][]byte) { c.executePrepared("", text, parameters, 0) },
	"row limit": func(c *protocolClient, text string, parameters [][]byte) {
		c.executePrepared("", text, parameters, 1<<20)
	},
	"row limit in a block": func(c *protocolClient, text string, parameters [][]byte) {
		c.sendQuery("BEGIN")
		c.executePrepared("p", text, parameters, 1)
		for rowCount := uint32(8); c.isSuspended; rowCount *= 8 {
			c.exchangeMessages(&pgproto3.Execute{Portal: "p", MaxRows: rowCount})
		}
	},
	"cursor": func(c *protocolClient, text string, parameters [][]byte) {
		c.sendQuery("BEGIN")
		c.executePrepared("", "DECLARE c CURSOR FOR "+text, parameters, 0)
		c.fetchRows()
	},
	"held cursor": func(c *protocolClient, text string, parameters [][]byte) {
		c.executePrepared("", "DECLARE c CURSOR WITH HOLD FOR "+text, parameters, 0)
		c.fetchRows()
	},
	"copy": func(c *protocolClient, text string, parameters [][]byte) {
		if !strings.HasPrefix(text, "SELECT FROM ") { // COPY refuses a query without columns.
			text = "COPY (" + text + "\n) TO STDOUT"
		}
		c.executePrepared("", text, parameters, 0)
	},
}

func openProtocolPaths(t *testing.T, cluster *memcluster.Cluster, clusterClient *client.Client) map[string]sql.QueryPath {
	const address = "gateway:5432"
	listener, err := cluster.Fabric.GetHost("gateway").Listen(address)
	require.NoError(t, err)
	t.Cleanup(postgres.Start(listener, postgres.Config{
		Logger: slog.New(slog.DiscardHandler), GetClient: func(transport.Identity) (*client.Client, error) { return clusterClient, nil },
	}).Close)
	config, err := pgconn.ParseConfig("host=gateway user=test dbname=postgres sslmode=disable")
	require.NoError(t, err)
	config.LookupFunc = func(_ context.Context, host string) ([]string, error) { return []string{host}, nil }
	config.DialFunc = func(ctx context.Context, _, _ string) (net.Conn, error) {
		return cluster.Fabric.GetHost("driver").Dial(ctx, address)
	}
	connection, err := pgconn.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close(context.Background()) })

	paths := map[string]sql.QueryPath{}
	for name, sendQuery := range protocolPaths {
		paths[name] = func(text string, parameters ...string) (columns, rows []string, errorCode, errorMessage string) {
			c := &protocolClient{t: t, connection: connection}
			var fields [][]byte
			for _, parameter := range parameters {
				fields = append(fields, []byte(parameter))
			}
			if strings.HasPrefix(text, "SET ") {
				c.sendQuery(text)
			} else {
				sendQuery(c, text, fields)
			}
			if c.sendQuery("ROLLBACK; CLOSE ALL"); c.errorCode != "" {
				return nil, nil, c.errorCode, c.errorMessage
			}
			description, err := connection.Prepare(t.Context(), "", text, nil)
			require.NoError(t, err, "the path %q accepts %s", name, text)
			for _, field := range description.Fields {
				columns = append(columns, fmt.Sprint(field.Name, ":", field.DataTypeOID))
			}
			return columns, c.rows, "", ""
		}
	}
	return paths
}

func TestEachProtocolPathEqualsPostgres(t *testing.T) {
	t.Parallel()
	sql.CompareQueryPaths(t, 150, openProtocolPaths)
}
