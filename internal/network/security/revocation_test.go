package security

import (
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestRevocationCoversRenewalsButNotTheReplacement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := createDirectory(t)
		original := loadCredentials(t, directory, "admin")
		time.Sleep(leafLifetime - time.Hour)
		_, err := RenewCertificates(directory)
		require.NoError(t, err)
		renewed := loadCredentials(t, directory, "admin")
		followFiles(t, loadCredentials(t, directory, "node"))
		require.False(t, IsRevoked(original.GetIdentity()))

		path, err := RevokeCertificate(directory, renewed.GetFiles().Certificate)
		require.NoError(t, err)
		waitForReload()
		require.NoError(t, os.Remove(path))
		waitForReload()
		require.True(t, IsRevoked(original.GetIdentity()))
		require.True(t, IsRevoked(renewed.GetIdentity()))

		require.NoError(t, os.RemoveAll(filepath.Join(directory, "admin")))
		_, err = CreateCertificates(directory, nil, nil)
		require.NoError(t, err)
		require.False(t, IsRevoked(loadCredentials(t, directory, "admin").GetIdentity()))
	})
}

func TestNodeLoadsRevocationsBeforeItServes(t *testing.T) {
	directory := createDirectory(t)
	billing := loadCredentials(t, directory, "clients/billing")
	_, err := RevokeCertificate(directory, loadCredentials(t, directory, "node").GetFiles().Certificate)
	require.ErrorContains(t, err, "new authority")
	path, err := RevokeCertificate(directory, billing.GetFiles().Certificate)
	require.NoError(t, err)
	loadCredentials(t, directory, "node")
	require.True(t, IsRevoked(billing.GetIdentity()))

	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, damaged := range []string{"text", string(content) + string(content[:100])} {
		require.NoError(t, os.WriteFile(path, []byte(damaged), 0o600))
		_, err = Load(filepath.Dir(path))
		require.ErrorContains(t, err, "intact PEM")
	}
}

func requireRevocationCount(t *testing.T, directory string, expected int) {
	t.Helper()
	certificates, err := readRevocations(filepath.Join(directory, "node", "revoked.crt"))
	require.NoError(t, err)
	require.Len(t, certificates, expected)
}

func TestRevocationsOutlastTheNodeCertificate(t *testing.T) {
	directory := createDirectory(t)
	_, err := RevokeCertificate(directory, filepath.Join(directory, "admin", "tls.crt"))
	require.NoError(t, err)
	// Releases up to 0.4.0 wrote only the node's file.
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "ca", "revoked.crt")))
	hosts := []string{"added.example.com"}
	_, err = CreateCertificates(directory, hosts, nil)
	require.ErrorContains(t, err, "to issue it again")
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "node")))
	_, err = CreateCertificates(directory, hosts, nil)
	require.NoError(t, err)
	requireRevocationCount(t, directory, 1)
}

func TestConcurrentRevocationsAreAllStored(t *testing.T) {
	directory := t.TempDir()
	var names []string
	for index := range 20 {
		names = append(names, fmt.Sprint("client", index))
	}
	_, err := CreateCertificates(directory, nil, names)
	require.NoError(t, err)
	var revocations errgroup.Group
	for _, name := range names {
		revocations.Go(func() error {
			_, err := RevokeCertificate(directory, filepath.Join(directory, "clients", name, "tls.crt"))
			return err
		})
	}
	require.NoError(t, revocations.Wait())
	requireRevocationCount(t, directory, len(names))
}

func TestRevocationCoversEveryCertificateOfAFile(t *testing.T) {
	source := createDirectory(t)
	readFile := func(name string) string {
		content, err := os.ReadFile(filepath.Join(source, name))
		require.NoError(t, err)
		return string(content)
	}
	admin, billing, authority := readFile("admin/tls.crt"), readFile("clients/billing/tls.crt"), readFile("admin/ca.crt")
	block, _ := pem.Decode([]byte(billing))
	for name, test := range map[string]struct {
		content       string
		expectedCount int
		expectedError string
	}{
		"two certificates":   {admin + billing, 2, ""},
		"duplicate":          {admin + admin, 1, ""},
		"two chains":         {admin + authority + billing + authority, 2, ""},
		"key first":          {readFile("admin/tls.key") + authority + admin, 1, ""},
		"byte order marks":   {"\ufeff" + admin + "\ufeff" + billing, 2, ""},
		"no line end":        {strings.TrimSpace(admin) + billing, 2, ""},
		"node":               {admin + readFile("node/tls.crt"), 0, "new authority"},
		"authority":          {authority, 0, "new authority"},
		"truncated":          {admin[:100] + "\n" + billing, 0, "intact PEM"},
		"text":               {"subject=admin\n" + admin + "subject=billing\n" + billing, 2, ""},
		"damaged start":      {admin[1:] + billing, 0, "intact PEM"},
		"typographic dashes": {admin + strings.ReplaceAll(billing, "-----", "\u2014\u2013"), 0, "intact PEM"},
		"no markers":         {admin + base64.StdEncoding.EncodeToString(block.Bytes), 0, "intact PEM"},
		"encoded PEM":        {admin + base64.StdEncoding.EncodeToString([]byte(billing)), 0, "intact PEM"},
		"encoded, offset 1":  {admin + base64.StdEncoding.EncodeToString([]byte("\n"+billing)), 0, "intact PEM"},
		"encoded, offset 2":  {admin + base64.StdEncoding.EncodeToString([]byte("\r\n"+billing)), 0, "intact PEM"},
		"encoded, wrapped":   {strings.Join(strings.Split(base64.StdEncoding.EncodeToString([]byte(admin)), ""), "\r\n") + billing, 0, "intact PEM"},
		"fingerprint":        {"sha256=" + strings.Repeat("0a1B", 16) + "\n" + admin, 1, ""},
		"appended UTF-16":    {admin + strings.Join(strings.Split(billing, ""), "\x00"), 0, "intact PEM"},
		"appended DER":       {admin + string(block.Bytes), 0, "intact PEM"},
		"empty":              {"", 0, "no PEM certificate"},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			path := filepath.Join(directory, "leaked.pem")
			require.NoError(t, os.Mkdir(filepath.Join(directory, "node"), 0o700))
			require.NoError(t, os.WriteFile(path, []byte(test.content), 0o600))
			if _, err := RevokeCertificate(directory, path); test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
			requireRevocationCount(t, directory, test.expectedCount)
		})
	}
}
