package postgres

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

func TestDisconnectionIsSeenBehindUnreadMessages(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	caller, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	socket, err := listener.Accept()
	require.NoError(t, err)
	defer socket.Close()
	_, err = caller.Write([]byte("X\x00\x00\x00\x04"))
	require.NoError(t, err)
	require.False(t, isDisconnected(socket))
	require.NoError(t, caller.Close())
	require.Eventually(t, func() bool { return isDisconnected(socket) }, 10*time.Second, time.Millisecond)
}

// setReadingColumns gives readings the further columns v0 to v(columnCount-1).
func (f *fixture) setReadingColumns(columnCount int) {
	columns := "meter_id bigint, time timestamptz, kwh numeric, quality text"
	for index := range columnCount {
		columns += fmt.Sprintf(", v%d numeric", index)
	}
	f.setReadingSchema(columns)
}

func (f *fixture) setReadingSchema(columns string) {
	parsed, err := schema.Parse(schema.Definition{Key: "{meter_id:10}#{time:unix}", Columns: columns, Family: "r"})
	require.NoError(f.t, err)
	require.NoError(f.t, f.native.Table("readings").Alter(f.t.Context(), client.TableChange{SetAttributes: map[string][]byte{schema.Attribute: []byte(parsed.GetEncoding())}}))
}

func TestPreparedStatementsAreChargedByTheirPlans(t *testing.T) {
	const columnCount, minColumnBytes = 1000, 200
	runWithFixture(t, Config{MemoryBytes: 16 << 20}, func(t *testing.T, f *fixture) {
		connection := f.openConnection(nil)
		_, err := connection.Prepare(t.Context(), "narrow", "SELECT kwh FROM readings LIMIT 1", nil)
		require.NoError(t, err)
		f.setReadingColumns(columnCount)
		time.Sleep(2 * time.Second)
		require.NoError(t, connection.ExecPrepared(t.Context(), "narrow", nil, nil, nil).Read().Err)
		require.Greater(t, f.server.reservedBytes.Load(), int64(columnCount*minColumnBytes), "the execution has planned the statement again")
		for index := 0; err == nil && index < 16<<20/(columnCount*minColumnBytes); index++ {
			_, err = connection.Prepare(t.Context(), fmt.Sprint("wide", index), "SELECT * FROM readings", nil)
		}
		require.Equal(t, value.OutOfMemory, getCode(err))
		require.Empty(t, runQuery(connection, "DEALLOCATE ALL"))
		require.Zero(t, f.server.reservedBytes.Load())
	})
}

func TestConversionsOfResultsAndParametersAreCharged(t *testing.T) {
	runWithFixture(t, Config{MemoryBytes: 8 << 20}, func(t *testing.T, f *fixture) {
		connection := f.openConnection(nil)
		const query = "SELECT array_agg(1e-400 * 1e-400 * 1e-200) FROM generate_series(1, 10000)"
		require.Equal(t, value.OutOfMemory, fmt.Sprintf("%.20s", runQuery(connection, query)))
		require.Equal(t, value.OutOfMemory, fmt.Sprintf("%.20s", runQuery(connection, "COPY ("+query+") TO STDOUT")))
		result := connection.ExecParams(t.Context(), "SELECT $1::int[] IS NULL", [][]byte{[]byte("{" + strings.Repeat("1,", 200_000) + "invalid}")}, nil, nil, nil).Read()
		require.Equal(t, value.OutOfMemory, getCode(result.Err), "the conversion must stop before the last element")
	})
}
