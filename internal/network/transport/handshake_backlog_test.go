package transport_test

import (
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/testing/memnet"
)

type countingListener struct {
	net.Listener
	acceptedCount atomic.Int64
}

func (l *countingListener) Accept() (net.Conn, error) {
	defer l.acceptedCount.Add(1)
	return l.Listener.Accept()
}

func TestBacklogOfHandshakesStaysInTheKernel(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	synctest.Test(t, func(t *testing.T) {
		fabric, resumed := memnet.New(1), make(chan struct{})
		fabric.SetDelay(0, 0)
		config := &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			<-resumed
			return nil, errors.New("end of the test's handshake")
		}}
		base, err := transport.TLS{Base: fabric.GetHost("server"), ListenConfig: config}.Listen("server:1")
		require.NoError(t, err)
		listener := &countingListener{Listener: base}
		defer listener.Close()
		go serveHandshakes(listener)
		var handshakes sync.WaitGroup
		for range 400 {
			conn, err := transport.TLS{Base: fabric.GetHost("client"), DialConfig: &tls.Config{}}.Dial(t.Context(), "server:1")
			require.NoError(t, err)
			handshakes.Go(func() {
				defer conn.Close()
				_, err := conn.Write(nil)
				assert.ErrorContains(t, err, "remote error")
			})
			time.Sleep(time.Millisecond)
		}
		assert.Less(t, listener.acceptedCount.Load(), int64(300))
		close(resumed)
		handshakes.Wait()
	})
}
