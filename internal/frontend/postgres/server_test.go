package postgres

import (
	"crypto/tls"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/network/security"
)

const readOneRow = "SELECT kwh FROM readings WHERE meter_id = 7 AND time = '2027-01-15 08:00Z'"

// createCertificates returns a function that loads a subdirectory.
func createCertificates(t *testing.T) (directory string, load func(string) *security.Credentials) {
	directory = t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		_, err := security.CreateCertificates(directory, nil, []string{"billing", "dashboard"})
		require.NoError(t, err)
	})
	return directory, func(subdirectory string) (credentials *security.Credentials) {
		synctest.Test(t, func(t *testing.T) {
			var err error
			credentials, err = security.Load(filepath.Join(directory, subdirectory))
			require.NoError(t, err)
		})
		return credentials
	}
}

func TestQueriesHaveTheRightsAndLimitsOfTheCaller(t *testing.T) {
	directory, load := createCertificates(t)
	billingConfig, dashboardConfig := load("clients/billing").NewDialConfig(), load("clients/dashboard").NewDialConfig()
	runWithFixture(t, Config{TLS: load("node").NewListenConfig()}, func(t *testing.T, f *fixture) {
		_, err := f.tryConnection(nil, "")
		require.Equal(t, invalidAuthorization, getCode(err))
		_, err = f.tryConnection(&tls.Config{RootCAs: billingConfig.RootCAs, ServerName: billingConfig.ServerName}, "")
		require.Error(t, err)

		table := f.native.Table("readings")
		require.NoError(t, table.Grant(t.Context(), "billing", client.RightRead))
		billing, dashboard := f.openConnection(billingConfig), f.openConnection(dashboardConfig)
		require.Equal(t, "7.250", runQuery(billing, readOneRow))
		require.Equal(t, "42P01", runQuery(dashboard, readOneRow))
		const listTables = "SELECT current_user, (SELECT table_name FROM information_schema.tables), to_regclass('readings')"
		require.Equal(t, "billing|readings|readings", runQuery(billing, listTables))
		require.Equal(t, "dashboard||", runQuery(dashboard, listTables))

		require.NoError(t, f.native.SetClientLimit(t.Context(), "billing", 3))
		time.Sleep(time.Second)
		startTime := time.Now()
		for range 30 {
			require.Equal(t, "7.250", runQuery(billing, readOneRow))
		}
		require.Greater(t, time.Since(startTime), 5*time.Second)

		require.NoError(t, table.Grant(t.Context(), "billing", client.RightNone))
		require.Contains(t, []string{"42501", "42P01"}, runQuery(billing, readOneRow))

		_, err = security.RevokeCertificate(directory, filepath.Join(directory, "clients/dashboard/tls.crt"))
		require.NoError(t, err)
		_, err = security.Load(filepath.Join(directory, "node"))
		require.NoError(t, err)
		require.Equal(t, "42501", runQuery(dashboard, "SELECT 1"))
		time.Sleep(2 * monitorInterval)
		require.Len(t, f.server.listSessions(), 1)
		_, err = f.tryConnection(dashboardConfig, "")
		require.Error(t, err)
	})
}

func TestQueriesAreListedCanceledAndLogged(t *testing.T) {
	_, load := createCertificates(t)
	configs := map[string]*tls.Config{}
	for _, name := range []string{"clients/billing", "clients/dashboard", "admin"} {
		configs[filepath.Base(name)] = load(name).NewDialConfig()
	}
	runWithFixture(t, Config{TLS: load("node").NewListenConfig()}, func(t *testing.T, f *fixture) {
		require.NoError(t, f.native.Table("readings").Grant(t.Context(), "billing", client.RightRead))
		billing, dashboard, admin := f.openConnection(configs["billing"]), f.openConnection(configs["dashboard"]), f.openConnection(configs["admin"])
		require.Equal(t, "7.250", runQuery(billing, readOneRow))
		require.NotContains(t, f.getLog(), "slow query")
		for index := range 3 {
			f.KillServer(fmt.Sprint("server-", index+1))
		}
		result := make(chan string, 1)
		startQuery := func() {
			go func() { result <- runQuery(billing, readOneRow) }()
			time.Sleep(2 * time.Second)
		}
		const listQueries = "SELECT usename, query FROM pg_stat_activity WHERE state = 'active' AND pid <> pg_backend_pid()"
		cancelQuery := fmt.Sprintf("SELECT pg_cancel_backend(%d)", billing.PID())

		startQuery()
		require.Empty(t, runQuery(dashboard, listQueries))
		require.Equal(t, "42501", runQuery(dashboard, cancelQuery))
		require.Equal(t, "billing|"+readOneRow, runQuery(admin, listQueries))
		require.Equal(t, "t", runQuery(admin, cancelQuery))
		require.Equal(t, "57014", <-result)
		require.Regexp(t, `slow query.* client=billing .*duration_ms=\d{4} .*sqlstate=57014 query="SELECT kwh FROM readings WHERE meter_id = \? AND time = \?"`, f.getLog())

		startQuery()
		require.Equal(t, "t", runQuery(f.openConnection(configs["billing"]), cancelQuery))
		require.Equal(t, "57014", <-result)

		startQuery()
		for _, key := range [][]byte{[]byte("none"), billing.SecretKey()} {
			require.Empty(t, result)
			socket, err := f.Fabric.GetHost("client").Dial(t.Context(), gatewayAddress)
			require.NoError(t, err)
			request, _ := (&pgproto3.CancelRequest{ProcessID: billing.PID(), SecretKey: key}).Encode(nil)
			_, err = socket.Write(request)
			require.NoError(t, err)
			time.Sleep(100 * time.Millisecond)
			socket.Close()
		}
		require.Equal(t, "57014", <-result)

		for query, expected := range map[string]string{
			"SELECT pg_terminate_backend(%d) WHERE false": "", "EXPLAIN SELECT pg_terminate_backend(%d)": "Rows of VALUES", "SELECT CASE WHEN false THEN pg_terminate_backend(%d) END": "",
			"SELECT FROM pg_stat_activity WHERE pg_terminate_backend(pid) AND pid <> %d": "0A000",
		} {
			require.Equal(t, expected, runQuery(admin, fmt.Sprintf(query, billing.PID())))
		}
		require.Equal(t, "1", runQuery(billing, "SELECT 1"))
		require.Equal(t, "t|f", runQuery(admin, fmt.Sprintf("SELECT pg_terminate_backend(%d), pg_cancel_backend(0)", billing.PID())))
		require.NotEqual(t, "1", runQuery(billing, "SELECT 1"))
	})
}

