package rpc

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestUnansweredWritesRefuseNoRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, server, client := startMemoryPair(t)
		server.Handle(MethodMutate, func(call *Call) { call.Detach() })
		for range maxDetachedCalls {
			client.Send(MethodMutate, nil, func([]byte, error) {})
		}
		require.Equal(t, CodeOverloaded, GetCode(callWithTimeout(t, client, MethodMutate)))
		requireEcho(t, client)
	})
}
