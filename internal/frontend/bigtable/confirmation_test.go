package bigtable

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
)

var asPythonClient = grpc.WithUserAgent("grpc-python-asyncio/1.76.0 grpc-c/51.0.0")

// dialFrom returns a connected caller on hostName, and its connection.
func (f *fixture) dialFrom(hostName, address string, options ...grpc.DialOption) (stubs, net.Conn) {
	connections := make(chan net.Conn, 100)
	caller := dialStubs(f.t, address, append(options, grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := f.Fabric.GetHost(hostName).Dial(ctx, address)
		connections <- connection
		return connection, err
	}))...)
	caller.readValues(f.t, "")
	return caller, <-connections
}

func (f *fixture) deleteWrittenRow(key string) {
	require.Equal(f.t, []string{"1"}, f.readValues(f.t, fmt.Sprintf("rows { row_keys: %q }", key)))
	require.NoError(f.t, f.mutateRow(f.t.Context(), key, deleteText))
}

func TestResendOnAnotherConnectionUndoesNoLaterWrite(t *testing.T) {
	for name, endAttempt := range map[string]func(f *fixture, connection net.Conn){
		"the connection closes at once":   func(_ *fixture, connection net.Conn) { connection.Close() },
		"the gateway misses the reset":    func(f *fixture, _ net.Conn) { f.Fabric.Isolate("caller") },
		"the connection closes after 2 s": func(_ *fixture, connection net.Conn) { time.Sleep(2 * time.Second); connection.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				_, address := f.startAdapter("gateway", nil)
				first, connection := f.dialFrom("caller", address)
				second, _ := f.dialFrom("client", address)
				f.Fabric.Block("gateway", "caller")
				go func() { _ = first.mutateRow(t.Context(), "k1", putText) }()
				time.Sleep(50 * time.Millisecond)
				f.deleteWrittenRow("k1")
				endAttempt(f, connection)
				requireStatus(t, codes.Unknown, "first attempt", second.mutateRow(t.Context(), "k1", putText))
				require.Empty(t, f.readValues(t, ""))
				f.Fabric.Heal()
			})
		})
	}
}

func TestResendAfterShortTimeoutUndoesNoLaterWrite(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, address := f.startAdapter("gateway", nil)
		caller, _ := f.dialFrom("caller", address)
		f.Fabric.Block("gateway", "caller")
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer cancel()
		requireStatus(t, codes.DeadlineExceeded, "", caller.mutateRow(ctx, "k1", putText))
		f.deleteWrittenRow("k1")
		f.Fabric.Heal()
		requireStatus(t, codes.Unknown, "first attempt", caller.mutateRow(t.Context(), "k1", putText))
		require.Empty(t, f.readValues(t, ""))
	})
}

func TestEqualWritesOnLiveConnectionsAllApply(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const callerCount, writeCount = 4, 25
		f.createAggregateFamilies()
		_, address := f.startAdapter("gateway", nil)
		errs := make(chan error, callerCount*writeCount)
		for range callerCount {
			caller := f.dialAdapter(address)
			go func() {
				for range writeCount {
					errs <- caller.mutateRow(t.Context(), "k1", formatAddToCell("sum", 0, 1))
				}
			}()
		}
		for range cap(errs) {
			require.NoError(t, <-errs)
		}
		require.Equal(t, []int64{callerCount * writeCount}, f.readIntegers())
	})
}

// largeBatchEntryCount is the number of outcomes in each message of release 0.4.0.
const largeBatchEntryCount = 2000

func TestResendOfUnreadReplyUndoesNoLaterWrite(t *testing.T) {
	const timeout = 3 * time.Second
	var entries []string
	for index := range largeBatchEntryCount {
		entries = append(entries, formatEntry(fmt.Sprint("k4-", index), deleteText))
	}
	entries = append(entries, formatEntry("k1", putText))
	for _, isRestarted := range []bool{false, true} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			directory := t.TempDir()
			gateway, address := f.startAdapterWithState("gateway", directory, nil)
			caller := f.dialAdapter(address, asPythonClient)
			sendEntries := func(entries []string) codes.Code {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				entryCodes, err := caller.mutateRows(ctx, strings.Join(entries, ""))
				require.NoError(t, err)
				f.readValues(t, "") // The acknowledgment of the ping arrives meanwhile.
				return codes.Code(slices.Max(entryCodes))
			}
			for range 3 { // A repetition before the deadline is deliberate.
				time.Sleep(timeout / 2)
				require.Equal(t, codes.OK, sendEntries(entries))
				f.deleteWrittenRow("k1")
			}
			if isRestarted {
				gateway.Close()
				_, address = f.startAdapterWithState("restarted", directory, nil)
				caller = f.dialAdapter(address, asPythonClient)
			}
			time.Sleep(timeout)
			require.Equal(t, codes.Unknown, sendEntries(entries))
			require.Empty(t, f.readValues(t, ""))
			require.Equal(t, codes.OK, sendEntries(entries), "a deliberate write after the unknown outcome")
			f.deleteWrittenRow("k1")
		})
	}
}

