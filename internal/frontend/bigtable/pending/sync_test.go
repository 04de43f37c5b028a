package pending

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/pingconn"
)

func TestRecordIsSyncedBeforeItsWriteIsSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tracker, err := Open(t.TempDir())
		require.NoError(t, err)
		defer tracker.Close()
		handleCall := func(_ any, stream grpc.ServerStream) error {
			writes := []*Write{{Digest: 7, Mutation: client.NewMutation(nil)}}
			call, err := tracker.BeginCall(stream.Context(), writes, false)
			if err != nil {
				return err
			}
			assert.EqualValues(t, 1, tracker.file.lastSyncNumber)
			// A power loss keeps this content, without the id that the write gets next.
			directory := t.TempDir()
			assert.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Dir(tracker.file.path))))
			call.Finish()
			restarted, err := Open(directory)
			if err != nil {
				return err
			}
			defer restarted.Close()
			resend := Write{Digest: 7, Mutation: client.NewMutation(nil)}
			restarted.mutex.Lock()
			defer restarted.mutex.Unlock()
			assert.NoError(t, restarted.addWrite(&resend))
			assert.True(t, resend.IsWithheld)
			return stream.SendMsg(&emptypb.Empty{})
		}
		listener := bufconn.Listen(1 << 16)
		server := grpc.NewServer(grpc.Creds(pingconn.WrapCredentials(insecure.NewCredentials(), func(pingconn.Call) pingconn.Refusal { return nil })), grpc.UnknownServiceHandler(handleCall))
		go func() { _ = server.Serve(listener) }()
		defer server.Stop()
		connection, err := grpc.NewClient("passthrough:///gateway", grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))
		require.NoError(t, err)
		defer connection.Close()
		require.NoError(t, connection.Invoke(t.Context(), "/test/Write", &emptypb.Empty{}, &emptypb.Empty{}))
	})
}
