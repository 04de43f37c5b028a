package bigtable

import (
	"context"
	"fmt"
	"net"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
)

func TestCallThatIsSentOnceIsRefusedOnAnUndeclaredPath(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, address := f.startAdapterWithConfig("undeclared", Config{StateDirectory: t.TempDir()})
		undeclared := f.dialAdapter(address, throughBalancer)
		require.NoError(t, f.mutateRow(t.Context(), "k1", putText))
		appendValue := func(ctx context.Context, caller stubs) error {
			return getError(caller.data.ReadModifyWriteRow(ctx, parseMessage[bigtablepb.ReadModifyWriteRowRequest](
				`table_name: %q row_key: "k2" rules { family_name: "a" column_qualifier: "q" append_value: "2" }`, tableName)))
		}
		for _, ctx := range []context.Context{withProxyHeader(t.Context()), withPythonHeader(t.Context())} {
			for _, err := range []error{
				appendValue(ctx, undeclared),
				undeclared.mutateRow(withCookieSupport(ctx), "k1", "mutations "+formatSetCell("2")),
				getError(undeclared.admin.DropRowRange(ctx, parseMessage[adminpb.DropRowRangeRequest](`name: %q row_key_prefix: "k"`, tableName))),
				getError(undeclared.admin.DeleteTable(ctx, &adminpb.DeleteTableRequest{Name: tableName})),
			} {
				requireStatus(t, codes.FailedPrecondition, "--single-proxy", err)
			}
		}
		require.Equal(t, []string{"1"}, undeclared.readValues(t, ""))

		require.NoError(t, appendValue(t.Context(), undeclared), "a TCP balancer repeats no call")
		require.NoError(t, appendValue(withProxyHeader(t.Context()), f.stubs), "the proxy is declared")
		require.NoError(t, undeclared.mutateRow(withProxyHeader(t.Context()), "k2", putText+formatToken()), "a token identifies a repetition")
		require.NoError(t, undeclared.mutateRow(undeclared.fetchCookie(t, formatEntry("k2", putText)), "k2", putText), "so does a cookie")
	})
}

// withPythonHeader gives a call of Go's gRPC library the header that a proxy with that library forwards.
func withPythonHeader(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, "x-goog-api-client", "gl-python/3.11.2 grpc/1.76.0")
}

// loopbackListener gives each caller a loopback address.
type loopbackListener struct{ net.Listener }

type loopbackConn struct{ net.Conn }

func (l loopbackListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return loopbackConn{connection}, err
}

func (loopbackConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1} }

func TestWriteWithoutACookieIsRefusedOnAnUndeclaredPath(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		dialUndeclared := func(hostName string, wrapListener func(net.Listener) net.Listener) stubs {
			listener, err := f.Fabric.GetHost(hostName).Listen(hostName + ":3")
			require.NoError(t, err)
			f.serveAdapter(hostName, wrapListener(listener), Config{StateDirectory: t.TempDir()})
			return f.dialAdapter(hostName + ":3")
		}
		remote := dialUndeclared("remote", func(listener net.Listener) net.Listener { return listener })
		local := dialUndeclared("local", func(listener net.Listener) net.Listener { return loopbackListener{listener} })
		requireStatus(t, codes.FailedPrecondition, "--exclusive-address remote:3", remote.mutateRow(t.Context(), "k1", putText))
		requireStatus(t, codes.FailedPrecondition, "HTTP/2 proxy", local.mutateRow(withPythonHeader(t.Context()), "k1", putText))
		requireStatus(t, codes.FailedPrecondition, "--exclusive-address local:3", local.mutateRow(t.Context(), "k1", putText))
		withLanguage := metadata.AppendToOutgoingContext(t.Context(), clientHeader, "gl-go/1.25.0")
		requireStatus(t, codes.FailedPrecondition, "may reach other gateways", remote.mutateRow(withLanguage, "k1", putText))
		require.Empty(t, f.readValues(t, ""))
		require.NoError(t, local.mutateRow(withLanguage, "k1", putText))
	})
}

func formatToken() string {
	now := time.Now()
	return fmt.Sprintf(`idempotency { token: "12345678" start_time { seconds: %d nanos: %d } }`, now.Unix(), now.Nanosecond())
}
