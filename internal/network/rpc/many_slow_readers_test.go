package rpc

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
)

func TestReadPassesDozensOfSlowReadersWithinItsTimeout(t *testing.T) {
	// The write of the smaller reply blocks in the buffer that has its reservation.
	for _, payloadBytes := range []int{spilledPayloadBytes, 3 * chunkBytes / 2} {
		t.Run(fmt.Sprint(payloadBytes), func(t *testing.T) { checkReadPassesSlowReaders(t, payloadBytes) })
	}
}

func checkReadPassesSlowReaders(t *testing.T, payloadBytes int) {
	runWithSpilling(t, func(t *testing.T, f *spillFixture) {
		const readerCount, readInterval, timeout = 60, 3 * time.Second, 10 * time.Second
		f.payload = f.payload[:payloadBytes]
		ctx := t.Context()
		var tasks sync.WaitGroup
		f.server.Handle(MethodScan, func(call *Call) {
			responder, memory := call.Detach(), f.server.budget.Work.NewReservation()
			tasks.Go(func() {
				if err := memory.Acquire(ctx, len(f.payload), time.Hour); err != nil {
					responder.ReplyError(err)
				} else {
					responder.ReplyReserved(f.payload, memory)
				}
			})
		})
		reply, isReadDone := appendFrame(nil, header{}, f.payload), new(atomic.Bool)
		for range readerCount {
			reader := &slowReader{conn: dialRaw(t, f.client), expected: reply}
			_, err := reader.conn.Write(appendFrame(nil, header{kind: uint8(MethodScan)}, nil))
			require.NoError(t, err)
			tasks.Go(func() {
				for len(reader.expected) > 0 && assert.NoError(t, reader.receiveBytes(minProgressBytes)) {
					if !isReadDone.Load() {
						time.Sleep(readInterval)
					}
				}
			})
		}
		time.Sleep(time.Second)
		other := f.server.budget.Work.NewReservation()
		err := other.Acquire(ctx, len(f.payload), timeout)
		other.Release()
		isReadDone.Store(true)
		tasks.Wait()
		require.NoError(t, err, "a read waits behind slow readers")
	})
}

// readSlowly repeats MethodScan from host until ctx ends. It dials again after each refusal or closed connection.
func (f *spillFixture) readSlowly(ctx context.Context, t *testing.T, host string) {
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		conn, err := f.fabric.GetHost(host).Dial(t.Context(), f.client.address)
		if !assert.NoError(t, err) || !assert.NoError(t, exchangeHandshake(conn, nil)) {
			return
		}
		encoded := appendFrame(nil, header{kind: uint8(MethodScan)}, nil)
		if _, err = conn.Write(encoded); err == nil {
			_, err = io.ReadFull(conn, encoded)
		}
		for missingBytes := int64(decodeHeader(encoded).payloadBytes); err == nil && missingBytes > 0 && ctx.Err() == nil; missingBytes -= minProgressBytes {
			if _, err = io.CopyN(io.Discard, conn, min(missingBytes, minProgressBytes)); missingBytes > minProgressBytes {
				time.Sleep(3 * time.Second)
			}
		}
		assert.NoError(t, conn.Close())
	}
}

func TestReadsPassSlowReadersThatRetryWithoutDiskSpace(t *testing.T) {
	// The slow readers outnumber the waiters that the size class permits.
	const readerCount, fastReadCount, memoryTimeout = 100, 10, 2 * time.Second
	for _, hostCount := range []int{1, 30} {
		runWithSpilling(t, func(t *testing.T, f *spillFixture) {
			f.server.spillSpace.freeBytes.Add(-spillLimitBytes)
			defer f.server.spillSpace.freeBytes.Add(spillLimitBytes)
			var tasks sync.WaitGroup
			defer tasks.Wait()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			f.server.Handle(MethodScan, func(call *Call) {
				call.runAsync(func(ctx context.Context, _ []byte, responder Responder) {
					memory := responder.NewReplyReservation()
					if err := memory.Acquire(ctx, len(f.payload), memoryTimeout); err != nil {
						responder.ReplyError(Errorf(CodeOverloaded, "%w", err))
					} else {
						responder.ReplyReserved(f.payload, memory)
					}
				})
			})
			for index := range readerCount {
				tasks.Go(func() { f.readSlowly(ctx, t, fmt.Sprint("slow", index%hostCount)) })
			}
			// Each host has one reply refused meanwhile.
			time.Sleep(2*memoryTimeout + time.Duration(hostCount)*3*slowBacklogDuration/2)
			var reads sync.WaitGroup
			for range fastReadCount {
				reads.Go(func() {
					_, err := f.client.Call(t.Context(), MethodScan, nil)
					assert.NoError(t, err, "hostCount=%d", hostCount)
				})
			}
			reads.Wait()
		})
	}
}

func TestRepliesThatAreSpilledDuringABlockedWriteArriveWhole(t *testing.T) {
	// The network accepts chunkBytes without a read, so these sizes block in the last step of a reply, or in an earlier one.
	for _, excessBytes := range []int{1, progressStepBytes, progressStepBytes + 1, chunkBytes, chunkBytes + 1} {
		runWithSpilling(t, func(t *testing.T, f *spillFixture) {
			f.payload = f.payload[:chunkBytes+excessBytes-headerBytes]
			reserve, reader := f.server.budget.Work.NewReservation(), &slowReader{conn: dialRaw(t, f.client)}
			require.True(t, reserve.TryMoveToReserve(admission.SlowReplyReserve, int(f.server.budget.CapacityBytes)))
			defer reserve.Release()
			for callID := range uint32(3) {
				_, err := reader.conn.Write(appendFrame(nil, header{callID: callID, kind: uint8(methodCustom)}, nil))
				require.NoError(t, err)
				reader.expected = appendFrame(reader.expected, header{callID: callID}, f.payload)
				time.Sleep(slowBacklogDuration + 5*contendedBacklogDuration/2)
				require.EqualValues(t, reserve.GetSize(), f.server.budget.Work.GetCounters().ReservedBytes, "excessBytes=%d", excessBytes)
			}
			require.NoError(t, reader.receiveBytes(len(reader.expected)))
		})
	}
}
