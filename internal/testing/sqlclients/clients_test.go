package sqlclients

import (
	"flag"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/frontend/localcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/localclustertest"
	"github.com/kobalt-grid/regiondb/internal/testing/postgrestest"
)

var programDirectory = flag.String("programs", "", "directory into which .ci/sql-clients has installed the drivers")

func TestMain(m *testing.M) { localclustertest.RunTests(m) }

var tables = []struct{ name, file, key, columns, primaryKey string }{
	{"readings", "readings.csv", "{meter_id:10}#{time:unix}", "meter_id bigint, time timestamptz, kwh numeric, quality text", "meter_id, time"},
	{
		"Meter-Sites", "sites.csv", "{feeder_id:4}#{Name}",
		`"Name" text, meter_id bigint, feeder_id bigint, latitude double precision, is_active boolean, installed timestamptz`, `feeder_id, "Name"`,
	},
}

func runProgram(t *testing.T, address string, arguments ...string) string {
	host, port, err := net.SplitHostPort(address)
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(), "PGHOST="+host, "PGPORT="+port, "PGUSER=regiondb", "PGDATABASE=postgres", "TZ=UTC")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

// startReference returns a TCP address of PostgreSQL, because the JDBC driver cannot use its Unix socket.
func startReference(t *testing.T) string {
	connection := postgrestest.Start(t)
	require.NoError(t, connection.Exec(t.Context(), "CREATE USER regiondb SUPERUSER").Close())
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	copyStream := func(to, from net.Conn) {
		_, _ = io.Copy(to, from)
		to.Close()
	}
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			if server, err := net.Dial("unix", connection.Conn().RemoteAddr().String()); err == nil {
				go copyStream(caller, server)
				go copyStream(server, caller)
			}
		}
	}()
	return listener.Addr().String()
}

func TestClientsPrintTheSameAsOnPostgres(t *testing.T) {
	reference := startReference(t)
	executable := localclustertest.BuildExecutable(t)
	cluster := localclustertest.StartCluster(t, localcluster.Options{Executable: executable, ServerCount: 3, CoordinatorCount: 1, Gateway: true})
	gateway := cluster.GetPostgresAddress()
	runCommand := func(arguments ...string) {
		runProgram(t, gateway, slices.Concat([]string{executable}, arguments, []string{"--cluster", strings.Join(cluster.GetSeeds(), ",")})...)
	}
	psql := []string{filepath.Join(os.Getenv(postgrestest.DirectoryVariable), "psql"), "--no-psqlrc", "--set=ON_ERROR_STOP=1"}
	for _, table := range tables {
		runCommand("table", "create", table.name, "--family", "m")
		runCommand("table", "schema", table.name, "--key", table.key, "--columns", table.columns)
		runCommand("import", table.name, "testdata/"+table.file)
		runProgram(t, reference, append(psql, "-c", `CREATE TABLE "`+table.name+`" (`+table.columns+", PRIMARY KEY ("+table.primaryKey+"))",
			"-c", `\copy "`+table.name+`" FROM testdata/`+table.file+" CSV HEADER")...)
	}
	runCommand("table", "create", "without_schema", "--family", "m")

	programs := map[string][]string{}
	for _, name := range []string{"psql", "grafana", "superset"} {
		programs[name] = append(slices.Clone(psql), "--file=testdata/"+name+".sql")
	}
	if *programDirectory != "" {
		programs["jdbc"] = []string{"java", "-cp", filepath.Join(*programDirectory, "postgresql.jar"), "JdbcClient.java"}
		programs["sqlalchemy-1"] = []string{filepath.Join(*programDirectory, "sqlalchemy-1/bin/python"), "python_clients.py", "psycopg2"}
		programs["sqlalchemy-2"] = []string{filepath.Join(*programDirectory, "sqlalchemy-2/bin/python"), "python_clients.py", "psycopg"}
	}
	for name, arguments := range programs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expected := runProgram(t, reference, arguments...)
			require.Contains(t, expected, "kwh")
			require.Equal(t, expected, runProgram(t, gateway, arguments...))
		})
	}
}
