package postgres

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
	"github.com/kobalt-grid/regiondb/internal/testing/postgrestest"
)

type messages = []pgproto3.FrontendMessage

// startWithoutCluster serves the statements that read no table, on loopback.
func startWithoutCluster(t testing.TB) (*Server, *pgconn.PgConn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := Start(listener, Config{Logger: slog.Default()})
	t.Cleanup(server.Close)
	connection, err := pgconn.Connect(t.Context(), "postgres://analyst@"+listener.Addr().String()+"/meters?sslmode=prefer")
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close(context.Background()) })
	return server, connection
}

// exchangeMessages returns the replies up to ReadyForQuery. Of an error it keeps the SQLSTATE.
func exchangeMessages(t *testing.T, connection *pgconn.PgConn, requests messages) (replies []string) {
	frontend := connection.Frontend()
	for _, request := range requests {
		frontend.Send(request)
	}
	if _, isSimple := requests[0].(*pgproto3.Query); !isSimple {
		frontend.Send(&pgproto3.Sync{})
	}
	require.NoError(t, frontend.Flush())
	for {
		reply, err := frontend.Receive()
		require.NoError(t, err)
		if failure, isFailure := reply.(*pgproto3.ErrorResponse); isFailure {
			replies = append(replies, failure.Code)
		} else if notice, isNotice := reply.(*pgproto3.NoticeResponse); !isNotice || notice.Code != "25P01" { // Only PostgreSQL warns of a missing BEGIN.
			replies = append(replies, fmt.Sprintf("%T%v", reply, reply))
		}
		if _, isReady := reply.(*pgproto3.ReadyForQuery); isReady {
			return replies
		}
	}
}