func TestCallerThatLeavesReleasesItsUnreadRecords(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		gateway, address := f.startAdapter("gateway", nil)
		caller, connection := f.dialFrom("caller", address, asPythonClient)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.NoError(t, getError(caller.mutateRows(ctx, formatEntry("k1", putText)+formatEntry("k2", putText))))
		time.Sleep(time.Second)
		require.Equal(t, 1, gateway.pendingWrites.CountRecords())
		connection.Close()
		time.Sleep(time.Second)
		require.Zero(t, gateway.pendingWrites.CountRecords())
	})
}

func TestResendIsMatchedWithLaterRecordsOfAnOverlappingProcess(t *testing.T) {
	for _, hasEnded := range []bool{false, true} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			directory := t.TempDir()
			previous, previousAddress := f.startAdapterWithState("previous", directory, nil)
			_, address := f.startAdapterWithState("next", directory, nil)
			caller, connection := f.dialFrom("caller", previousAddress)
			f.Fabric.Block("previous", "caller")
			go func() { _ = caller.mutateRow(t.Context(), "k1", putText) }()
			time.Sleep(50 * time.Millisecond)
			f.deleteWrittenRow("k1")
			connection.Close()
			if hasEnded {
				previous.Close()
			}
			requireStatus(t, codes.Unknown, "first attempt", f.dialAdapter(address).mutateRow(t.Context(), "k1", putText))
			require.Empty(t, f.readValues(t, ""))
			f.Fabric.Heal()
		})
	}
}

func TestCrashAfterDeliveredRepliesRefusesNoRepetition(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.createAggregateFamilies()
		directory, copyDirectory := t.TempDir(), t.TempDir()
		_, address := f.startAdapterWithState("crashed", directory, nil)
		caller := f.dialAdapter(address)
		for range 20 {
			require.NoError(t, caller.mutateRow(t.Context(), "k1", formatAddToCell("sum", 0, 1)))
		}
		time.Sleep(10 * time.Millisecond)
		require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(directory)))
		_, address = f.startAdapterWithState("restarted", copyDirectory, nil)
		require.NoError(t, f.dialAdapter(address).mutateRow(t.Context(), "k1", formatAddToCell("sum", 0, 1)))
	})
}

func TestDeadlineNeverResetsAStreamOfNodeClientWithCancel(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const streamCount = 200
		connection, err := f.Fabric.GetHost("client").Dial(t.Context(), adapterHost+":3")
		require.NoError(t, err)
		defer connection.Close()
		var block bytes.Buffer
		encoder := hpack.NewEncoder(&block)
		for field := range slices.Chunk([]string{
			":method", "POST", ":scheme", "http", ":path", "/google.bigtable.v2.Bigtable/ReadRows", ":authority", adapterHost,
			"content-type", "application/grpc", "user-agent", "grpc-node-js/1.14.0", "grpc-timeout", "1S",
		}, 2) {
			require.NoError(t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true}))
		}
		require.NoError(t, getError(io.WriteString(connection, http2.ClientPreface)))
		framer := http2.NewFramer(connection, connection)
		require.NoError(t, framer.WriteSettings())
		for index := range uint32(streamCount) {
			require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*index + 1, BlockFragment: block.Bytes(), EndHeaders: true}))
		}
		for endedStreams := map[uint32]bool{}; len(endedStreams) < streamCount; {
			frame, err := framer.ReadFrame()
			require.NoError(t, err)
			if reset, isReset := frame.(*http2.RSTStreamFrame); isReset {
				require.NotEqual(t, http2.ErrCodeCancel, reset.ErrCode)
				endedStreams[reset.StreamID] = true
			}
		}
	})
}

func TestResendAfterALongOutageUndoesNoLaterWrite(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, address := f.startAdapter("gateway", nil)
		caller, connection := f.dialFrom("caller", address)
		f.Fabric.Block("gateway", "caller")
		go func() { _ = caller.mutateRow(t.Context(), "k1", putText) }()
		time.Sleep(50 * time.Millisecond)
		f.deleteWrittenRow("k1")
		connection.Close()
		f.Fabric.Heal()
		time.Sleep(11 * time.Minute)
		requireStatus(t, codes.Unknown, "first attempt", f.dialAdapter(address).mutateRow(t.Context(), "k1", putText))
		require.Empty(t, f.readValues(t, ""))
	})
}
