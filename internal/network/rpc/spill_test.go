package rpc

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/testing/memnet"
)

const spillLimitBytes, spilledPayloadBytes = 1 << 30, 3 << 20

// spillFixture is a server whose size classes and reserve hold three replies of methodCustom together.
type spillFixture struct {
	server                   *Server
	client                   *Client
	fabric                   *memnet.Fabric
	payload                  []byte
	isDiskFull, corruptsRead atomic.Bool
}

type faultyFile struct {
	*os.File
	fixture *spillFixture
}

func (f faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.fixture.isDiskFull.Load() && offset > 0 {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(data, offset)
}

func (f faultyFile) ReadAt(data []byte, offset int64) (int, error) {
	byteCount, err := f.File.ReadAt(data, offset)
	if f.fixture.corruptsRead.Load() {
		data[len(data)-1] ^= 1
	}
	return byteCount, err
}

func runWithSpilling(t *testing.T, test func(t *testing.T, f *spillFixture)) {
	synctest.Test(t, func(t *testing.T) {
		fabric, directory := memnet.New(1), t.TempDir()
		f := &spillFixture{server: NewFairServer(slog.New(slog.DiscardHandler), admission.NewBudget(24<<20)), payload: make([]byte, spilledPayloadBytes)}
		t.Cleanup(f.server.Close)
		_, _ = rand.NewChaCha8([32]byte{}).Read(f.payload)
		f.server.EnableSpilling(func() (SpillFile, error) {
			file, err := os.CreateTemp(directory, "spill")
			return faultyFile{file, f}, err
		}, spillLimitBytes)
		f.server.Handle(methodEcho, func(call *Call) { call.Reply(call.Payload) })
		f.server.Handle(methodCustom, func(call *Call) {
			memory := f.server.budget.Work.NewReservation()
			memory.Resize(len(f.payload))
			call.Detach().ReplyReserved(f.payload, memory)
		})
		listener := openListener(t, fabric.GetHost("server"), ":1")
		f.server.Serve(listener)
		f.client, f.fabric = newTestClient(t, fabric.GetHost("client"), listener), fabric
		test(t, f)
		f.server.Close()
		synctest.Wait()
		require.EqualValues(t, spillLimitBytes, f.server.spillSpace.freeBytes.Load())
		require.Zero(t, f.server.budget.Work.GetCounters().ReservedBytes+f.server.budget.Requests.GetCounters().ReservedBytes)
	})
}

// slowReader has the bytes that conn has yet to deliver.
type slowReader struct {
	conn     net.Conn
	expected []byte
}

var errWrongBytes = errors.New("the received bytes differ from the expected ones")

func (r *slowReader) receiveBytes(byteCount int) error {
	received := make([]byte, min(byteCount, len(r.expected)))
	byteCount, err := io.ReadFull(r.conn, received)
	if !bytes.HasPrefix(r.expected, received[:byteCount]) {
		return errWrongBytes
	}
	r.expected = r.expected[byteCount:]
	return err
}

// startSlowReaders sends each reader's second request after its first reply has become slow.
func (f *spillFixture) startSlowReaders(t *testing.T) []*slowReader {
	readers := make([]*slowReader, 8)
	for index := range readers {
		readers[index] = &slowReader{conn: dialRaw(t, f.client)}
	}
	for callID := range uint32(2) {
		for _, reader := range readers {
			_, err := reader.conn.Write(appendFrame(nil, header{callID: callID, kind: uint8(methodCustom)}, nil))
			require.NoError(t, err)
			reader.expected = appendFrame(reader.expected, header{callID: callID}, f.payload)
		}
		for range 4 {
			time.Sleep(slowBacklogDuration / 2)
			for _, reader := range readers {
				require.NoError(t, reader.receiveBytes(minProgressBytes))
			}
		}
	}
	synctest.Wait()
	return readers
}

func TestSeveralSlowRepliesDelayNoOtherRead(t *testing.T) {
	for _, isDiskFull := range []bool{false, true} {
		runWithSpilling(t, func(t *testing.T, f *spillFixture) {
			f.isDiskFull.Store(isDiskFull)
			readers, other := f.startSlowReaders(t), f.server.budget.Work.NewReservation()
			require.True(t, isDiskFull || other.TryResize(len(f.payload)))
			other.Release()
			for _, reader := range readers[1:] { // The server closes the first one.
				require.NoError(t, reader.receiveBytes(len(reader.expected)))
			}
		})
	}
}

func TestSlowRepliesDelayNoOtherReadOnAFullDisk(t *testing.T) {
	runWithSpilling(t, func(t *testing.T, f *spillFixture) {
		f.isDiskFull.Store(true)
		readers, other := f.startSlowReaders(t), f.server.budget.Work.NewReservation()
		var reads sync.WaitGroup
		var completeCount, refusalCount atomic.Int64
		for _, reader := range readers {
			reads.Go(func() {
				// Each has received a part of its first reply.
				for len(reader.expected) > headerBytes+len(f.payload) {
					time.Sleep(slowBacklogDuration / 2)
					if err := reader.receiveBytes(min(minProgressBytes, len(reader.expected)-headerBytes-len(f.payload))); err != nil {
						assert.NotErrorIs(t, err, errWrongBytes)
						return
					}
				}
				completeCount.Add(1)
				second := make([]byte, headerBytes)
				if _, err := io.ReadFull(reader.conn, second); assert.NoError(t, err) && Code(decodeHeader(second).kind) == CodeOverloaded {
					assert.EqualValues(t, 1, decodeHeader(second).callID)
					refusalCount.Add(1)
				}
			})
		}
		assert.NoError(t, other.Acquire(t.Context(), len(f.payload), slowBacklogDuration))
		other.Release()
		reads.Wait()
		require.EqualValues(t, 2, completeCount.Load(), "the replies in the reserve")
		require.Positive(t, refusalCount.Load())
	})
}

func TestDamagedSpilledReplyEndsItsConnection(t *testing.T) {
	runWithSpilling(t, func(t *testing.T, f *spillFixture) {
		readers := f.startSlowReaders(t)
		f.corruptsRead.Store(true)
		var err error
		for _, reader := range readers {
			err = errors.Join(err, reader.receiveBytes(len(reader.expected)))
		}
		require.Error(t, err)
		require.NotErrorIs(t, err, errWrongBytes)
	})
}

func TestSlowUploadDelaysNoOtherRequest(t *testing.T) {
	for _, corruptsRead := range []bool{false, true} {
		runWithSpilling(t, func(t *testing.T, f *spillFixture) {
			f.corruptsRead.Store(corruptsRead)
			var requests []byte
			uploader := &slowReader{conn: dialRaw(t, f.client)}
			for callID, payload := range [][]byte{f.payload, []byte("next")} {
				requests = appendFrame(requests, header{callID: uint32(callID), kind: uint8(methodEcho)}, payload)
				uploader.expected = appendFrame(uploader.expected, header{callID: uint32(callID)}, payload)
			}
			go func() {
				for part := range slices.Chunk(requests, minProgressBytes) {
					time.Sleep(time.Second)
					_, _ = uploader.conn.Write(part) // The read below reports a failure.
				}
			}()
			time.Sleep(2500 * time.Millisecond)
			_, err := f.client.Call(t.Context(), methodEcho, f.payload)
			require.NoError(t, err)
			err = uploader.receiveBytes(len(uploader.expected))
			require.NotErrorIs(t, err, errWrongBytes)
			require.Equal(t, corruptsRead, err != nil, "error=%v", err)
		})
	}
}

func TestRepeatedSlowRepliesDelayNoOtherRead(t *testing.T) {
	runWithSpilling(t, func(t *testing.T, f *spillFixture) {
		const readerCount, replyCount, chunkInterval = 24, 3, 400 * time.Millisecond
		acquireMemory := func(timeout time.Duration) (admission.Reservation, error) {
			memory := f.server.budget.Work.NewReservation()
			err := memory.Acquire(t.Context(), len(f.payload), timeout)
			return memory, err
		}
		f.server.Handle(MethodScan, func(call *Call) {
			responder := call.Detach()
			go func() {
				memory, err := acquireMemory(time.Hour)
				assert.NoError(t, err)
				responder.ReplyReserved(f.payload, memory)
			}()
		})
		var readers, firstReplies sync.WaitGroup
		defer readers.Wait()
		reply := appendFrame(nil, header{}, f.payload)
		for range readerCount {
			reader := &slowReader{conn: dialRaw(t, f.client)}
			firstReplies.Add(1)
			readers.Go(func() {
				for replyIndex := range replyCount {
					_, err := reader.conn.Write(appendFrame(nil, header{kind: uint8(MethodScan)}, nil))
					for reader.expected = reply; err == nil && len(reader.expected) > 0; err = reader.receiveBytes(minProgressBytes) {
						time.Sleep(chunkInterval)
					}
					assert.NoError(t, err)
					if replyIndex == 0 {
						firstReplies.Done()
					}
				}
			})
		}
		firstReplies.Wait()
		for range 10 {
			memory, err := acquireMemory(2 * time.Second)
			require.NoError(t, err)
			memory.Release()
			time.Sleep(time.Second)
		}
	})
}

func TestDeliveredRepliesLeaveTheSpillSpace(t *testing.T) {
	runWithSpilling(t, func(t *testing.T, f *spillFixture) {
		const roundCount, unreadReplyCount = 10, 3
		readers := f.startSlowReaders(t)
		for range roundCount {
			for _, reader := range readers {
				_, err := reader.conn.Write(appendFrame(nil, header{kind: uint8(methodCustom)}, nil))
				require.NoError(t, err)
				reader.expected = appendFrame(reader.expected, header{}, f.payload)
			}
			for range spilledPayloadBytes / minProgressBytes {
				time.Sleep(100 * time.Millisecond)
				for _, reader := range readers {
					require.NoError(t, reader.receiveBytes(minProgressBytes))
				}
			}
			usedBytes := int(spillLimitBytes - f.server.spillSpace.freeBytes.Load())
			require.LessOrEqual(t, usedBytes, 2*unreadReplyCount*len(readers)*spilledPayloadBytes)
		}
		for _, reader := range readers {
			require.NoError(t, reader.receiveBytes(len(reader.expected)))
		}
	})
}

func TestSlowUploadIsRefusedWhileOthersHaveTheDiskSpace(t *testing.T) {
	runWithSpilling(t, func(t *testing.T, f *spillFixture) {
		f.server.spillSpace.freeBytes.Add(-spillLimitBytes)
		defer f.server.spillSpace.freeBytes.Add(spillLimitBytes)
		uploader := dialRaw(t, f.client)
		requests := appendFrame(appendFrame(nil, header{callID: 1, kind: uint8(methodEcho)}, f.payload), header{callID: 2, kind: uint8(methodEcho)}, nil)
		var upload sync.WaitGroup
		defer upload.Wait()
		upload.Go(func() {
			for part := range slices.Chunk(requests, minProgressBytes) {
				_, err := uploader.Write(part)
				assert.NoError(t, err)
				time.Sleep(slowBacklogDuration / 4)
			}
		})
		time.Sleep(2 * slowBacklogDuration)
		_, err := f.client.Call(t.Context(), methodEcho, f.payload)
		require.NoError(t, err)
		for callID, expectedCode := range []Code{CodeOverloaded, CodeOK} {
			encoded := make([]byte, headerBytes)
			_, err := io.ReadFull(uploader, encoded)
			require.NoError(t, err)
			reply := decodeHeader(encoded)
			require.EqualValues(t, callID+1, reply.callID)
			require.Equal(t, expectedCode, Code(reply.kind))
			_, err = io.CopyN(io.Discard, uploader, int64(reply.payloadBytes))
			require.NoError(t, err)
		}
	})
}
