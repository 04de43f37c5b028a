package transport

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"math/big"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

// A release of Go that renames these fields costs only speed, so nothing else would notice.
func TestSessionMemoryHasTheKeysOfBothDirections(t *testing.T) {
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	require.NoError(t, err)
	dialed, accepted := net.Pipe()
	defer dialed.Close()
	defer accepted.Close()
	client := tls.Client(dialed, &tls.Config{InsecureSkipVerify: true})
	require.Empty(t, findSessionSpans(client, "in"), "there is no cipher before the handshake")
	go func() {
		config := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}}, SessionTicketsDisabled: true}
		_ = tls.Server(accepted, config).Handshake() // The client reports a failure.
	}()
	require.NoError(t, client.Handshake())

	input, output := findSessionSpans(client, "in"), findSessionSpans(client, "out")
	require.Len(t, input, 2)
	require.Len(t, output, 2)
	require.NotEqual(t, input[1], output[1])
	require.Empty(t, findSessionSpans(client, "absent"))
}