func TestMessagesEqualPostgres(t *testing.T) {
	reference := postgrestest.Start(t)
	_, connection := startWithoutCluster(t)
	query := func(text string) messages { return messages{&pgproto3.Query{String: text}} }
	execute := func(text string) messages {
		return messages{&pgproto3.Parse{Query: text}, &pgproto3.Bind{}, &pgproto3.Execute{}}
	}
	const showTime = "SELECT '2027-01-01 00:00Z'::timestamptz"
	const copied = `(SELECT t AS "a,b", NULL AS n, 1.50 AS x FROM unnest(ARRAY['', 'a;b|c,d', '"q"', E'\\N\t\n\r\b', '\.']) t)`
	series := &pgproto3.Parse{Name: "series", Query: "SELECT i, 6 / (6 - i) AS q FROM generate_series(1, $1::int) i"}
	bindSeries := func(portal, end string) *pgproto3.Bind {
		return &pgproto3.Bind{DestinationPortal: portal, PreparedStatement: "series", Parameters: [][]byte{[]byte(end)}}
	}
	for index, requests := range []messages{
		query("-- ping"), query(""), query("SELECT"), query("SELECT $1::int"), query("SELECT 1; SELECT 1 / i FROM generate_series(0, 0) i; SELECT 2"),
		query("SET TIME ZONE 'Asia/Tokyo'; SELECT '2027-01-01'::timestamptz AS t, NULL AS n, '' AS e"), query("SET application_name = 'x'"),
		{&pgproto3.Parse{}, &pgproto3.Describe{ObjectType: 'S'}, &pgproto3.Bind{}, &pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{}},
		{&pgproto3.Parse{Query: "SELECT 1; SELECT 2"}, &pgproto3.Bind{}, &pgproto3.Execute{}},
		{series, &pgproto3.Describe{ObjectType: 'S', Name: "series"}, &pgproto3.Flush{}}, {series},
		{&pgproto3.Bind{PreparedStatement: "missing"}, &pgproto3.Execute{}}, {&pgproto3.Execute{Portal: "missing"}},
		{&pgproto3.Bind{PreparedStatement: "series"}}, {bindSeries("", "x")}, {bindSeries("", "9"), &pgproto3.Execute{}, &pgproto3.Execute{}},
		{bindSeries("", "2"), &pgproto3.Execute{}, &pgproto3.Execute{}},
		{bindSeries("", "5"), &pgproto3.Execute{MaxRows: 2}}, {&pgproto3.Execute{}},
		{bindSeries("", "9"), &pgproto3.Execute{MaxRows: 7}}, {bindSeries("", "9"), &pgproto3.Execute{MaxRows: 5}, &pgproto3.Execute{MaxRows: 1}},
		query("BEGIN"),
		{bindSeries("a", "4"), bindSeries("b", "5"), &pgproto3.Execute{Portal: "a", MaxRows: 2}, &pgproto3.Execute{Portal: "b", MaxRows: 1}},
		query("SELECT 1"),
		{&pgproto3.Execute{Portal: "a", MaxRows: 2}, &pgproto3.Execute{Portal: "a", MaxRows: 2}, &pgproto3.Close{ObjectType: 'P', Name: "b"}},
		{bindSeries("c", "5"), &pgproto3.Execute{Portal: "c", MaxRows: 1}, &pgproto3.Execute{Portal: "c"}},
		{bindSeries("d", "5"), &pgproto3.Execute{Portal: "d", MaxRows: 1}, bindSeries("d", "5")}, {&pgproto3.Execute{Portal: "d"}},
		query("SELECT 1"), query("COMMIT"), {&pgproto3.Execute{Portal: "d"}},
		query("DEALLOCATE series"), query("DEALLOCATE series"), {series}, query("DEALLOCATE ALL"), {series},
		{&pgproto3.Close{ObjectType: 'S', Name: "series"}, &pgproto3.Close{ObjectType: 'S', Name: "series"}, bindSeries("", "1")},

		// The statements of a message, or up to Sync, are one transaction.
		query("SET TIME ZONE 'Europe/Berlin'; SELECT 1 / i FROM generate_series(0, 0) i"), query(showTime),
		query("SET LOCAL TIME ZONE 'Asia/Dubai'; " + showTime), query(showTime),
		query("SET TIME ZONE 'Asia/Dubai'; BEGIN; ROLLBACK; " + showTime), query("SET TIME ZONE 'Asia/Dubai'; COMMIT; SELECT missing"), query(showTime),
		slices.Concat(execute("SET TIME ZONE 'Asia/Tokyo'"), execute("SELECT missing")), query(showTime),
		slices.Concat(execute("SET LOCAL TIME ZONE 'Asia/Tokyo'"), execute(showTime)), query(showTime),
		{series, bindSeries("", "2"), &pgproto3.Execute{MaxRows: 1 << 31}}, {&pgproto3.CopyDone{}},
		query("BEGIN"), {bindSeries("a", "4")}, query("SAVEPOINT s"), {bindSeries("b", "4")}, query("ROLLBACK TO s"),
		{&pgproto3.Execute{Portal: "a", MaxRows: 1}, &pgproto3.Execute{Portal: "b"}}, query("ROLLBACK TO s; COMMIT; BEGIN"), {&pgproto3.Execute{Portal: "a"}},
		{&pgproto3.Parse{Query: "ROLLBACK"}, &pgproto3.Bind{}, &pgproto3.Execute{MaxRows: 1}},

		query("DECLARE c CURSOR FOR SELECT 1"), query("FETCH c"), query("CLOSE c"),
		query(`BEGIN; DECLARE "C" NO SCROLL CURSOR WITHOUT HOLD FOR SELECT i FROM generate_series(1, 7) i; FETCH "C"; FETCH FORWARD 2 FROM "C"`),
		{&pgproto3.Describe{ObjectType: 'P', Name: "C"}, &pgproto3.Execute{Portal: "C", MaxRows: 1}},
		{&pgproto3.Parse{Query: `FETCH 2 IN "C"`}, &pgproto3.Bind{ResultFormatCodes: []int16{1}}, &pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{}},
		query(`FETCH ALL "C"; FETCH "C"; CLOSE "C"; DECLARE "C" CURSOR FOR VALUES (1); DECLARE "C" CURSOR FOR VALUES (2)`), query(`FETCH "C"`), query("ROLLBACK"),
		{&pgproto3.Parse{Query: "DECLARE h CURSOR WITH HOLD FOR SELECT generate_series(1, $1::int)"}, &pgproto3.Describe{ObjectType: 'S'}, &pgproto3.Bind{Parameters: [][]byte{[]byte("5")}}, &pgproto3.Execute{}},
		query("FETCH h"), query("BEGIN; DECLARE g CURSOR WITH HOLD FOR SELECT 1; FETCH h; ROLLBACK; FETCH h"), query("FETCH g"), query("FETCH h"),
		query("BEGIN; DISCARD TEMP; UNLISTEN *; DISCARD ALL"), query("ROLLBACK"), query("DISCARD ALL"), query("FETCH h"), {bindSeries("", "1")}, query(showTime),
		query("DECLARE h CURSOR WITH HOLD FOR SELECT 1; CLOSE ALL; FETCH h"),

		query("COPY " + copied + " TO STDOUT"), query("COPY " + copied + " TO STDOUT WITH CSV HEADER"), execute("COPY " + copied + " TO STDOUT (FORMAT csv, DELIMITER ';', HEADER false)"),
		query("COPY " + copied + " TO STDOUT (DELIMITER '|', HEADER)"), query(`COPY (SELECT '\.') TO STDOUT CSV`), query("COPY (SELECT 1 / i FROM generate_series(-1, 0) i) TO STDOUT"),
		query("COPY (SELECT 1, NULL) TO STDOUT CSV HEADER; COPY (SELECT 1, NULL ORDER BY 1) TO STDOUT; COPY (SELECT 1, NULL) TO STDOUT"),
		query("SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL"),

		query("BEGIN; SAVEPOINT a; DECLARE c CURSOR FOR SELECT generate_series(1, 9); RELEASE a; SAVEPOINT b; FETCH c; ROLLBACK TO b; FETCH c; SELECT missing"),
		query("ROLLBACK TO b; FETCH c; SAVEPOINT d; DECLARE h CURSOR WITH HOLD FOR SELECT 1; RELEASE d; ROLLBACK TO b; FETCH h"),
		query("ROLLBACK TO b; SAVEPOINT d; CLOSE c; ROLLBACK TO d; FETCH c"), query("ROLLBACK"),
		query("DECLARE h CURSOR WITH HOLD FOR SELECT 1; SELECT missing"), query("FETCH h"),

		query("SET statement_timeout = 20"), query("SELECT count(*) FROM generate_series(1, 100000) a, generate_series(1, 100000) b"),
	} {
		assert.Equal(t, exchangeMessages(t, reference, requests), exchangeMessages(t, connection, requests), "exchange %d", index)
	}
}

