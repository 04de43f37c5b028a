package bigtable

import (
	"crypto/tls"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
)

func TestHeldClientOutlastsNewCertificates(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var certificate atomic.Pointer[tls.Certificate]
		certificate.Store(&tls.Certificate{Certificate: [][]byte{{0}}})
		clients := delegatedClients{config: f.GetClientConfig()}
		clients.config.TLS = &tls.Config{GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return certificate.Load(), nil }}
		require.NoError(t, clients.replaceClients())
		go clients.followCertificate(t.Context(), clients.loadCertificate())
		var held [2]*client.Client
		var releases [2]func()
		for index := range held {
			held[index] = clients.own.Load()
			releases[index] = clients.holdClient(held[index])
			clients.holdClient(held[index])()
			certificate.Store(&tls.Certificate{Certificate: [][]byte{{byte(index + 1)}}})
			time.Sleep(2 * drainTimeout)
			require.NotSame(t, held[index], clients.own.Load())
		}
		require.NotErrorIs(t, getError(held[0].ListTables(t.Context())), client.ErrClosed)
		releases[0]()
		time.Sleep(2 * certificatePollInterval)
		require.ErrorIs(t, getError(held[0].ListTables(t.Context())), client.ErrClosed)
		require.NotErrorIs(t, getError(held[1].ListTables(t.Context())), client.ErrClosed)
		clients.closeClients()
		require.ErrorIs(t, getError(held[1].ListTables(t.Context())), client.ErrClosed)
	})
}
