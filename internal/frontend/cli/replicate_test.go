package cli

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/frontend/backup"
	"github.com/kobalt-grid/regiondb/internal/frontend/localcluster"
	"github.com/kobalt-grid/regiondb/internal/network/security"
	"github.com/kobalt-grid/regiondb/internal/testing/localclustertest"
)

func checkConsumerCommands(t *testing.T) {
	second := localclustertest.StartCluster(t, localcluster.Options{Directory: t.TempDir(), ServerCount: 3, CoordinatorCount: 1, TLS: true})
	seeds, certificates, location := strings.Join(second.GetSeeds(), ","), second.GetCertificateDirectory(), t.TempDir()
	inSecond, replicateOnce := " --cluster "+seeds+" --certs "+certificates, "replicate followed --once --to "+seeds+" --to-certs "+certificates
	requireSuccess(t, "table create followed --family m")
	requireFailure(t, replicateOnce, "--change-retention")
	requireFailure(t, "replicate followed --to nowhere", "--to: ")
	requireFailure(t, "backup followed "+location+" --interval 1h", "needs --follow")
	for _, commandLine := range []string{"table alter followed --change-retention 1h", "put followed a m:x=1", "backup followed " + location, replicateOnce, "put followed b m:x=1"} {
		requireSummary(t, commandLine)
	}
	time.Sleep(50 * time.Millisecond) // It exceeds the error of the servers' clocks.
	instant := time.Now().Format(time.RFC3339Nano)
	time.Sleep(50 * time.Millisecond)
	requireSuccess(t, "delete followed a")
	deletionTime := time.Now()

	ctx, stopFollower := context.WithCancel(t.Context())
	follower, outcome := NewRootCommand(), make(chan error, 1)
	follower.SetArgs([]string{"backup", "followed", location, "--follow"})
	follower.SetErr(io.Discard)
	go func() { outcome <- follower.ExecuteContext(ctx) }()
	for !decodeOutput[[]backup.Info](t, "backups list --json "+location)[0].CoveredUntil.After(deletionTime.Add(50 * time.Millisecond)) {
		require.Empty(t, outcome)
		time.Sleep(100 * time.Millisecond)
	}
	stopFollower()
	require.NoError(t, <-outcome)
	require.Contains(t, requireSummary(t, "restore earlier "+location+" --at "+instant+inSecond), "1 row and 1 later change")
	require.Equal(t, "a\nb\n", requireSuccess(t, "scan --keys-only earlier"+inSecond))
	requireSummary(t, "restore earlier "+location+" --all --backup "+decodeOutput[[]backup.Info](t, "backups list --json "+location)[0].ID+inSecond)
	require.Equal(t, "a\n", requireSuccess(t, "scan --keys-only earlier"+inSecond))
	requireFailure(t, "restore refused "+location+" --at 2020-01-01T00:00:00Z", "not covered")

	requireSummary(t, replicateOnce)
	require.Equal(t, requireSuccess(t, "scan --json followed"), requireSuccess(t, "scan --json followed"+inSecond))
	require.Contains(t, requireSuccess(t, "table list"+inSecond), "followed (read-only copy)")
	requireFailure(t, "put followed c m:x=1"+inSecond, "table promote followed")
	require.Contains(t, requireSuccess(t, "table promote followed"+inSecond), "regiondb changes followed --since 2")
	require.Contains(t, requireSuccess(t, "table promote followed"+inSecond), "already accepts writes")
	requireSuccess(t, "put followed c m:x=1"+inSecond)
	requireSuccess(t, "table drop followed --purge")
}

func createAdminCertificate(t *testing.T, directory string) *security.Credentials {
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "admin")))
	_, err := security.CreateCertificates(directory, nil, nil)
	require.NoError(t, err)
	credentials, err := security.Load(filepath.Join(directory, "admin"))
	require.NoError(t, err)
	return credentials
}

func TestReplicateLoadsANewCertificateForItsDestination(t *testing.T) {
	sourceDirectory, directory := t.TempDir(), t.TempDir()
	createAdminCertificate(t, sourceDirectory)
	createAdminCertificate(t, directory)
	listener, err := net.Listen("tcp", "127.0.0.1:0") // It never replies, so the command runs until its timeout.
	require.NoError(t, err)
	address, command := listener.Addr().String(), NewRootCommand()
	command.SetArgs([]string{
		"replicate", "readings", "--timeout", "1m", "--cluster", address, "--certs", filepath.Join(sourceDirectory, "admin"),
		"--to", address, "--to-certs", filepath.Join(directory, "admin"),
	})
	logReader, logWriter := io.Pipe()
	defer logReader.Close()
	command.SetErr(logWriter)
	var execution sync.WaitGroup
	t.Cleanup(execution.Wait)
	execution.Go(func() { logWriter.CloseWithError(errors.Join(command.ExecuteContext(t.Context()), listener.Close())) })
	connection, err := listener.Accept()
	require.NoError(t, err)
	defer connection.Close()
	createAdminCertificate(t, directory)
	for lines := bufio.NewScanner(logReader); !strings.Contains(lines.Text(), "reloaded the certificate"); {
		require.True(t, lines.Scan(), "the command has ended without a reload")
	}
}

func TestConsumerLoadsANewCertificate(t *testing.T) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		createAdminCertificate(t, directory)
		command := newClientCommand(&cobra.Command{}, time.Minute, func(run *invocation, _ []string) error {
			time.Sleep(time.Minute + time.Second)
			expected := createAdminCertificate(t, directory).GetExpiry()
			time.Sleep(2 * time.Second)
			require.Equal(t, expected, run.credentials.GetExpiry())
			return nil
		})
		command.SetArgs([]string{"--cluster", "unused.invalid:1", "--certs", filepath.Join(directory, "admin")})
		command.SetErr(io.Discard)
		require.NoError(t, command.ExecuteContext(t.Context()))
	})
}
