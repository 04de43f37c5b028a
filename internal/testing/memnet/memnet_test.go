package memnet

import (
	"context"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// connectHosts returns both ends of a connection from host "a" to host "b".
func connectHosts(t *testing.T, fabric *Fabric) (a, b net.Conn) {
	listener, err := fabric.GetHost("b").Listen("b:0")
	require.NoError(t, err)
	a, err = fabric.GetHost("a").Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	b, err = listener.Accept()
	require.NoError(t, err)
	return a, b
}

func writeText(t *testing.T, conn net.Conn, text string) {
	_, err := io.WriteString(conn, text)
	require.NoError(t, err)
}

func requireRead(t *testing.T, conn net.Conn, expectedText string, expectedErr error) {
	t.Helper()
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(time.Minute)))
	text, err := io.ReadAll(conn)
	require.Equal(t, expectedText, string(text))
	require.ErrorIs(t, err, expectedErr)
}

func TestDelaysFollowTheSeedAndKeepTheOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		measureDelay := func(seed uint64) time.Duration {
			fabric := New(seed)
			fabric.SetDelay(time.Second, 2*time.Second)
			a, b := connectHosts(t, fabric)
			start := time.Now()
			for _, text := range []string{"1", "2", "3", "4"} {
				writeText(t, a, text)
			}
			require.NoError(t, a.Close())
			requireRead(t, b, "1234", nil)
			return time.Since(start)
		}
		require.InDelta(t, 1.5, measureDelay(1).Seconds(), 0.5)
		require.Equal(t, measureDelay(1), measureDelay(1))
		require.NotEqual(t, measureDelay(1), measureDelay(2))
	})
}

func TestBlockHoldsOneDirectionUntilHeal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fabric := New(1)
		a, b := connectHosts(t, fabric)
		fabric.Block("a", "b")
		writeText(t, a, "held")
		writeText(t, b, "passed")
		requireRead(t, a, "passed", os.ErrDeadlineExceeded)
		requireRead(t, b, "", os.ErrDeadlineExceeded)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := fabric.GetHost("b").Dial(ctx, "a:1")
		require.ErrorIs(t, err, context.DeadlineExceeded)
		time.AfterFunc(time.Second, fabric.Heal)
		requireRead(t, b, "held", os.ErrDeadlineExceeded)
	})
}

func TestWriterBlocksAtTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := connectHosts(t, New(1))
		require.NoError(t, a.SetDeadline(time.Now().Add(time.Minute)))
		byteCount, err := a.Write(make([]byte, windowBytes+1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Equal(t, windowBytes, byteCount)
		require.NoError(t, a.SetDeadline(time.Time{}))
		require.NoError(t, b.Close())
		_, err = a.Write([]byte{1})
		require.ErrorIs(t, err, syscall.EPIPE)
	})
}

func TestResetDiscardsBytesInTransit(t *testing.T) {
	fabric := New(1)
	a, b := connectHosts(t, fabric)
	writeText(t, a, "lost")
	fabric.ResetConnections("b", "a")
	requireRead(t, a, "", syscall.ECONNRESET)
	requireRead(t, b, "", syscall.ECONNRESET)
}

func TestPowerLossIsSilentUntilHeal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fabric := New(1)
		a, b := connectHosts(t, fabric)
		crashed := fabric.GetHost("b")
		fabric.Partition([]string{"a"}, []string{"b"})
		writeText(t, b, "lost")
		fabric.CrashHost("b")
		requireRead(t, a, "", os.ErrDeadlineExceeded)
		fabric.Heal()
		requireRead(t, a, "", nil)
		_, err := fabric.GetHost("a").Dial(t.Context(), a.RemoteAddr().String())
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
		_, err = crashed.Listen(":1")
		require.ErrorIs(t, err, syscall.ENETDOWN)
		connectHosts(t, fabric)
	})
}
