package postgres

import (
	"crypto/tls"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
)

func TestCursorsAreListed(t *testing.T) {
	_, connection := startWithoutCluster(t)
	require.Equal(t, "a|f|t;b|t|t", runQuery(connection, "BEGIN; DECLARE b CURSOR WITH HOLD FOR SELECT 1; DECLARE a CURSOR FOR SELECT 2;"+
		"SELECT name, is_holdable, statement LIKE '%DECLARE%' FROM pg_catalog.pg_cursors"))
	require.Equal(t, "b", runQuery(connection, "COMMIT; SELECT name FROM pg_cursors"))
}

// An endRecorder notes whether TLS has read the end of the socket, which it does not after a close_notify alert.
type endRecorder struct {
	net.Conn
	hasEnded bool
}

func (r *endRecorder) Read(buffer []byte) (int, error) {
	byteCount, err := r.Conn.Read(buffer)
	r.hasEnded = r.hasEnded || byteCount == 0 && err != nil
	return byteCount, err
}

func TestCancelRequestEndsWithCloseNotify(t *testing.T) {
	_, load := createCertificates(t)
	config := load("admin").NewDialConfig()
	runWithFixture(t, Config{TLS: load("node").NewListenConfig()}, func(t *testing.T, f *fixture) {
		socket, err := f.Fabric.GetHost("client").Dial(t.Context(), gatewayAddress)
		require.NoError(t, err)
		defer socket.Close()
		request, _ := (&pgproto3.SSLRequest{}).Encode(nil)
		_, err = socket.Write(request)
		require.NoError(t, err)
		_, err = io.ReadFull(socket, make([]byte, 1))
		require.NoError(t, err)
		recorder := &endRecorder{Conn: socket}
		stream := tls.Client(recorder, config)
		request, _ = (&pgproto3.CancelRequest{ProcessID: 1, SecretKey: []byte("none")}).Encode(nil)
		_, err = stream.Write(request)
		require.NoError(t, err)
		_, err = io.ReadAll(stream)
		require.NoError(t, err)
		require.False(t, recorder.hasEnded)
	})
}

func TestOpenScanHoldsItsClient(t *testing.T) {
	var holdCount atomic.Int64
	holdClient := func(*client.Client) func() {
		holdCount.Add(1)
		return func() { holdCount.Add(-1) }
	}
	runWithFixture(t, Config{HoldClient: holdClient}, func(t *testing.T, f *fixture) {
		connection := f.openConnection(nil)
		require.Equal(t, "0", runQuery(connection, "BEGIN; DECLARE c CURSOR FOR SELECT meter_id FROM readings; FETCH c"))
		require.EqualValues(t, 1, holdCount.Load())
		require.Equal(t, "22012", runQuery(connection, "COMMIT; SELECT 1 / meter_id FROM readings"))
		require.Zero(t, holdCount.Load())
	})
}
