package bigtable

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/emptypb"
)

func TestWriteThroughALoopbackProxyWithoutGoogleHeadersIsRefused(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		listener, err := f.Fabric.GetHost("local").Listen("local:3")
		require.NoError(t, err)
		f.serveAdapter("local", loopbackListener{listener}, Config{StateDirectory: t.TempDir()})
		host := f.Fabric.GetHost("proxy")
		backend, err := grpc.NewClient("passthrough:///local:3", grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithContextDialer(host.Dial))
		require.NoError(t, err)
		defer backend.Close()
		proxy := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, caller grpc.ServerStream) error {
			method, _ := grpc.MethodFromServerStream(caller)
			message := &emptypb.Empty{} // It keeps all fields as unknown ones.
			if err := caller.RecvMsg(message); err != nil {
				return err
			}
			if err := backend.Invoke(caller.Context(), method, message, message); err != nil {
				return err
			}
			return caller.SendMsg(message)
		}))
		proxyListener, err := host.Listen("proxy:3")
		require.NoError(t, err)
		go func() { _ = proxy.Serve(proxyListener) }()
		defer proxy.Stop()
		err = f.dialAdapter("proxy:3").mutateRow(withPythonHeader(t.Context()), "k1", putText)
		requireStatus(t, codes.FailedPrecondition, "--exclusive-address local:3", err)
		require.Empty(t, f.readValues(t, ""))
	})
}