func TestBinaryFormsEqualPostgres(t *testing.T) {
	reference := postgrestest.Start(t)
	_, connection := startWithoutCluster(t)
	for typeName, texts := range map[string][]string{
		"bool": {"t", "f"}, "int2": {"-32768", "7"}, "int4": {"-1", "2147483647"}, "int8": {"-9223372036854775808", "5"},
		"float4": {"0.1", "1e6", "123456.7", "-3.4e38", "1e-45", "Infinity"}, "float8": {"-0", "1e300", "-Infinity"}, "text": {"", "Zähler"}, "varchar": {"a"}, "name": {"n"}, "bytea": {`\x`, `\x00ff`},
		"numeric": {"0", "0.000", "-1.5", "10000", "9999.99990", "0.00001", "-0.000000001230", "100000000.00000001", "123456789012345678901234567890.1", "1e20"},
		"date":    {"1999-12-31", "2027-03-01"}, "time": {"00:00", "23:59:59.5"}, "timestamp": {"0001-01-01", "2027-01-01 10:00:00.000001"},
		"timestamptz": {"1969-12-31 23:00+02"}, "interval": {"-1 mon 2 days -03:04:05.6"},
		"int8[]": {"{}", "{1,NULL,-3}"}, "text[]": {`{a,""}`}, "numeric[]": {"{1.50}"},
	} {
		for _, text := range texts {
			statement, binaryFormat := "SELECT $1::"+typeName, []int16{pgproto3.BinaryFormat}
			runBoth := func(parameter []byte, parameterFormats, resultFormats []int16) []byte {
				expected := reference.ExecParams(t.Context(), statement, [][]byte{parameter}, nil, parameterFormats, resultFormats).Read()
				require.NoError(t, expected.Err)
				assert.Equal(t, expected, connection.ExecParams(t.Context(), statement, [][]byte{parameter}, nil, parameterFormats, resultFormats).Read(), "%s %s", typeName, text)
				return expected.Rows[0][0]
			}
			runBoth(runBoth([]byte(text), nil, binaryFormat), binaryFormat, nil)
			runBoth(nil, binaryFormat, binaryFormat)
		}
	}
}

