package pingconn

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/credentials/insecure"
)

func TestForwardTimeIncludesTheWaitInTheAcceptQueue(t *testing.T) {
	const pauseDuration, tolerance = time.Second, 500 * time.Millisecond
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	startTime := time.Now()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer dialed.Close()
	dialTime := time.Now()
	time.Sleep(pauseDuration)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	conn, _, err := WrapCredentials(insecure.NewCredentials()).ServerHandshake(accepted)
	require.NoError(t, err)
	require.WithinRange(t, conn.(*Conn).GetEarliestForwardTime(1), startTime.Add(-time.Minute), dialTime.Add(tolerance))
}
