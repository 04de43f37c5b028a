package transport

import (
	"io"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const loopTestTimeout = time.Minute

// watchConnection returns the dialed end of a connection whose accepted end is watched with onReadable.
func watchConnection(t *testing.T, onReadable func(*loopConn, LoopWorker) error) (dialed net.Conn, accepted *loopConn, result <-chan error) {
	dialed, conn := openConnection(t, TCP{UsesEventLoop: true})
	require.NoError(t, dialed.SetDeadline(time.Now().Add(loopTestTimeout)))
	accepted, results := conn.(*loopConn), make(chan error, 1)
	accepted.WatchReadable(func(worker LoopWorker) error { return onReadable(accepted, worker) }, func(err error) { results <- err })
	return dialed, accepted, results
}

// echoOnce reads once, as the reader of package rpc does after a short read.
func echoOnce(conn *loopConn, _ LoopWorker) error {
	var buffer [64]byte
	byteCount, err := conn.TryRead(buffer[:])
	conn.TryWrite(buffer[:byteCount])
	return err
}

func exchangeByte(conn net.Conn) error {
	buffer := []byte{1}
	_, err := conn.Write(buffer)
	if err == nil {
		_, err = io.ReadFull(conn, buffer)
	}
	return err
}

func TestLoopLosesNoEventAndOverlapsNoCallbacks(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for _, processorCount := range []int{1, 2, 8} {
		runtime.GOMAXPROCS(processorCount)
		var clients sync.WaitGroup
		for index := range 100 {
			var isRunning atomic.Bool
			callCount := index
			dialed, _, _ := watchConnection(t, func(conn *loopConn, worker LoopWorker) error {
				assert.False(t, isRunning.Swap(true))
				defer isRunning.Store(false)
				err := echoOnce(conn, worker)
				switch callCount++; {
				case callCount%1009 == 0:
					time.Sleep(2 * stallTimeout)
				case callCount%31 == 0 && worker != nil:
					worker.Detach()
					runtime.Gosched()
				}
				return err
			})
			clients.Go(func() {
				for range 10 * index {
					if !assert.NoError(t, exchangeByte(dialed)) {
						return
					}
				}
			})
		}
		clients.Wait()
	}
	loop, err := getProcessLoop()
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		loop.mutex.Lock()
		defer loop.mutex.Unlock()
		return loop.hasWaiter && loop.workerCount == 0 && loop.stalledCount == 0 && loop.readyCount == 0
	}, loopTestTimeout, time.Millisecond)
}

func TestBlockedCallbacksDelayNoOtherConnection(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	const blockedCount = 20
	hasBlocked, resume := make(chan struct{}, blockedCount), make(chan struct{})
	defer close(resume)
	for range blockedCount {
		watchConnection(t, func(*loopConn, LoopWorker) error {
			hasBlocked <- struct{}{}
			<-resume
			return io.EOF
		})
	}
	dialed, _, _ := watchConnection(t, echoOnce)
	require.NoError(t, exchangeByte(dialed))
	require.Eventually(t, func() bool { return len(hasBlocked) == blockedCount }, loopTestTimeout, time.Millisecond)
}

func TestBacklogBehindStalledWorkersStartsFewGoroutines(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const connectionCount = 120
	var blockedCount, maxGoroutineCount atomic.Int64
	resume := make(chan struct{})
	defer close(resume)
	for range maxStalledCount + 2 {
		watchConnection(t, func(*loopConn, LoopWorker) error {
			blockedCount.Add(1)
			<-resume
			return io.EOF
		})
	}
	require.Eventually(t, func() bool { return blockedCount.Load() == maxStalledCount+2 }, loopTestTimeout, time.Millisecond)
	var dialedConns [connectionCount]net.Conn
	var accepted *loopConn
	for index := range dialedConns {
		dialedConns[index], accepted, _ = watchConnection(t, func(conn *loopConn, worker LoopWorker) error {
			maxGoroutineCount.Store(max(maxGoroutineCount.Load(), int64(runtime.NumGoroutine())))
			return echoOnce(conn, worker)
		})
		require.NoError(t, exchangeByte(dialedConns[index]))
	}
	initialCount := maxGoroutineCount.Load()
	accepted.loop.mutex.Lock()
	for _, dialed := range dialedConns {
		_, _ = dialed.Write([]byte{1}) // The read reports a failure.
	}
	accepted.loop.mutex.Unlock()
	for _, dialed := range dialedConns {
		_, err := dialed.Read(make([]byte, 1))
		require.NoError(t, err)
	}
	require.Less(t, maxGoroutineCount.Load(), initialCount+connectionCount/10)
}