func FuzzBinaryParameter(f *testing.F) {
	f.Add(value.Numeric.OID, []byte{0, 1, 0xff, 0xfe, 0x40, 0, 0, 9, 0, 7})
	f.Add(value.Int4.Array.OID, appendIntegers(nil, 4, 1, 0, 23, 1, 1, 4, 7))
	for _, t := range value.Types {
		f.Add(t.OID, make([]byte, max(0, t.Size)))
	}
	f.Fuzz(func(t *testing.T, oid uint32, field []byte) {
		fieldType, c := value.FindType(oid), &value.Context{Location: time.UTC}
		var decoded value.Value
		if fieldType == nil {
			return
		} else if err := catchError(func() { decoded = decodeBinary(c, fieldType, field) }); err != nil {
			require.NotContains(t, err.Error(), value.InternalError)
			return
		}
		require.True(t, value.IsIdentical(decoded, decodeBinary(c, fieldType, appendBinary(c, nil, fieldType, decoded))))
	})
}

func FuzzMessages(f *testing.F) {
	var seed []byte
	for _, message := range (messages{
		&pgproto3.Parse{Query: "SELECT $1::int", ParameterOIDs: []uint32{23}}, &pgproto3.Bind{Parameters: [][]byte{[]byte("1")}, ResultFormatCodes: []int16{1}},
		&pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{MaxRows: 1}, &pgproto3.Close{ObjectType: 'S'}, &pgproto3.Sync{}, &pgproto3.Query{String: "BEGIN"},
	}) {
		seed, _ = message.Encode(seed)
		f.Add(seed, true)
	}
	f.Add([]byte("GET / HTTP/1.1\r\n\r\n"), false)
	f.Add([]byte(strings.Repeat("\x00\x00\x00\x08\x04\xd2\x16\x30", 1000)), false)
	f.Add([]byte("Q\xff\xff\xff\xff"), true)
	f.Add([]byte("B\x00\x00\x00\x04"), true)
	server, connection := startWithoutCluster(f)
	f.Fuzz(func(t *testing.T, input []byte, hasStartup bool) {
		if hasStartup {
			startup, _ := (&pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersion32, Parameters: map[string]string{"user": "u"}}).Encode(nil)
			input = append(startup, input...)
		}
		callerSide, serverSide := net.Pipe()
		go func() {
			_, _ = callerSide.Write(input)
			callerSide.Close()
		}()
		var output strings.Builder
		server.serveConnection(t.Context(), recordedConn{serverSide, &output})
		require.NotContains(t, output.String(), "internal error")
		require.Equal(t, "1", runQuery(connection, "SELECT count(*) FROM pg_stat_activity"))
		require.Zero(t, server.reservedBytes.Load())
	})
}

type recordedConn struct {
	net.Conn
	output io.Writer
}

func (c recordedConn) Write(data []byte) (int, error) { return c.output.Write(data) }

