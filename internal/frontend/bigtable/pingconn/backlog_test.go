package pingconn

import (
	"context"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// The tap handle blocks the connection, so that the calls accumulate in the socket.
func TestReadDelayShowsABacklogInTheSocket(t *testing.T) {
	const minDelay = 5 * time.Millisecond
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	security := WrapCredentials(insecure.NewCredentials(), func(call Call) Refusal {
		if call.ReadDelay >= minDelay {
			return testRefusal
		}
		return nil
	})
	server := grpc.NewServer(grpc.Creds(security), grpc.InTapHandle(func(ctx context.Context, _ *tap.Info) (context.Context, error) {
		time.Sleep(minDelay / 10)
		return ctx, nil
	}))
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	conn, err := grpc.NewClient("passthrough:///"+listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	require.NoError(t, err)
	defer conn.Close()

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	sendCall := func() codes.Code {
		return status.Code(conn.Invoke(ctx, "/test/Missing", wrapperspb.String(strings.Repeat("a", 1000)), nil))
	}
	var isRefused atomic.Bool
	var callers sync.WaitGroup
	for range 1000 {
		callers.Go(func() {
			for !isRefused.Load() && ctx.Err() == nil {
				isRefused.CompareAndSwap(false, sendCall() == codes.ResourceExhausted)
			}
		})
	}
	callers.Wait()
	require.True(t, isRefused.Load())
	require.Eventually(t, func() bool { return sendCall() == codes.Unimplemented }, time.Minute, time.Millisecond)
}
