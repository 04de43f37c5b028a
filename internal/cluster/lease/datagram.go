package lease

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"net"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// A datagram is a header, a message and a tag (docs/formats/heartbeats.md). The
// headers differ, so that a reflected heartbeat is no grant.
const (
	heartbeatHeader  = "\x01H"
	grantHeader      = "\x01G"
	tagBytes         = 16
	maxDatagramBytes = 256
)

func computeTag(key, data []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(data)
	return mac.Sum(nil)[:tagBytes]
}

func encodeDatagram(header string, message proto.Message, key []byte) []byte {
	data := slices.Concat([]byte(header), encodeMessage(message))
	return append(data, computeTag(key, data)...)
}

// decodeDatagram reports whether datagram has header and a valid message. It does
// not check the tag.
func decodeDatagram(datagram []byte, header string, message proto.Message) bool {
	tagOffset := len(datagram) - tagBytes
	return tagOffset >= len(header) && string(datagram[:len(header)]) == header &&
		proto.Unmarshal(datagram[len(header):tagOffset], message) == nil
}

// isAuthentic takes a datagram that decodeDatagram has accepted.
func isAuthentic(datagram, key []byte) bool {
	tagOffset := len(datagram) - tagBytes
	return hmac.Equal(datagram[tagOffset:], computeTag(key, datagram[:tagOffset]))
}

// serveDatagrams answers heartbeats until ctx ends.
func (g *Grantor) serveDatagrams(ctx context.Context) {
	listener, buffer := g.config.Datagrams, make([]byte, maxDatagramBytes)
	context.AfterFunc(ctx, func() { listener.Close() })
	for {
		byteCount, source, err := listener.ReadFrom(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if reply := g.answerDatagram(buffer[:byteCount]); reply != nil {
			_, _ = listener.WriteTo(reply, source) // Without a reply, the holder uses its connection.
		}
	}
}

// answerDatagram returns nil for a datagram that is forged, replayed or gets no grant.
func (g *Grantor) answerDatagram(datagram []byte) []byte {
	heartbeat := &pb.Heartbeat{}
	if !decodeDatagram(datagram, heartbeatHeader, heartbeat) {
		return nil
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	holder := g.grantees[heartbeat.Incarnation]
	if holder == nil || heartbeat.SendNanoseconds <= holder.lastSendNanoseconds || !isAuthentic(datagram, holder.datagramKey) {
		return nil
	}
	holder.lastSendNanoseconds = heartbeat.SendNanoseconds
	holder.datagramCount++
	grant, err := g.answerHeartbeat(heartbeat)
	if err != nil {
		return nil
	}
	grant.SendNanoseconds, grant.DatagramKey = heartbeat.SendNanoseconds, nil
	return encodeDatagram(grantHeader, grant, holder.datagramKey)
}
