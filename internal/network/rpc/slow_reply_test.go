package rpc

import (
	"io"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowReplyLeavesItsSizeClass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, server, client := startMemoryPair(t)
		const replyBytes = 20 << 20
		server.Handle(methodCustom, func(call *Call) {
			memory := server.budget.Work.NewReservation()
			memory.Resize(replyBytes)
			call.Detach().ReplyReserved(make([]byte, replyBytes), memory)
		})
		conn, other := dialRaw(t, client), server.budget.Work.NewReservation()
		_, err := conn.Write(appendFrame(nil, header{kind: uint8(methodCustom)}, nil))
		require.NoError(t, err)
		const partCount = 8
		for range partCount {
			time.Sleep(slowBacklogDuration / 2)
			_, err := io.CopyN(io.Discard, conn, minProgressBytes)
			require.NoError(t, err)
		}
		synctest.Wait()
		require.EqualValues(t, replyBytes, server.budget.GetOverdrawnBytes(), "the block cache gives up the reply's memory")
		require.True(t, other.TryResize(replyBytes))
		other.Release()

		_, err = io.CopyN(io.Discard, conn, headerBytes+replyBytes-partCount*minProgressBytes)
		require.NoError(t, err)
		synctest.Wait()
		require.Zero(t, server.budget.Work.GetCounters().ReservedBytes)
		require.Zero(t, server.budget.GetOverdrawnBytes())
	})
}

func TestNoSuccessiveSlowReaderDelaysTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, server, client := startMemoryPair(t)
		const replyBytes, readerCount = 20 << 20, 16
		directory := t.TempDir()
		server.EnableSpilling(func() (SpillFile, error) { return os.CreateTemp(directory, "spill") }, spillLimitBytes)
		server.Handle(methodCustom, func(call *Call) {
			memory := server.budget.Work.NewReservation()
			memory.Resize(replyBytes)
			call.Detach().ReplyReserved(make([]byte, replyBytes), memory)
		})
		var readers []io.Reader
		for range readerCount {
			other := server.budget.Work.NewReservation()
			require.True(t, other.TryResize(replyBytes), "a read waits for %d slow readers", len(readers))
			other.Release()
			conn := dialRaw(t, client)
			_, err := conn.Write(appendFrame(nil, header{kind: uint8(methodCustom)}, nil))
			require.NoError(t, err)
			readers = append(readers, conn)
			for range 4 {
				time.Sleep(slowBacklogDuration / 2)
				for _, reader := range readers {
					_, err := io.CopyN(io.Discard, reader, minProgressBytes)
					require.NoError(t, err)
				}
			}
			synctest.Wait()
		}
	})
}

func TestConnectionsAreChargedUntilTheyEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, server, client := startMemoryPair(t)
		conns := make([]io.Closer, 1024)
		for index := range conns {
			conns[index] = dialRaw(t, client)
		}
		require.EqualValues(t, len(conns)*connectionBytes, server.budget.GetOverdrawnBytes())
		for _, conn := range conns {
			require.NoError(t, conn.Close())
		}
		time.Sleep(time.Second)
		require.Zero(t, server.budget.GetOverdrawnBytes())
	})
}
