package postgres

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

func (f *fixture) openUserConnection(userName string) *pgconn.PgConn {
	connection, err := f.tryConnection(nil, "user="+userName)
	require.NoError(f.t, err)
	return connection
}

// buildSort returns a query that holds about mebibyteCount MiB while it sends its rows.
func buildSort(mebibyteCount int) string {
	return fmt.Sprintf("SELECT repeat('x', 65000) || i FROM generate_series(1, %d) i ORDER BY 1", 16*mebibyteCount)
}

func TestOneClientLeavesConnectionsAndMemoryToOthers(t *testing.T) {
	runWithFixture(t, Config{MaxSessionCount: 16, MemoryBytes: 64 << 20}, func(t *testing.T, f *fixture) {
		var results []string
		for range 12 {
			results = append(results, runQuery(f.openUserConnection("report"), "BEGIN; DECLARE c CURSOR FOR "+buildSort(4)+"; FETCH c; SELECT 'open'"))
		}
		require.Equal(t, slices.Concat(slices.Repeat([]string{"open"}, 9), slices.Repeat([]string{"53200"}, 3)), results)
		_, err := f.tryConnection(nil, "user=report")
		require.Equal(t, tooManyConnections, getCode(err))
		require.Equal(t, "64", runQuery(f.openUserConnection("billing"), "SELECT count(*) FROM ("+buildSort(4)+") s"))
		require.Len(t, f.server.listSessions(), 13, "no cursor has waited for stallDuration")
	})
}

func TestStalledQueryGivesUpItsMemoryWhenAnotherNeedsIt(t *testing.T) {
	for _, text := range []string{buildSort(28), "BEGIN; DECLARE c CURSOR FOR " + buildSort(28) + "; FETCH c"} {
		runWithFixture(t, Config{MemoryBytes: 64 << 20}, func(t *testing.T, f *fixture) {
			stalled, idle, other := f.openConnection(nil), f.openConnection(nil), f.openConnection(nil)
			_, err := idle.Prepare(t.Context(), "kept", "SELECT 1", nil)
			require.NoError(t, err)
			stalled.Frontend().Send(&pgproto3.Query{String: text})
			require.NoError(t, stalled.Frontend().Flush())
			countRows := "SELECT count(*) FROM (" + buildSort(28) + ") s"
			time.Sleep(stallDuration / 2)
			require.Equal(t, "53200", runQuery(other, countRows))
			time.Sleep(10 * stallDuration)
			require.Equal(t, "7.250", runQuery(other, readOneRow))
			require.NotNil(t, f.server.findSession(stalled.PID()))
			require.Equal(t, "448", runQuery(other, countRows))
			require.Nil(t, f.server.findSession(stalled.PID()))
			require.Equal(t, "1", runQuery(idle, "SELECT 1"))
		})
	}
}

func TestTimeoutAppliesToEachFetch(t *testing.T) {
	runWithFixture(t, Config{}, func(t *testing.T, f *fixture) {
		connection := f.openConnection(nil)
		require.Equal(t, "1", runQuery(connection, "SET statement_timeout = '1s'; BEGIN; DECLARE c CURSOR FOR SELECT generate_series(1, 1000); FETCH c"))
		time.Sleep(time.Minute)
		require.True(t, strings.HasSuffix(runQuery(connection, "FETCH ALL c"), ";1000"))
		_, err := connection.Exec(t.Context(), "DECLARE slow CURSOR FOR SELECT 0 UNION ALL SELECT meter_id FROM readings; SET statement_timeout = 1").ReadAll()
		require.NoError(t, err)
		f.KillServer(f.FindOwner("readings", nil))
		_, err = connection.Exec(t.Context(), "FETCH 2 slow").ReadAll()
		require.ErrorContains(t, err, "statement timeout (SQLSTATE 57014)")
	})
}

// createNotes returns the rows of "SELECT id, length(note) FROM notes".
func createNotes(t *testing.T, f *fixture, regionCount, regionRowCount, noteBytes int) (rows []string) {
	parsed, err := schema.Parse(schema.Definition{Key: "{id:3}", Columns: "id bigint, note text", Family: "r"})
	require.NoError(t, err)
	spec := client.TableSpec{Name: "notes", Families: []client.Family{{Name: "r"}}, Attributes: map[string][]byte{schema.Attribute: []byte(parsed.GetEncoding())}}
	for region := 1; region < regionCount; region++ {
		spec.SplitKeys = append(spec.SplitKeys, fmt.Appendf(nil, "%03d", region*regionRowCount))
	}
	require.NoError(t, f.native.CreateTable(t.Context(), spec))
	for id := range regionCount * regionRowCount {
		mutation := client.NewMutation(fmt.Appendf(nil, "%03d", id))
		mutation.Set("r", "note", slices.Repeat([]byte("x"), noteBytes))
		_, err := f.native.Table("notes").Mutate(t.Context(), mutation)
		require.NoError(t, err)
		rows = append(rows, fmt.Sprint(id, "|", noteBytes))
	}
	return rows
}

func TestPagesOfAScanCountAndStopAtTheLimit(t *testing.T) {
	const regionBytes, memoryBytes = 1 << 20, 24 << 20
	var borrowedBytes atomic.Int64
	runWithFixture(t, Config{MemoryBytes: memoryBytes, BorrowMemory: func(byteCount int64) { borrowedBytes.Add(byteCount) }}, func(t *testing.T, f *fixture) {
		expectedRows, connection := createNotes(t, f, 24, 1, regionBytes), f.openConnection(nil)
		for range 2 { // The second scan knows all regions.
			firstRow := runQuery(connection, "BEGIN; DECLARE c CURSOR FOR SELECT id, length(note) FROM notes; FETCH c")
			time.Sleep(time.Second)
			require.Greater(t, f.server.reservedBytes.Load(), int64(suspendedPortalBytes+regionBytes))
			require.Less(t, f.server.reservedBytes.Load(), int64(memoryBytes/2))
			require.Equal(t, f.server.reservedBytes.Load(), borrowedBytes.Load())
			require.Equal(t, strings.Join(expectedRows, ";"), firstRow+";"+runQuery(connection, "FETCH ALL c"))
			require.Empty(t, runQuery(connection, "COMMIT"))
			require.Zero(t, f.server.reservedBytes.Load())
		}
	})
}

func TestSimultaneousScansStayWithinTheLimit(t *testing.T) {
	const memoryBytes = 40 << 20
	runWithFixture(t, Config{MemoryBytes: memoryBytes}, func(t *testing.T, f *fixture) {
		expectedRows := createNotes(t, f, 3, 64, 32<<10)
		require.Equal(t, "192", runQuery(f.openConnection(nil), "SELECT count(*) FROM notes"))
		var readers sync.WaitGroup
		for range 16 {
			connection := f.openConnection(nil)
			readers.Go(func() {
				time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(time.Minute)))
				firstRow := runQuery(connection, "BEGIN; DECLARE c CURSOR FOR SELECT id, length(note) FROM notes; FETCH c")
				time.Sleep(time.Second)
				assert.Less(t, f.server.reservedBytes.Load(), int64(memoryBytes))
				assert.Equal(t, strings.Join(expectedRows, ";"), firstRow+";"+runQuery(connection, "FETCH ALL c"))
			})
		}
		readers.Wait()
	})
}
