package pingconn

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRawSocketTransfersMoreThanItsBuffers(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	sender, receiver := wrapSocket(dialed), wrapSocket(accepted)
	require.IsType(t, &rawSocket{}, sender)

	sent := make([]byte, 16<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	go func() {
		defer sender.Close()
		for _, part := range [][]byte{sent[:10], sent[10:]} {
			byteCount, err := sender.Write(part)
			assert.NoError(t, err)
			assert.Equal(t, len(part), byteCount)
		}
	}()
	received, err := io.ReadAll(receiver)
	require.NoError(t, err)
	require.True(t, bytes.Equal(sent, received))

	require.NoError(t, receiver.Close())
	_, err = receiver.Write(sent)
	require.ErrorIs(t, err, net.ErrClosed)
	_, err = receiver.Read(sent)
	require.ErrorIs(t, err, net.ErrClosed)
}