func TestLimitsFailOnlyTheRequestThatExceedsThem(t *testing.T) {
	runWithFixture(t, Config{MaxSessionCount: 2, MemoryBytes: 64 << 20}, func(t *testing.T, f *fixture) {
		_, err := f.tryConnection(nil, "options='-c missing=1'")
		require.Equal(t, "0A000", getCode(err))
		first := f.openConnection(nil)
		second, err := f.tryConnection(nil, "options='-c TimeZone=Asia/Tokyo' application_name=report")
		require.NoError(t, err)
		require.Equal(t, "Asia/Tokyo report", second.ParameterStatus("TimeZone")+" "+second.ParameterStatus("application_name"))
		_, err = f.tryConnection(nil, "")
		require.Equal(t, tooManyConnections, getCode(err))
		require.Equal(t, "54000", runQuery(first, "SELECT 1"+strings.Repeat("-1", 4<<20)))
		require.Equal(t, "54000", runQuery(first, "SELECT 1"+strings.Repeat("-1", 1<<20)))
		require.Equal(t, "54001", runQuery(first, "SELECT 1"+strings.Repeat("-1", 10_000)))
		require.Equal(t, "53200", runQuery(first, "SELECT i FROM generate_series(1, 10000000) i ORDER BY -i"))
		prepareMany := func(connection *pgconn.PgConn, count int) (err error) {
			for index := 0; index < count && err == nil; index++ {
				_, err = connection.Prepare(t.Context(), fmt.Sprint(index), "SELECT 1 --"+strings.Repeat("-x", 500), nil)
			}
			return err
		}
		require.Equal(t, "53200", getCode(prepareMany(first, 1000)))
		require.NoError(t, prepareMany(second, 50))
		require.Empty(t, runQuery(first, "DEALLOCATE ALL"))
		require.Equal(t, "7.250", runQuery(first, readOneRow))
	})
}

func TestSuspendedPortalsAreBoundedAndReadWhileTheOwnerFails(t *testing.T) {
	runWithFixture(t, Config{MemoryBytes: 64 << 20}, func(t *testing.T, f *fixture) {
		connection := f.openConnection(nil)
		exchangeMessages(t, connection, messages{&pgproto3.Parse{Name: "all", Query: "SELECT meter_id FROM readings"}})
		require.Empty(t, runQuery(connection, "BEGIN"))
		var replies []string
		for index := 0; index < 50 && !slices.Contains(replies, "53200"); index++ {
			require.Empty(t, runQuery(connection, "SAVEPOINT s"))
			name := fmt.Sprint(index)
			replies = exchangeMessages(t, connection, messages{&pgproto3.Bind{DestinationPortal: name, PreparedStatement: "all"}, &pgproto3.Execute{Portal: name, MaxRows: 1}})
		}
		require.Equal(t, "53200", replies[1], "no row precedes the refusal")
		require.Empty(t, runQuery(connection, "ROLLBACK TO s"))
		f.KillServer(f.FindOwner("readings", nil))
		require.Contains(t, fmt.Sprint(exchangeMessages(t, connection, messages{&pgproto3.Execute{Portal: "0"}})), fmt.Sprint(&pgproto3.CommandComplete{CommandTag: []byte("SELECT 99")}))
		require.Equal(t, "7.250", runQuery(connection, readOneRow))
	})
}

func TestParameterNamesANewTable(t *testing.T) {
	runWithFixture(t, Config{}, func(t *testing.T, f *fixture) {
		connection := f.openConnection(nil)
		findTable := func() error {
			return connection.ExecParams(t.Context(), "SELECT $1::regclass::oid", [][]byte{[]byte("readings")}, nil, nil, nil).Read().Err
		}
		require.NoError(t, findTable())
		require.NoError(t, f.native.Table("readings").Drop(t.Context()))
		require.Equal(t, "42P01", getCode(findTable()))
		createReadings(t, f.native)
		require.NoError(t, findTable())
		record := connection.ExecParams(t.Context(), "SELECT information_schema._pg_expandarray('{1}')", nil, nil, nil, []int16{pgproto3.BinaryFormat}).Read()
		require.Equal(t, "0A000", getCode(record.Err))
	})
}
