package server_test

import (
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/network/security"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/server"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestEveryMethodNeedsItsRightOnTheTable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, directory := t.Context(), t.TempDir()
		_, err := security.CreateCertificates(directory, nil, []string{"billing"})
		require.NoError(t, err)
		loadCredentials := func(subdirectory string) *security.Credentials {
			credentials, err := security.Load(filepath.Join(directory, subdirectory))
			require.NoError(t, err)
			return credentials
		}
		f := &fixture{t: t, Cluster: memcluster.Start(t, memcluster.Options{ServerCount: serverCount, ConfigureServer: func(config *server.Config) {
			config.ClientNetwork = loadCredentials("node").NewClientNetwork(config.ClientNetwork)
		}})}
		openClient := func(subdirectory string) *client.Client {
			config := f.GetClientConfig()
			config.TLS = loadCredentials(subdirectory).NewDialConfig()
			opened, err := client.Open(config)
			require.NoError(t, err)
			t.Cleanup(func() { opened.Close() })
			return opened
		}
		f.createTable(openClient("admin"))
		require.NoError(t, f.client.CreateTable(ctx, client.TableSpec{Name: "other", Families: []client.Family{{Name: family}}}))
		query := &aggregate.Select{Schema: f.setSchema(client.TableSchema{Key: "{key}", Columns: "key text"})}
		billing := openClient("clients/billing")
		table, key := billing.Table(tableName), []byte("a")

		// The operations that each right adds to those of the rights before it.
		rights := []client.Right{client.RightNone, client.RightRead, client.RightWrite, client.RightAdmin}
		operations := [][]func() error{1: {
			func() error { _, err := table.Get(ctx, key, nil); return err },
			func() error { _, err := table.MultiGet(ctx, [][]byte{key}, nil); return err },
			func() error { _, err := table.PinRow(ctx, key); return err },
			func() error { _, _, err := table.ExplainGet(ctx, key, nil); return err },
			func() error { _, err := table.ListRegions(ctx); return err },
			func() error { _, err := table.Count(ctx, client.Range{}); return err },
			func() error { _, err := listResults(ctx, table, query, nil); return err },
			func() error { _, err := listGroups(ctx, table, client.Range{}, newAggregateOptions(0)); return err },
			func() error {
				_, err := listRangeRows(ctx, table, []client.Range{{}}, client.ScanOptions{})
				return err
			},
			func() (err error) {
				for _, scanErr := range table.Scan(ctx, client.Range{}, client.ScanOptions{}) {
					err = scanErr
				}
				return err
			},
		}, 2: {
			func() error { _, err := table.Mutate(ctx, newPut("a", "1")); return err },
			func() error { _, err := table.MutateBatch(ctx, []*client.Mutation{newPut("a", "1")}); return err },
			func() error { return table.DeleteRange(ctx, client.Range{}) },
			func() error { return table.Ingest(ctx, newRun(newPut("a", "1"))) },
			func() error { return extension.RecordImport(ctx, table, &pb.RecordImport{TableId: f.tableID}) },
		}, 3: {
			func() error { return table.Flush(ctx) },
			func() error { return table.Grant(ctx, "reports", client.RightRead) },
		}, 4: {
			func() error { _, err := billing.Table("other").Get(ctx, key, nil); return err },
			func() error { _, err := billing.Table(clientrpc.SystemTableName).Get(ctx, key, nil); return err },
			func() error { return billing.DrainServer(ctx, "server-1") },
		}}
		// The last grant revokes the rights of a client that has cached its routes.
		for _, grantedIndex := range []int{0, 1, 2, 3, 0} {
			require.NoError(t, f.table.Grant(ctx, "billing", rights[grantedIndex]))
			f.waitUntil("every server has the grant", func() bool {
				for _, running := range f.Servers {
					if int(running.GetCatalog().GetTable(f.tableID).Grants["billing"]) != grantedIndex {
						return false
					}
				}
				return true
			})
			for requiredIndex, group := range operations {
				for index, operation := range group {
					var expectedErr error
					if requiredIndex > grantedIndex {
						expectedErr = client.ErrPermissionDenied
					}
					require.ErrorIs(t, operation(), expectedErr, "operation %d of group %d with right %s", index, requiredIndex, rights[grantedIndex])
				}
			}
		}

		f.waitUntil("the audit log names the callers", func() bool {
			records, err := f.client.ListAuditRecords(ctx)
			require.NoError(t, err)
			callers := map[string]string{}
			for _, record := range records {
				callers[record.Operation] = record.Caller
			}
			return callers["set_grant"] == "admin:admin" && callers["delete_range"] == "client:billing"
		})

		// A redirect must not reveal the keys of a route. A server without a region may have missed a grant, and so refuses nothing for good.
		network := transport.TLS{Base: f.Fabric.GetHost(memcluster.ClientHost), DialConfig: loadCredentials("clients/billing").NewDialConfig()}
		for name, running := range f.Servers {
			connection := rpc.NewClient(network, name+memcluster.ClientPort)
			err := f.callMethod(connection, rpc.MethodGet, encodeGet(f.newTarget("a")))
			catalog := running.GetCatalog()
			index := slices.IndexFunc(catalog.ListServers(), func(record *pb.Server) bool { return record.Name == name })
			if len(catalog.ListRoutesOf(catalog.ListServers()[index].Incarnation, 0)) > 0 {
				require.Equal(t, rpc.CodePermissionDenied, rpc.GetCode(err))
			} else {
				redirect, update := new(rpc.Error), &pb.RouteUpdate{}
				require.ErrorAs(t, err, &redirect)
				require.Equal(t, rpc.CodeWrongServer, redirect.Code)
				require.NoError(t, proto.Unmarshal(redirect.Detail, update))
				require.True(t, proto.Equal(&pb.RouteUpdate{Version: catalog.GetVersion()}, update), "%v", update)
			}
			require.Equal(t, rpc.CodePermissionDenied, rpc.GetCode(f.callMethod(connection, rpc.MethodBeginTransfer, nil)))
			connection.Close()
		}
	})
}
