//go:build !race

package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The race detector makes sync.Pool drop buffers, hence the build constraint.
func TestCallAllocatesNothingOnEitherSide(t *testing.T) {
	server, client := startTCPPair(t)
	server.Handle(methodCustom, func(call *Call) { call.Detach().Reply(call.Payload) })
	payload, results := make([]byte, 200), make(chan error)
	onReply := func(_ []byte, err error) { results <- err }
	for _, method := range []Method{methodEcho, methodCustom} {
		require.Zero(t, testing.AllocsPerRun(1000, func() {
			client.Send(method, payload, onReply)
			if err := <-results; err != nil {
				t.Fatal(err)
			}
		}))
	}
}
