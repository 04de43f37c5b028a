package postgres

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

func (f *fixture) writeReading(meter int, kwh string) {
	mutation := client.NewMutation(fmt.Appendf(nil, "%010d#1800000000", meter))
	mutation.Set("r", "kwh", []byte(kwh))
	_, err := f.native.Table("readings").Mutate(f.t.Context(), mutation)
	require.NoError(f.t, err)
}

func TestCursorStartsItsQueryWhenItIsCreated(t *testing.T) {
	runWithFixture(t, Config{}, func(t *testing.T, f *fixture) {
		const countRows = "SELECT count(*) FROM readings"
		connection := f.openConnection(nil)
		require.Empty(t, runQuery(connection, "BEGIN; DECLARE c CURSOR FOR "+countRows+"; DECLARE h CURSOR WITH HOLD FOR "+countRows))
		exchangeMessages(t, connection, messages{&pgproto3.Parse{Query: countRows}, &pgproto3.Bind{DestinationPortal: "p"}})
		f.writeReading(100, "1")
		for _, name := range []string{"c", "h", "p"} {
			assert.Equal(t, "100", runQuery(connection, "FETCH ALL "+name), name)
		}
		require.Equal(t, "101", runQuery(connection, countRows))
	})
}

func TestHeldCursorReturnsNoRowOfAFailingQuery(t *testing.T) {
	runWithFixture(t, Config{}, func(t *testing.T, f *fixture) {
		connection := f.openConnection(nil)
		for _, rowCount := range []int{3, maxHeldBytes / 10} {
			const declaration = "BEGIN; DECLARE h CURSOR WITH HOLD FOR SELECT i + 0 / (i - %d) FROM generate_series(1, %d) i; COMMIT; FETCH h"
			assert.Equal(t, value.DivisionByZero, runQuery(connection, fmt.Sprintf(declaration, rowCount, rowCount)))
			require.Equal(t, "1", runQuery(connection, "ROLLBACK; CLOSE ALL; "+fmt.Sprintf(declaration, 0, rowCount)))
			rows := strings.Split(runQuery(connection, "FETCH ALL h"), ";")
			require.Equal(t, []string{"2", fmt.Sprint(rowCount)}, []string{rows[0], rows[rowCount-2]})
			require.Len(t, rows, rowCount-1)
			require.Empty(t, runQuery(connection, "CLOSE h"))
		}
	})
}

func TestVectorAsArrayHasOnlyItsElements(t *testing.T) {
	runWithFixture(t, Config{}, func(t *testing.T, f *fixture) {
		connection := f.openConnection(nil)
		for expression, expected := range map[string]string{
			"indkey[1]": "2", "2 = ANY (indkey)": "t", "2 = ANY (indkey::int2[])": "t", "unnest(indkey::int[])": "1;2", "array_length(indkey::int2[], 1)": "2",
			"(indkey::int2[])[1]": "0A000", "indkey::int2[]": "0A000", "array_lower(indkey::int[], 1)": "0A000", "(coalesce(indkey, '{}'::int2[]))[1]": "0A000",
			"generate_subscripts(indkey::int2[], 1)": "0A000", "(SELECT k[1] FROM (SELECT indkey::text[] AS k) s)": "0A000",
		} {
			assert.Equal(t, expected, runQuery(connection, "SELECT "+expression+" FROM pg_index"), expression)
		}
	})
}

func TestSlowQueryIsLoggedWithoutItsValues(t *testing.T) {
	runWithFixture(t, Config{}, func(t *testing.T, f *fixture) {
		f.writeReading(4711, "Erika")
		connection := f.openConnection(nil)
		require.Equal(t, "7.250", runQuery(connection, readOneRow))
		f.Fabric.Block("gateway", f.FindOwner("readings", nil))
		time.AfterFunc(2*time.Second, f.Fabric.Heal)
		require.Equal(t, value.DataException, runQuery(connection, `/* Erika */ SELECT kwh, $a$Erika$a$ FROM "readings" WHERE meter_id=4711 AND coalesce(quality, E'Erika') = U&'Erika' -- Erika`))
		require.Contains(t, f.getLog(), `sqlstate=22000 query="SELECT kwh, ? FROM \"readings\" WHERE meter_id=? AND coalesce(quality, ?) = ?"`)
		require.NotRegexp(t, `Erika|4711[^0-9 ]`, f.getLog())
	})
}
