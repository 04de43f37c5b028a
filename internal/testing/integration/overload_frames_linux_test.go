package integration

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/testing/cookiecall"
)

// The default is the size of the pool of Google's Go client.
var frameConnectionCount = flag.Int("overload-connections", 4, "connections of BenchmarkOverload/gateway_frames, at most -overload-clients")

const resourceName = "projects/project/instances/instance/tables/" + tableName

var frameFeatures = func() string {
	fields, _ := metadata.FromOutgoingContext(new(cookiecall.Cookies).AddHeaders(context.Background()))
	return fields.Get("bigtable-features")[0]
}()

// frameCaller sends calls to a gateway as Google's Go client does, with a queue that has no limit. That client costs
// several times what the gateway does, so a few cores of it cannot overload one.
type frameCaller struct {
	address       string
	mutex         sync.Mutex
	output, block bytes.Buffer
	framer        *http2.Framer
	encoder       *hpack.Encoder
	lastStreamID  uint32
	calls         map[uint32]*frameCall
	hasOutput     chan struct{}
}

type frameCall struct {
	ctx                          context.Context
	cellCount, expectedCellCount int
	onDone                       func(error)
}

func (f *fixture) newFrameCall(start func(*frameCaller, context.Context, func(error))) startCall {
	callers := make([]*frameCaller, *frameConnectionCount)
	for index := range callers {
		socket, err := net.Dial("tcp", f.GetGatewayAddress())
		require.NoError(f.t, err)
		f.t.Cleanup(func() { socket.Close() })
		c := &frameCaller{address: f.GetGatewayAddress(), calls: map[uint32]*frameCall{}, hasOutput: make(chan struct{}, 1), lastStreamID: math.MaxUint32}
		c.framer, c.encoder, callers[index] = http2.NewFramer(&c.output, bufio.NewReaderSize(socket, 64<<10)), hpack.NewEncoder(&c.block), c
		c.framer.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
		c.output.WriteString(http2.ClientPreface)
		require.NoError(f.t, c.framer.WriteSettings())
		require.NoError(f.t, c.framer.WriteWindowUpdate(0, 1<<30))
		go c.writeOutput(f.t.Context(), socket)
		go c.readReplies()
	}
	return func(ctx context.Context, clientIndex int, onDone func(error)) {
		start(callers[clientIndex%len(callers)], ctx, onDone)
	}
}

// writeFrames ignores errors, because its frames go to a buffer.
func (c *frameCaller) writeFrames(addFrames func() error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_ = addFrames()
	syncutil.SendSignal(c.hasOutput)
}

func (c *frameCaller) startGet(ctx context.Context, onDone func(error)) {
	request := &bigtablepb.ReadRowsRequest{TableName: resourceName, Rows: &bigtablepb.RowSet{RowKeys: [][]byte{drawStoredKey()}}, RowsLimit: 1}
	c.startCall(&frameCall{ctx: ctx, expectedCellCount: len(qualifiers) + 1, onDone: onDone}, bigtablepb.Bigtable_ReadRows_FullMethodName, request)
}

// startPut sends a server timestamp, with which the Go client needs no cookie. Each failure counts as an unknown outcome.
func (c *frameCaller) startPut(ctx context.Context, checker *writeChecker, onDone func(error)) {
	key := checker.issueKey()
	cell := &bigtablepb.Mutation_SetCell{FamilyName: family, ColumnQualifier: []byte("v"), TimestampMicros: -1, Value: key}
	request := &bigtablepb.MutateRowRequest{TableName: resourceName, RowKey: key, Mutations: []*bigtablepb.Mutation{{Mutation: &bigtablepb.Mutation_SetCell_{SetCell: cell}}}}
	c.startCall(&frameCall{ctx: ctx, onDone: func(err error) {
		if err == nil {
			checker.recordOutcome(key, nil)
		}
		onDone(err)
	}}, bigtablepb.Bigtable_MutateRow_FullMethodName, request)
}

func (c *frameCaller) startCall(call *frameCall, fullMethodName string, message proto.Message) {
	request, _ := proto.Marshal(message)
	fields := []string{
		":method", "POST", ":scheme", "http", ":path", fullMethodName, ":authority", c.address, "content-type", "application/grpc",
		"user-agent", "grpc-go/1.85.0", "te", "trailers", "google-cloud-resource-prefix", resourceName, "x-goog-request-params", resourceName,
		"bigtable-features", frameFeatures,
	}
	if deadline, hasDeadline := call.ctx.Deadline(); hasDeadline {
		fields = append(fields, "grpc-timeout", fmt.Sprint(max(time.Until(deadline).Microseconds(), 1), "u"))
	}
	c.writeFrames(func() error {
		for field := range slices.Chunk(fields, 2) {
			_ = c.encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
		}
		c.lastStreamID += 2
		c.calls[c.lastStreamID] = call
		_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: c.lastStreamID, BlockFragment: c.block.Next(c.block.Len()), EndHeaders: true})
		return c.framer.WriteData(c.lastStreamID, true, append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(request))), request...))
	})
}

func (c *frameCaller) writeOutput(ctx context.Context, socket io.Writer) {
	for batch := (bytes.Buffer{}); ; {
		select {
		case <-c.hasOutput:
		case <-ctx.Done():
			return
		}
		c.mutex.Lock()
		batch, c.output = c.output, batch
		c.mutex.Unlock()
		if _, err := batch.WriteTo(socket); err != nil {
			return
		}
	}
}

func (c *frameCaller) readReplies() {
	for usedWindowBytes := uint32(0); ; {
		frame, err := c.framer.ReadFrame()
		if err != nil {
			return
		}
		c.mutex.Lock()
		call := c.calls[frame.Header().StreamID]
		c.mutex.Unlock()
		switch frame := frame.(type) {
		case *http2.PingFrame:
			c.writeFrames(func() error { return c.framer.WritePing(true, frame.Data) })
		case *http2.DataFrame: // A row is one frame, with one chunk for each cell.
			for chunks := frame.Data()[5:]; len(chunks) > 0; call.cellCount++ {
				_, _, length := protowire.ConsumeField(chunks)
				chunks = chunks[length:]
			}
			if usedWindowBytes += frame.Length; usedWindowBytes > 1<<20 {
				c.writeFrames(func() error { return c.framer.WriteWindowUpdate(0, usedWindowBytes) })
				usedWindowBytes = 0
			}
		case *http2.MetaHeadersFrame:
			if frame.StreamEnded() {
				c.finishCall(frame.StreamID, call, slices.ContainsFunc(frame.Fields, func(field hpack.HeaderField) bool { return field.Name == "grpc-status" && field.Value == "0" }))
			}
		case *http2.RSTStreamFrame:
			if call != nil {
				c.finishCall(frame.StreamID, call, false)
			}
		}
	}
}

func (c *frameCaller) finishCall(streamID uint32, call *frameCall, isSuccess bool) {
	c.mutex.Lock()
	delete(c.calls, streamID)
	c.mutex.Unlock()
	if isSuccess {
		call.onDone(checkCount(call.cellCount, call.expectedCellCount, call.ctx.Err()))
	} else {
		call.onDone(io.ErrUnexpectedEOF)
	}
}