func TestQueryStreamsAndEndsWithItsCaller(t *testing.T) {
	for _, text := range []string{"SELECT i FROM generate_series(1, 1e15::bigint) i", "SELECT count(*) FROM generate_series(1, 1e15::bigint)"} {
		server, connection := startWithoutCluster(t)
		connection.Frontend().Send(&pgproto3.Query{String: text})
		require.NoError(t, connection.Frontend().Flush())
		if !strings.Contains(text, "count") {
			_, err := io.CopyN(io.Discard, connection.Conn(), 1<<20)
			require.NoError(t, err)
		}
		connection.Conn().Close()
		require.Eventually(t, func() bool { return len(server.listSessions()) == 0 }, time.Minute, 10*time.Millisecond)
	}
}

func TestHeldCursorKeepsTheTimeAndZoneOfItsDeclaration(t *testing.T) {
	runWithFixture(t, Config{}, func(t *testing.T, f *fixture) {
		connection := f.openConnection(nil)
		declarationTime := runQuery(connection, "DECLARE h CURSOR WITH HOLD FOR SELECT now() FROM generate_series(1, 2); SELECT now()")
		time.Sleep(time.Second)
		assert.Equal(t, declarationTime+";"+declarationTime, runQuery(connection, "FETCH ALL h"))
		require.Empty(t, runQuery(connection, "DECLARE empty CURSOR WITH HOLD FOR SELECT 1 WHERE false; FETCH empty"))

		require.Empty(t, runQuery(connection, "BEGIN; SET LOCAL TIME ZONE 'Asia/Tokyo'; DECLARE z CURSOR WITH HOLD FOR SELECT extract(hour FROM to_timestamp(0)); COMMIT"))
		assert.Equal(t, "0A000", runQuery(connection, "FETCH z"))
		assert.Equal(t, "9", runQuery(connection, "SET TIME ZONE 'Asia/Tokyo'; FETCH z"))
		assert.Equal(t, "34000", runQuery(connection, "BEGIN; DECLARE y CURSOR WITH HOLD FOR SELECT current_date; SET LOCAL TIME ZONE 'UTC'; COMMIT; FETCH y"))
	})
}

func TestCursorThatReadsSettingsIsRefusedAfterTheyChange(t *testing.T) {
	runWithFixture(t, Config{}, func(t *testing.T, f *fixture) {
		for _, setting := range []string{"current_setting('application_name')", "(SELECT setting FROM pg_settings WHERE name = 'application_name')"} {
			connection, query := f.openConnection(nil), "SELECT "+setting+" FROM generate_series(1, 3)"
			require.Equal(t, "a", runQuery(connection, "SET application_name = 'a'; DECLARE h CURSOR WITH HOLD FOR "+query+"; FETCH h"))
			require.Empty(t, runQuery(connection, "DECLARE other CURSOR WITH HOLD FOR SELECT 1; SET application_name = 'b'; CLOSE h"))
			assert.Equal(t, "1", runQuery(connection, "FETCH other"))
			assert.Equal(t, "b", runQuery(connection, "BEGIN; DECLARE c CURSOR FOR "+query+"; FETCH c"))
			assert.Equal(t, "0A000", runQuery(connection, "SET application_name = 'c'; FETCH c"))
			assert.Equal(t, "34000", runQuery(connection, "ROLLBACK; BEGIN; DECLARE h CURSOR WITH HOLD FOR "+query+"; SET LOCAL application_name = 'd'; COMMIT; FETCH h"))
		}
	})
}

// runWithFixture also fails if the goroutine of a portal remains.
func TestErrorOfASuspendableQueryReachesTheCaller(t *testing.T) {
	runWithFixture(t, Config{}, func(t *testing.T, f *fixture) {
		connection := f.openConnection(nil)
		for _, text := range []string{"SELECT sum(1 / (meter_id - 7)) FROM readings", "SELECT 1 / (meter_id - 7) FROM readings"} {
			assert.Contains(t, exchangeMessages(t, connection, messages{&pgproto3.Parse{Query: text}, &pgproto3.Bind{}, &pgproto3.Execute{MaxRows: 50}}), value.DivisionByZero)
			assert.Equal(t, value.DivisionByZero, runQuery(connection, "DECLARE h CURSOR WITH HOLD FOR "+text+"; FETCH ALL h"))
		}
	})
}
