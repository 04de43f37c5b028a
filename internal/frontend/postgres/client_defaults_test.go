package postgres

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
	"github.com/kobalt-grid/regiondb/internal/testing/postgrestest"
)

// newComparison returns a function that requires a gateway to reply as PostgreSQL does.
func newComparison(t *testing.T) (compareReplies func(requests ...pgproto3.FrontendMessage)) {
	reference := postgrestest.Start(t)
	_, connection := startWithoutCluster(t)
	return func(requests ...pgproto3.FrontendMessage) {
		assert.Equal(t, exchangeMessages(t, reference, requests), exchangeMessages(t, connection, requests), "%+q", fmt.Sprint(requests[0]))
	}
}

func newQuery(text string) *pgproto3.Query { return &pgproto3.Query{String: text} }

func TestClientEncodingsEqualPostgres(t *testing.T) {
	t.Parallel()
	compareReplies := newComparison(t)
	for _, name := range slices.Sorted(maps.Keys(value.Encodings)) {
		compareReplies(newQuery("SET client_encoding = '" + strings.ToLower(name) + "'"))
		for code := 0x80; code <= 0xff; code++ {
			text := string([]byte{byte(code)})
			compareReplies(newQuery(`SELECT '` + text + `' AS "` + text + `", '` + text + `'::bytea`))
		}
		compareReplies(newQuery(`SELECT U&'\4e2d'`))
	}
	const text = "Z\xe4hler \x80"
	compareReplies(newQuery("SET client_encoding = 'WIN1252'; BEGIN; SET client_encoding = 'UTF-8'; SELECT U&'\\00e4'; ROLLBACK; SHOW client_encoding"))
	compareReplies(newQuery(`COPY (SELECT '` + text + `' AS "` + text + `", 1) TO STDOUT CSV HEADER`))
	compareReplies(newQuery(`DECLARE "` + text + `" CURSOR WITH HOLD FOR SELECT 1`))
	compareReplies(&pgproto3.Describe{ObjectType: 'P', Name: text}, &pgproto3.Execute{Portal: text}, &pgproto3.Close{ObjectType: 'P', Name: text},
		&pgproto3.Parse{Name: text, Query: "SELECT 2"}, &pgproto3.Bind{DestinationPortal: text, PreparedStatement: text}, &pgproto3.Execute{Portal: text})
	compareReplies(newQuery(`DEALLOCATE "` + text + `"`))
	for _, format := range []int16{pgproto3.TextFormat, pgproto3.BinaryFormat} {
		compareReplies(&pgproto3.Parse{Query: "SELECT length($1), ARRAY[$1, '" + text + "'], $2::bytea"},
			&pgproto3.Bind{Parameters: [][]byte{[]byte(text), []byte(text)}, ParameterFormatCodes: []int16{format}, ResultFormatCodes: []int16{format}}, &pgproto3.Execute{})
	}
}

func TestCopyWithNullTextEqualsPostgres(t *testing.T) {
	t.Parallel()
	compareReplies := newComparison(t)
	for _, options := range []string{`WITH DELIMITER AS E'\t' NULL AS E'\\N'`, "(NULL '')", "(NULL 'NA', HEADER)", "(FORMAT csv, NULL 'NA', HEADER)", "CSV NULL ''"} {
		compareReplies(newQuery(`COPY (SELECT t AS "NA", 1 FROM unnest(ARRAY['', 'NA', NULL, '\N']) t) TO STDOUT ` + options))
	}
}

func TestStartupAcceptsTheDefaultsOfAHost(t *testing.T) {
	_, first := startWithoutCluster(t)
	connection, err := pgconn.Connect(t.Context(), "postgres://analyst@"+first.Conn().RemoteAddr().String()+"/meters?client_encoding=WIN1252&TimeZone=Poland&application_name=Z%C3%A4hler")
	require.NoError(t, err)
	defer connection.Close(t.Context())
	for name, expected := range map[string]string{"client_encoding": "WIN1252", "TimeZone": "Poland", "application_name": "Z??hler"} {
		require.Equal(t, expected, connection.ParameterStatus(name))
	}
	require.ErrorContains(t, connection.Exec(t.Context(), "SELECT \"\xe4\", U&'\\4e2d'").Close(), "\xe4")
}
