// Package postgrestest starts a temporary PostgreSQL, with which tests compare regiondb's SQL.
package postgrestest

import (
	"context"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
)

// DirectoryVariable names the environment variable with the directory of initdb and postgres.
const DirectoryVariable = "REGIONDB_TEST_POSTGRES"

// Start returns a connection to an empty database with the collation "C" and the time zone UTC.
// The server listens only on a Unix socket, and ends with the test. Without DirectoryVariable
// the test is skipped; with it, a missing program is a failure.
func Start(t *testing.T) *pgconn.PgConn {
	programDirectory := os.Getenv(DirectoryVariable)
	if programDirectory == "" {
		t.Skipf("set %s to a directory such as /usr/lib/postgresql/15/bin", DirectoryVariable)
	}
	directory, err := os.MkdirTemp("", "postgres") // t.TempDir is too long for a socket, and closed to other users.
	require.NoError(t, err)
	t.Cleanup(func() { os.RemoveAll(directory) })
	attributes := &syscall.SysProcAttr{}
	if os.Geteuid() == 0 { // PostgreSQL refuses to run as root.
		account, err := user.Lookup("nobody")
		require.NoError(t, err)
		userID, _ := strconv.Atoi(account.Uid)
		groupID, _ := strconv.Atoi(account.Gid)
		require.NoError(t, os.Chown(directory, userID, groupID))
		attributes.Credential = &syscall.Credential{Uid: uint32(userID), Gid: uint32(groupID)}
	}
	newCommand := func(name string, arguments ...string) *exec.Cmd {
		command := exec.Command(filepath.Join(programDirectory, name), append(arguments, "-D", filepath.Join(directory, "data"))...)
		command.Dir, command.SysProcAttr = directory, attributes
		return command
	}
	output, err := newCommand("initdb", "--no-sync", "--locale=C", "--encoding=UTF8", "--username=test", "--auth=trust").CombinedOutput()
	require.NoError(t, err, "%s", output)
	server := newCommand("postgres", "-F", "-k", directory, "-p", "5432", "-c", "listen_addresses=", "-c", "timezone=UTC", "-c", "jit=off", "-c", "max_parallel_workers_per_gather=0")
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		_ = server.Process.Signal(syscall.SIGQUIT)
		_ = server.Wait()
	})
	var connection *pgconn.PgConn
	require.Eventually(t, func() bool {
		connection, err = pgconn.Connect(t.Context(), "host="+directory+" port=5432 user=test dbname=postgres sslmode=disable")
		return err == nil
	}, time.Minute, 20*time.Millisecond)
	t.Cleanup(func() { connection.Close(context.Background()) })
	return connection
}
