package backup

import (
	"bufio"
	"context"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/localcluster"
	"github.com/kobalt-grid/regiondb/internal/protocol/backupfile"
	"github.com/kobalt-grid/regiondb/internal/protocol/objectstore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/localclustertest"
)

// startS3Server runs `rclone serve s3` on loopback, with one empty bucket.
func startS3Server(t *testing.T) *pb.Bucket {
	if exec.CommandContext(t.Context(), "rclone", "serve", "s3", "--auth-key=", "--help").Run() != nil {
		t.Skip("this test needs rclone 1.65 or later")
	}
	root, location := t.TempDir(), &pb.Bucket{Region: "us-east-1", Name: "grid", Prefix: "daily backups/", AccessKeyId: "operator", SecretAccessKey: "secret-of-the-test"}
	require.NoError(t, os.Mkdir(filepath.Join(root, location.Name), 0o700))
	server := exec.CommandContext(t.Context(), "rclone", "serve", "s3", root, "--config=", "--addr=127.0.0.1:0", "--auth-key="+location.AccessKeyId+","+location.SecretAccessKey)
	log, err := server.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // The end of the test kills it.
	for lines := bufio.NewScanner(log); location.EndpointUrl == "" && lines.Scan(); {
		location.EndpointUrl = regexp.MustCompile(`http://127\.0\.0\.1:\d+`).FindString(lines.Text())
	}
	go func() { _, _ = io.Copy(io.Discard, log) }()
	return location
}

// startProcesses provides the table in a cluster of processes, and the bucket as its store.
func startProcesses(t *testing.T, location *pb.Bucket, directory string) fixture {
	store, err := objectstore.OpenBucket(location)
	require.NoError(t, err)
	connection, err := localclustertest.StartCluster(t, localcluster.Options{Directory: directory, ServerCount: 3, CoordinatorCount: 1}).OpenClient()
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	f := fixture{T: t, client: connection, table: connection.Table(sourceName), store: store}
	f.createSource()
	return f
}

func TestContinuousBackupToS3(t *testing.T) {
	f := startProcesses(t, startS3Server(t), t.TempDir())
	require.NoError(t, f.table.Alter(t.Context(), client.TableChange{ChangeRetention: new(time.Hour)}))
	f.createBackup()
	states := []tableState{f.changeRows(0), f.changeRows(1)}
	stopFollower := f.startFollower(f.store, time.Hour)
	require.Eventually(t, func() bool {
		backups, err := List(t.Context(), f.store)
		return err == nil && backups[0].CoveredUntil.After(states[1].instant)
	}, time.Minute, 100*time.Millisecond)
	require.ErrorIs(t, stopFollower(), context.Canceled)
	f.requireStates(states...)
	f.createBackup()
	_, err := Prune(t.Context(), f.store, 1, false)
	require.NoError(t, err)
	require.Empty(t, f.listObjects(segmentDirectory))
}

func TestBackupToS3(t *testing.T) {
	location, directory := startS3Server(t), t.TempDir()
	f := startProcesses(t, location, directory)
	checkIncrementalBackups(f)
	versions, err := ListNoncurrentVersions(t.Context(), f.store)
	require.NoError(t, err)
	require.Empty(t, versions)

	object := f.listObjects(backupfile.Directory)[0]
	require.NoError(t, putBytes(t.Context(), f.store, object.Name, make([]byte, object.SizeBytes)))
	f.requireRestoreFailure("damaged", RestoreOptions{}, object.Name+" does not match its checksum")
	require.Equal(t, 1, f.createBackup().CopiedFileCount)
	require.Equal(t, f.scanRows(sourceName), f.restoreRows("repaired", RestoreOptions{}))

	logPaths, err := fs.Glob(os.DirFS(directory), "*/*.log")
	require.NoError(t, err)
	require.NotEmpty(t, logPaths)
	for _, path := range logPaths {
		content, err := os.ReadFile(filepath.Join(directory, path))
		require.NoError(t, err)
		require.NotContains(t, string(content), location.SecretAccessKey)
	}
	location.SecretAccessKey = "another"
	f.store, err = objectstore.OpenBucket(location)
	require.NoError(t, err)
	f.requireRestoreFailure("refused", RestoreOptions{}, "signature")
}
