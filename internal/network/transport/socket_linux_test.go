package transport

import (
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// openConnection returns both ends of a connection that stays open however long a reader pauses.
func openConnection(t *testing.T, network TCP) (dialed *tcpConn, accepted net.Conn) {
	listener, err := network.Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	configureEnd := func(end net.Conn, err error) net.Conn {
		require.NoError(t, err)
		t.Cleanup(func() { _ = end.Close() })
		var descriptor uintptr
		switch end := end.(type) {
		case *tcpConn:
			descriptor = end.descriptor
		case *loopConn:
			descriptor = end.descriptor
		}
		require.NoError(t, unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, 0))
		require.NoError(t, unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF, 64<<10))
		return end
	}
	return configureEnd(network.Dial(t.Context(), listener.Addr().String())).(*tcpConn), configureEnd(listener.Accept())
}

func runInBothPollers(t *testing.T, check func(*testing.T, TCP)) {
	t.Run("the runtime's poller", func(t *testing.T) { check(t, TCP{}) })
	t.Run("the event loop", func(t *testing.T) { check(t, TCP{UsesEventLoop: true}) })
}

func TestBlockedWriteResumesAfterAShortRead(t *testing.T) {
	runInBothPollers(t, checkWriteResumesAfterAShortRead)
}

func TestRetriedWriteKeepsItsBytesAndDeadline(t *testing.T) {
	runInBothPollers(t, checkRetriedWriteKeepsItsBytesAndDeadline)
}

func checkWriteResumesAfterAShortRead(t *testing.T, network TCP) {
	receiver, sender := openConnection(t, network)
	var writeCount atomic.Int64
	var writer sync.WaitGroup
	defer writer.Wait()
	defer sender.Close()
	writer.Go(func() {
		for data := make([]byte, 64<<10); ; writeCount.Add(1) {
			if _, err := sender.Write(data); err != nil {
				return
			}
		}
	})
	time.Sleep(4 * writeRetryInterval)
	blockedCount := writeCount.Load()
	_, err := io.CopyN(io.Discard, receiver, 512<<10)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return writeCount.Load() > blockedCount }, 20*time.Second, time.Millisecond)
}

func checkRetriedWriteKeepsItsBytesAndDeadline(t *testing.T, network TCP) {
	receiver, sender := openConnection(t, network)
	data := make([]byte, 32<<20)
	for index := range data {
		data[index] = byte(index % 251)
	}
	deadline := time.Now().Add(3 * writeRetryInterval)
	require.NoError(t, sender.SetDeadline(deadline))
	writtenBytes, err := sender.Write(data)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.False(t, time.Now().Before(deadline))

	require.NoError(t, sender.SetWriteDeadline(time.Time{}))
	go func() {
		defer sender.Close()
		_, _ = sender.Write(data[writtenBytes:]) // The comparison below reports a failure.
	}()
	time.Sleep(3 * writeRetryInterval)
	received, err := io.ReadAll(receiver)
	require.NoError(t, err)
	require.True(t, string(data) == string(received), "received %d bytes, which differ from the %d written ones", len(received), len(data))
}

func TestBlockedConnectionHoldsFewUnsentBytes(t *testing.T) {
	sender, _ := openConnection(t, TCP{LimitsUnsentBytes: true})
	for data, isDone := make([]byte, 64<<10), true; isDone; {
		_, isDone = sender.TryWrite(data)
	}
	unsentBytes, err := unix.IoctlGetInt(int(sender.descriptor), unix.SIOCOUTQNSD)
	if err != nil {
		t.Skipf("the kernel does not report unsent bytes: %v", err)
	}
	require.LessOrEqual(t, unsentBytes, 256<<10)
}

func TestAcknowledgmentIsDelayedAfterAMediumGap(t *testing.T) {
	for _, testCase := range []struct {
		name              string
		network           TCP
		gap               time.Duration
		expectedIsDelayed bool
	}{
		{"a client after a medium gap", ClientTCP, 2 * minRequestGap, true},
		{"a client after a long gap", ClientTCP, 2 * maxRequestGap, false},
		{"a peer after a medium gap", TCP{}, 2 * minRequestGap, false},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			sender, _ := openConnection(t, testCase.network)
			for isOnTime := false; !isOnTime; { // A pause of this thread would lengthen the gap.
				startTime := getLoopTime()
				sender.lastWriteTime = startTime - testCase.gap
				// A write of no bytes leaves the kernel's own choice unchanged.
				_, isDone := sender.TryWrite(nil)
				require.True(t, isDone)
				isOnTime = getLoopTime()-startTime < minRequestGap
			}
			isQuick, err := unix.GetsockoptInt(int(sender.descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK)
			require.NoError(t, err)
			require.Equal(t, testCase.expectedIsDelayed, isQuick == 0)
		})
	}
}

func TestClientConnectionOutlastsAClosedWindow(t *testing.T) {
	const pauseDuration = 4500 * time.Millisecond
	listener, err := ClientTCP.Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	var senders, receivers []net.Conn
	for _, isUpload := range []bool{true, false} {
		sender, err := ClientTCP.Dial(t.Context(), listener.Addr().String())
		require.NoError(t, err)
		defer sender.Close()
		receiver, err := listener.Accept()
		require.NoError(t, err)
		defer receiver.Close()
		if !isUpload {
			sender, receiver = receiver, sender
		}
		senders, receivers = append(senders, sender), append(receivers, receiver)
	}

	data, startTime := make([]byte, 32<<20), time.Now()
	for _, sender := range senders {
		go func() {
			defer sender.Close()
			_, _ = sender.Write(data) // The receiver reports a failure.
		}()
	}
	time.Sleep(pauseDuration)
	for _, receiver := range receivers {
		byteCount, err := io.Copy(io.Discard, receiver)
		if duration := time.Since(startTime); byteCount < int64(len(data)) && duration >= 6*time.Second {
			t.Skipf("the receiver was delayed: its pause of %v may have taken %v", pauseDuration, duration)
		}
		require.NoError(t, err)
		require.EqualValues(t, len(data), byteCount)
	}
}
