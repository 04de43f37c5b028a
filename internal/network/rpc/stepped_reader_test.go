package rpc

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// The steps are those in which Linux opened the receive window of a proxy that read 36 KiB/s.
func TestReceiverAboveTheMinimumRateGetsItsReply(t *testing.T) {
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
			require.NoError(t, err, "missingBytes=%d", missingBytes)
		}
	})
}

func TestSenderIsJudgedByItsAverageRate(t *testing.T) {
	for _, testCase := range []struct {
		stepBytes  [2]int
		isAnswered bool
	}{{[2]int{122 << 10, 20 << 10}, true}, {[2]int{80 << 10, 20 << 10}, false}} {
		synctest.Test(t, func(t *testing.T) {
			_, server, client := startMemoryPair(t)
			server.Handle(methodCustom, func(call *Call) { call.Reply(nil) })
			conn, intervals := dialRaw(t, client), []time.Duration{3600 * time.Millisecond, 1500 * time.Millisecond}
			request := bytes.NewBuffer(appendFrame(nil, header{kind: uint8(methodCustom)}, make([]byte, 2<<20)))
			var err error
			for index := 0; request.Len() > 0 && err == nil; index++ {
				time.Sleep(intervals[index%2])
				_, err = conn.Write(request.Next(testCase.stepBytes[index%2]))
			}
			_, err = io.ReadFull(conn, make([]byte, headerBytes))
			require.Equal(t, testCase.isAnswered, err == nil, "stepBytes=%v: %v", testCase.stepBytes, err)
		})
	}
}
