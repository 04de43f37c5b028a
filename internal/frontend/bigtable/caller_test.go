package bigtable

import (
	"context"
	"net"
	"net/http"
	"net/http/httputil"
	"sync/atomic"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"

	"github.com/kobalt-grid/regiondb/client"
)

const (
	putText    = `mutations { set_cell { family_name: "a" column_qualifier: "q" timestamp_micros: 1000 value: "1" } }`
	deleteText = `mutations { delete_from_row {} }`
)

var throughBalancer = grpc.WithAuthority("balancer:3")

func withProxyHeader(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, "x-forwarded-for", "192.0.2.1")
}

// dialBalancedGateway starts a gateway, and connects to it from the host hostName+"-caller".
func (f *fixture) dialBalancedGateway(hostName string) stubs {
	_, address := f.startAdapter(hostName, nil)
	caller, _ := f.dialFrom(hostName+"-caller", address, throughBalancer)
	return caller
}

// dialHTTP2Proxy connects through a proxy that adds no forwarding header. The gateway receives only userAgent.
func (f *fixture) dialHTTP2Proxy(userAgent string) stubs {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	host := f.Fabric.GetHost("proxy")
	upstream := &http.Transport{Protocols: &protocols, DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return host.Dial(ctx, address) }}
	f.t.Cleanup(upstream.CloseIdleConnections)
	proxy := &http.Server{Protocols: &protocols, Handler: &httputil.ReverseProxy{Transport: upstream, Rewrite: func(request *httputil.ProxyRequest) {
		request.Out.URL.Scheme, request.Out.URL.Host = "http", adapterHost+":3"
		request.Out.Header.Set("User-Agent", userAgent)
	}}}
	f.t.Cleanup(func() { proxy.Close() })
	listener, err := host.Listen("proxy:3")
	require.NoError(f.t, err)
	go func() { _ = proxy.Serve(listener) }()
	return f.dialAdapter("proxy:3")
}

// pausingClock is the clock of a gateway's request ids.
type pausingClock struct {
	offset, pauseDuration time.Duration
	// The reading that decrements remainingCount to zero follows a sleep of pauseDuration.
	remainingCount atomic.Int64
}

func (c *pausingClock) GetMicroseconds() int64 {
	if c.remainingCount.Add(-1) == 0 {
		time.Sleep(c.pauseDuration)
	}
	return time.Now().Add(c.offset).UnixMicro()
}

// dialGatewayWithClock starts a gateway whose request ids use idClock, and connects to it from the host hostName+"-caller".
func (f *fixture) dialGatewayWithClock(hostName string, idClock *pausingClock) stubs {
	_, address := f.startAdapterWithConfig(hostName, Config{StateDirectory: f.t.TempDir(), Client: client.Config{Clock: idClock}})
	caller, _ := f.dialFrom(hostName+"-caller", address)
	return caller
}

func TestWriteWithoutACookieIsRefusedIfItsResendCanMissTheRecords(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		dialGateway := func(hostName string, config Config) stubs {
			config.StateDirectory, config.ExclusiveAddresses = t.TempDir(), []string{"Balancer:3"}
			_, address := f.startAdapterWithConfig(hostName, config)
			return f.dialAdapter(address, throughBalancer)
		}
		exclusive := dialGateway("exclusive", Config{})
		for _, testCase := range []struct {
			caller       stubs
			ctx          context.Context
			expectedText string
		}{
			{f.dialBalancedGateway("balanced"), t.Context(), "--exclusive-address balancer:3"},
			{exclusive, withProxyHeader(t.Context()), "HTTP/2 proxy"},
			{f.dialHTTP2Proxy("grpc-python/1.76.0 grpc-c/51.0.0"), t.Context(), "it connects through an HTTP/2 proxy"},
			{dialGateway("pod", Config{StateLifetime: StateOutlivesLoopbackCallers}), t.Context(), "--state-dir"},
			{dialGateway("container", Config{StateLifetime: StateOutlivesNoCaller}), t.Context(), "--state-dir"},
		} {
			requireStatus(t, codes.FailedPrecondition, testCase.expectedText, testCase.caller.mutateRow(testCase.ctx, "k1", putText))
			requireStatus(t, codes.FailedPrecondition, testCase.expectedText, getError(testCase.caller.mutateRows(testCase.ctx, formatEntry("k1", putText))))
			require.Empty(t, testCase.caller.readValues(t, ""))
		}
		require.NoError(t, exclusive.mutateRow(t.Context(), "k1", putText))
		f.deleteWrittenRow("k1")
	})
}

// A proxy may refuse the stream of a call without reply headers. gRPC then repeats the call.
func TestCallThatIsSentOnceAppliesOnlyAfterItsHeadersHaveArrived(t *testing.T) {
	for name, changeRow := range map[string]func(ctx context.Context, caller stubs) error{
		"MutateRow with a server timestamp": func(ctx context.Context, caller stubs) error {
			return caller.mutateRow(withCookieSupport(ctx), "k1", "mutations "+formatSetCell("2"))
		},
		"ReadModifyWriteRow": func(ctx context.Context, caller stubs) error {
			return getError(caller.data.ReadModifyWriteRow(ctx, parseMessage[bigtablepb.ReadModifyWriteRowRequest](
				`table_name: %q row_key: "k1" rules { family_name: "a" column_qualifier: "q" append_value: "2" }`, tableName)))
		},
		"CheckAndMutateRow": func(ctx context.Context, caller stubs) error {
			return getError(caller.data.CheckAndMutateRow(ctx, parseMessage[bigtablepb.CheckAndMutateRowRequest](
				`table_name: %q row_key: "k1" true_mutations %s`, tableName, formatSetCell("2"))))
		},
		"DropRowRange": func(ctx context.Context, caller stubs) error {
			return getError(caller.admin.DropRowRange(ctx, parseMessage[adminpb.DropRowRangeRequest](`name: %q row_key_prefix: "k"`, tableName)))
		},
		"DeleteTable": func(ctx context.Context, caller stubs) error {
			return getError(caller.admin.DeleteTable(ctx, &adminpb.DeleteTableRequest{Name: tableName}))
		},
		"ModifyColumnFamilies": func(ctx context.Context, caller stubs) error {
			return getError(caller.admin.ModifyColumnFamilies(ctx, parseMessage[adminpb.ModifyColumnFamiliesRequest](
				`name: %q modifications { id: "a" drop: true }`, tableName)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				ctx, first, results := t.Context(), f.dialBalancedGateway("first"), make(chan error, 1)
				require.NoError(t, f.mutateRow(ctx, "k1", putText))
				f.Fabric.Block("first", "first-caller")
				go func() { results <- changeRow(ctx, first) }()
				time.Sleep(headerConfirmationTimeout + time.Second)
				f.Fabric.Unblock("first", "first-caller")
				requireStatus(t, codes.Unavailable, "did not apply", <-results)
				require.Equal(t, []string{"1"}, f.readValues(t, ""))
				require.NoError(t, changeRow(ctx, first))
				cells, _ := f.readCells(ctx, &bigtablepb.ReadRowsRequest{}) // It fails after DeleteTable.
				require.True(t, len(cells) == 0 || cells[0].value != "1", "cells: %v", cells)
			})
		})
	}
}
