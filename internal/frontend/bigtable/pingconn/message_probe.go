package pingconn

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
)

// messagePrefixBytes precede each gRPC message in the DATA frames.
const messagePrefixBytes = 5

// messageProbe is a ping that is due once remainingBytes more of a stream's DATA have been written.
type messageProbe struct {
	remainingBytes int
	probed         chan struct{}
}

// ConfirmMessage calls send, which must send the first reply message of the call with ctx, of messageBytes.
// It reports whether the peer has read that message before ctx ends.
func (c *Conn) ConfirmMessage(ctx context.Context, messageBytes int, send func() error) (bool, error) {
	if err := grpc.SetSendCompressor(ctx, encoding.Identity); err != nil {
		return false, err
	}
	streamID, probe := GetStreamID(ctx), &messageProbe{messagePrefixBytes + messageBytes, make(chan struct{})}
	c.messageProbes.Store(streamID, probe)
	defer c.messageProbes.Delete(streamID)
	if err := send(); err != nil {
		return false, err
	}
	return c.waitForProbe(ctx, probe.probed), nil
}

// countSentData requires writeMutex.
func (c *Conn) countSentData(head frameHead) {
	if value, isFound := c.messageProbes.Load(head.streamID); isFound {
		probe := value.(*messageProbe)
		if probe.remainingBytes -= head.payloadBytes; probe.remainingBytes == 0 {
			c.messageProbes.Delete(head.streamID)
			c.awaitAck(0, probe.probed)
		}
	}
}
