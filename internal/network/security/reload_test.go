package security

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// followFiles returns the log of credentials, to be read after synctest.Wait.
func followFiles(t *testing.T, credentials *Credentials) *bytes.Buffer {
	var log bytes.Buffer
	go credentials.FollowFiles(t.Context(), nil, slog.New(slog.NewTextHandler(&log, nil)))
	synctest.Wait()
	return &log
}

func waitForReload() {
	time.Sleep(reloadInterval)
	synctest.Wait()
}

// runHandshake returns the error of either side.
func runHandshake(dialConfig, listenConfig *tls.Config) error {
	dialed, accepted := net.Pipe()
	serverResult := make(chan error)
	go func() {
		_ = accepted.SetDeadline(time.Now().Add(time.Second))
		err := tls.Server(accepted, listenConfig).Handshake()
		accepted.Close()
		serverResult <- err
	}()
	defer dialed.Close()
	return errors.Join(tls.Client(dialed, dialConfig).Handshake(), <-serverResult)
}

func TestExpiryIsReportedAndRenewalNeedsNoRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := createDirectory(t)
		node := loadCredentials(t, directory, "node")
		dialConfig, listenConfig := node.NewDialConfig(), node.NewListenConfig()
		renewed, err := RenewCertificates(directory)
		require.NoError(t, err)
		require.Empty(t, renewed)

		time.Sleep(leafLifetime - time.Minute)
		log := followFiles(t, node)
		require.Contains(t, log.String(), "expires soon")
		require.NoError(t, errors.Join(node.CheckExpiry(), runHandshake(dialConfig, listenConfig)))

		time.Sleep(time.Minute)
		waitForReload()
		require.Contains(t, log.String(), "has expired")
		require.ErrorContains(t, node.CheckExpiry(), "expired")
		require.ErrorContains(t, runHandshake(dialConfig, listenConfig), "expired")

		renewed, err = RenewCertificates(directory)
		require.NoError(t, err)
		require.Len(t, renewed, 4)
		waitForReload()
		require.NoError(t, errors.Join(node.CheckExpiry(), runHandshake(dialConfig, listenConfig)))
		require.NoError(t, node.current.Load().Leaf.VerifyHostname("db.example.com"))
	})
}

func TestDamagedFileKeepsThePreviousCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := loadCredentials(t, createDirectory(t), "node")
		require.NoError(t, os.WriteFile(node.files.Certificate, []byte("half written"), 0o600))
		require.Contains(t, followFiles(t, node).String(), "not in use")
		require.NoError(t, runHandshake(node.NewDialConfig(), node.NewListenConfig()))
	})
}

func TestExpiredAuthorityIsRenewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := createDirectory(t)
		running := loadCredentials(t, directory, "node")
		time.Sleep(authorityLifetime + time.Hour)
		renewed, err := RenewCertificates(directory)
		require.NoError(t, err)
		require.Len(t, renewed, 5)
		require.NoError(t, runHandshake(loadCredentials(t, directory, "clients/billing").NewDialConfig(), loadCredentials(t, directory, "node").NewListenConfig()))
		require.Contains(t, followFiles(t, running).String(), "needs a restart")
	})
}

func TestChainWithAnIntermediateAuthority(t *testing.T) {
	issue := func(template *x509.Certificate, authority *tls.Certificate) (pair tls.Certificate, certificate, key []byte) {
		certificate, key, err := issueCertificate(template, authority)
		require.NoError(t, err)
		pair, err = tls.X509KeyPair(certificate, key)
		require.NoError(t, err)
		return pair, certificate, key
	}
	newAuthority := func(name string, lifetime time.Duration) *x509.Certificate {
		return &x509.Certificate{Subject: pkix.Name{CommonName: name}, NotAfter: time.Now().Add(lifetime), KeyUsage: x509.KeyUsageCertSign, IsCA: true}
	}
	root, rootPEM, _ := issue(newAuthority("root", authorityLifetime), nil)
	intermediate, intermediatePEM, _ := issue(newAuthority("intermediate", time.Hour), &root)
	leaves, err := newLeafTemplates(nil, nil)
	require.NoError(t, err)
	_, leafPEM, key := issue(leaves[0].template, &intermediate)
	directory := t.TempDir()
	require.NoError(t, writeDirectory(filepath.Join(directory, "node"), map[string][]byte{
		"ca.crt": rootPEM, "tls.crt": slices.Concat(leafPEM, intermediatePEM), "tls.key": key,
	}))

	node := loadCredentials(t, directory, "node")
	require.NoError(t, runHandshake(node.NewDialConfig(), node.NewListenConfig()))
	require.Equal(t, intermediate.Leaf.NotAfter, node.GetExpiry())
}
