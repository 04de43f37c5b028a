package postgres

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

// Each exchange has the same replies right after a change of the schema as when the cached one has expired.
func TestNewStatementsSeeANewSchemaAtOnce(t *testing.T) {
	const text = "SELECT * FROM readings WHERE meter_id = 7"
	parse, bind, describe, execute := &pgproto3.Parse{Query: text}, &pgproto3.Bind{}, &pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{}
	runWithFixture(t, Config{}, func(t *testing.T, f *fixture) {
		columnCount := 0
		for _, exchanges := range [][]messages{
			{{&pgproto3.Query{String: text}}},
			{{&pgproto3.Query{String: "SELECT 1; " + text}}},
			{{&pgproto3.Query{String: text + " LIMIT 0"}}},
			{{&pgproto3.Query{String: "COPY (" + text + ") TO STDOUT (FORMAT csv, HEADER)"}}},
			{{&pgproto3.Query{String: "BEGIN; DECLARE c CURSOR FOR " + text + "; FETCH c"}}},
			{{&pgproto3.Query{String: "DECLARE c CURSOR WITH HOLD FOR " + text + "; FETCH c"}}},
			{{parse, bind, describe, execute}},
			{{&pgproto3.Parse{Query: "DECLARE c CURSOR WITH HOLD FOR " + text}, bind, describe, execute}, {&pgproto3.Query{String: "FETCH c"}}},
			{{parse, &pgproto3.Bind{ResultFormatCodes: []int16{1}}, describe, &pgproto3.Execute{MaxRows: 5}}},
			{{parse}, {bind, describe, execute}},
			{{parse, &pgproto3.Describe{ObjectType: 'S'}}, {bind, execute}},
			{{parse, &pgproto3.Bind{DestinationPortal: "p"}, &pgproto3.Describe{ObjectType: 'P', Name: "p"}, &pgproto3.Execute{Portal: "p"}}},
			{{&pgproto3.Parse{Name: "s", Query: text}}, {&pgproto3.Bind{PreparedStatement: "s"}, describe, execute}},
			{{&pgproto3.Parse{Query: "SELECT *" + strings.Repeat(", 1 AS a_column_with_a_long_name", 1000) + " FROM readings LIMIT 1"}, bind, describe, execute}},
		} {
			listReplies := func() (replies []string) {
				connection := f.openConnection(nil)
				for _, requests := range exchanges {
					replies = append(replies, exchangeMessages(t, connection, requests)...)
				}
				return replies
			}
			time.Sleep(2 * time.Second)
			listReplies()
			columnCount++
			f.setReadingColumns(columnCount)
			actual := listReplies()
			time.Sleep(2 * time.Second)
			require.Equal(t, listReplies(), actual, "exchange %d", columnCount)
			require.NotContains(t, actual, "0A000")
		}
	})
}

func TestColumnsThatTheCallerHasSeenDoNotChange(t *testing.T) {
	const text = "SELECT * FROM readings LIMIT 1"
	bind, execute := &pgproto3.Bind{}, &pgproto3.Execute{}
	runWithFixture(t, Config{}, func(t *testing.T, f *fixture) {
		for index, requests := range []messages{
			{&pgproto3.Describe{ObjectType: 'S'}}, {bind, &pgproto3.Describe{ObjectType: 'P'}}, {bind, execute},
		} {
			connection := f.openConnection(nil)
			exchangeMessages(t, connection, append(messages{&pgproto3.Parse{Query: text}}, requests...))
			f.setReadingColumns(index + 1)
			err := connection.ExecPrepared(t.Context(), "", nil, nil, nil).Read().Err
			failure, isFailure := errors.AsType[*pgconn.PgError](err)
			require.True(t, isFailure, "exchange %d", index)
			require.Equal(t, "0A000 RevalidateCachedQuery", fmt.Sprint(failure.Code, " ", failure.Routine), "asyncpg and JDBC prepare again after this routine's error")
		}
	})
}

// asyncpg without a statement cache describes a query, parses it again, and executes it without a description.
func TestRowsNeverHaveOtherTypesThanTheirDescription(t *testing.T) {
	parse := &pgproto3.Parse{Query: "SELECT kwh FROM readings WHERE meter_id = 7"}
	describe, execute := messages{parse, &pgproto3.Describe{ObjectType: 'S'}}, messages{parse, &pgproto3.Bind{}, &pgproto3.Execute{}}
	runWithFixture(t, Config{}, func(t *testing.T, f *fixture) {
		connection := f.openConnection(nil)
		for index, between := range []func(){
			func() {},
			func() { time.Sleep(2 * time.Second) },
			func() {
				exchangeMessages(t, connection, messages{&pgproto3.Parse{Query: "SELECT 1 FROM readings"}, describe[1]})
			},
		} {
			exchangeMessages(t, connection, describe)
			f.setReadingSchema("meter_id bigint, time timestamptz, kwh " + []string{"text", "numeric"}[index%2])
			between()
			require.Contains(t, exchangeMessages(t, connection, execute), "0A000", "case %d", index)
			exchangeMessages(t, connection, describe)
			require.NotContains(t, exchangeMessages(t, connection, execute), "0A000", "repetition of case %d", index)
		}
	})
}

func TestNewCursorSeesANewTypeAtOnce(t *testing.T) {
	runWithFixture(t, Config{}, func(t *testing.T, f *fixture) {
		connection := f.openConnection(nil)
		require.Equal(t, "7.250", runQuery(connection, readOneRow))
		f.setReadingSchema("meter_id bigint, time timestamptz, kwh double precision")
		require.Equal(t, "7.25", runQuery(connection, "BEGIN; DECLARE c CURSOR FOR "+readOneRow+"; FETCH c"))
	})
}

// JDBC describes a query without parameter types, and then parses it with those of the values.
func TestOtherParameterTypesMakeAnotherQuery(t *testing.T) {
	const text = "SELECT kwh * $1 FROM readings WHERE meter_id = 7"
	runWithFixture(t, Config{}, func(t *testing.T, f *fixture) {
		connection := f.openConnection(nil)
		exchangeMessages(t, connection, messages{&pgproto3.Parse{Query: text, ParameterOIDs: []uint32{0}}, &pgproto3.Describe{ObjectType: 'S'}})
		result := connection.ExecParams(t.Context(), text, [][]byte{[]byte("2")}, []uint32{value.Float8.OID}, nil, nil).Read()
		require.NoError(t, result.Err)
		require.Equal(t, "14.5", string(result.Rows[0][0]))
	})
}