// Without time slices, only the runtime's monitor thread would poll, every 10 ms.
func TestSaturatedLoopLetsTheRuntimePoll(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const callbackDuration, roundTripCount = 100 * time.Microsecond, 100
	var callbackCount atomic.Int64
	var peer atomic.Pointer[net.Conn]
	dialed, _, _ := watchConnection(t, func(conn *loopConn, _ LoopWorker) error {
		for startTime := time.Now(); time.Since(startTime) < callbackDuration; {
			continue
		}
		callbackCount.Add(1)
		_, err := conn.TryRead(make([]byte, 64))
		if peer := peer.Load(); peer != nil {
			(*peer).(NonBlockingWriter).TryWrite([]byte{1})
		}
		return err
	})
	peer.Store(&dialed)
	_, err := dialed.Write([]byte{1})
	require.NoError(t, err)

	caller, replica := openConnection(t, TCP{})
	go func() { _, _ = io.Copy(replica, struct{ io.Reader }{replica}) }()
	for range roundTripCount {
		require.NoError(t, exchangeByte(caller))
	}
	meanDuration := time.Duration(callbackCount.Load()) * callbackDuration / roundTripCount
	require.Positive(t, meanDuration)
	require.Less(t, meanDuration, maxSliceDuration, "time in callbacks during one round trip outside the loop")
}

func TestLoopReportsAnEndOfStreamBehindData(t *testing.T) {
	dialed, conn := openConnection(t, TCP{UsesEventLoop: true})
	_, err := dialed.Write([]byte{1})
	require.NoError(t, err)
	require.NoError(t, dialed.CloseWrite())
	accepted := conn.(*loopConn)
	require.NoError(t, accepted.SetReadDeadline(time.Now().Add(loopTestTimeout)))
	result := make(chan error, 1)
	accepted.WatchReadable(func(worker LoopWorker) error { return echoOnce(accepted, worker) }, func(err error) { result <- err })
	require.ErrorIs(t, <-result, io.EOF)
}

// Otherwise the new connection would be read without end.
func TestEndEventOfAClosedConnectionSkipsTheNextWithItsDescriptor(t *testing.T) {
	loop, closed, next := &eventLoop{}, &loopConn{}, &loopConn{isWatched: true}
	loop.setConnection(3, closed)
	buffer := &eventBuffer{count: 1, events: [maxEventCount]unix.EpollEvent{{Events: unix.EPOLLRDHUP, Fd: 3, Pad: closed.tag}}}
	loop.setConnection(3, nil)
	loop.setConnection(3, next)
	loop.dispatchEvents(buffer, 0)
	require.False(t, next.hasEndEvent)
	buffer.events[0].Pad = next.tag
	loop.dispatchEvents(buffer, 0)
	require.True(t, next.hasEndEvent)
}

func TestDeadlineAndCloseEndTheReadsOfALoop(t *testing.T) {
	for expectedErr, endReads := range map[error]func(net.Conn) error{
		os.ErrDeadlineExceeded: func(conn net.Conn) error { return conn.SetReadDeadline(time.Now().Add(time.Millisecond)) },
		net.ErrClosed:          net.Conn.Close,
	} {
		dialed, watched, result := watchConnection(t, echoOnce)
		require.NoError(t, exchangeByte(dialed))
		require.NoError(t, endReads(watched))
		require.ErrorIs(t, <-result, expectedErr)

		_, accepted := openConnection(t, TCP{UsesEventLoop: true})
		time.AfterFunc(time.Millisecond, func() { _ = endReads(accepted) })
		_, err := accepted.Read(make([]byte, 1))
		require.ErrorIs(t, err, expectedErr)

		lateResult := make(chan error, 1)
		accepted.(*loopConn).WatchReadable(func(LoopWorker) error { return nil }, func(err error) { lateResult <- err })
		require.ErrorIs(t, <-lateResult, expectedErr)
	}
}
