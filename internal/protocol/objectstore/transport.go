package objectstore

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
)

const stallTimeout = time.Minute

// getTransport lets all buckets of a process share their idle connections.
var getTransport = sync.OnceValues(func() (*http.Transport, error) { return newTransport(stallTimeout), nil })

// newTransport returns a transport whose connections fail once they have moved no byte for timeout.
func newTransport(timeout time.Duration) *http.Transport {
	transport := awshttp.NewBuildableClient().GetTransport()
	transport.DisableCompression = true
	dial := transport.DialContext
	// In HTTP/2, one stream can stall while the others move bytes.
	transport.ForceAttemptHTTP2, transport.IdleConnTimeout, transport.MaxIdleConnsPerHost = false, timeout/2, statConcurrency
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return timedConnection{connection, timeout}, nil
	}
	return transport
}

// timedConnection extends both deadlines with each call, because a read is pending throughout an upload.
type timedConnection struct {
	net.Conn
	timeout time.Duration
}

func (c timedConnection) Read(buffer []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.timeout)) // Only a closed connection refuses it.
	return c.Conn.Read(buffer)
}

func (c timedConnection) Write(buffer []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.timeout))
	return c.Conn.Write(buffer)
}
