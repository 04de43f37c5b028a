package rpc

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/openbug"
)

// The steps are those in which Linux opened the receive window of a proxy that read 36 KiB/s.
func TestReceiverAboveTheMinimumRateGetsItsReply(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	synctest.Test(t, func(t *testing.T) {
		_, server, client := startMemoryPair(t)
		const replyBytes = 20 << 20
		server.Handle(methodCustom, func(call *Call) {
			memory := server.budget.Work.NewReservation()
			memory.Resize(replyBytes)
			call.Detach().ReplyReserved(make([]byte, replyBytes), memory)
		})
		conn := dialRaw(t, client)
		_, err := conn.Write(appendFrame(nil, header{kind: uint8(methodCustom)}, nil))
		require.NoError(t, err)
		intervals, stepBytes := []time.Duration{3600 * time.Millisecond, 1500 * time.Millisecond}, []int64{122 << 10, 62 << 10}
		for index, missingBytes := 0, int64(headerBytes+replyBytes); missingBytes > 0; index++ {
			time.Sleep(intervals[index%2])
			byteCount, err := io.CopyN(io.Discard, conn, min(stepBytes[index%2], missingBytes))
			missingBytes -= byteCount
			openbug.RequireCorrect(t, err == nil, "the connection ended with %d bytes missing: %v", missingBytes, err)
		}
	})
}
