package security

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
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
		require.NoError(t, Authorize(original.GetIdentity(), pb.Right_RIGHT_ADMIN, nil))

		path, err := RevokeCertificate(directory, renewed.GetFiles().Certificate)
		require.NoError(t, err)
		waitForReload()
		require.NoError(t, os.Remove(path))
		waitForReload()
		require.ErrorContains(t, Authorize(original.GetIdentity(), pb.Right_RIGHT_NONE, nil), "revoked")
		require.ErrorContains(t, Authorize(renewed.GetIdentity(), pb.Right_RIGHT_NONE, nil), "revoked")

		require.NoError(t, os.RemoveAll(filepath.Join(directory, "admin")))
		_, err = CreateCertificates(directory, nil, nil)
		require.NoError(t, err)
		require.NoError(t, Authorize(loadCredentials(t, directory, "admin").GetIdentity(), pb.Right_RIGHT_ADMIN, nil))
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
	require.ErrorContains(t, Authorize(billing.GetIdentity(), pb.Right_RIGHT_NONE, nil), "revoked")

	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, damaged := range []string{"text", string(content) + string(content[:100])} {
		require.NoError(t, os.WriteFile(path, []byte(damaged), 0o600))
		_, err = Load(filepath.Dir(path))
		require.ErrorContains(t, err, "intact PEM")
	}
}
