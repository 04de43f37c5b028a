package rpc

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/openbug"
)

func TestReadPassesDozensOfSlowReadersWithinItsTimeout(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	runWithSpilling(t, func(t *testing.T, f *spillFixture) {
		const readerCount, readInterval, timeout = 60, 3 * time.Second, 10 * time.Second
		ctx, cancel := context.WithCancel(t.Context())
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
		for range readerCount {
			reader := &slowReader{conn: dialRaw(t, f.client), expected: appendFrame(nil, header{}, f.payload)}
			_, err := reader.conn.Write(appendFrame(nil, header{kind: uint8(MethodScan)}, nil))
			require.NoError(t, err)
			tasks.Go(func() {
				for ctx.Err() == nil && len(reader.expected) > 0 && reader.receiveBytes(minProgressBytes) == nil {
					time.Sleep(readInterval)
				}
			})
		}
		time.Sleep(time.Second)
		other := f.server.budget.Work.NewReservation()
		err := other.Acquire(ctx, len(f.payload), timeout)
		other.Release()
		cancel()
		f.server.Close()
		tasks.Wait()
		openbug.RequireCorrect(t, err == nil, "a read waits behind slow readers: %v", err)
	})
}
