package lease

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"time"
)

// A datagram is a version, a kind, a heartbeat and a tag (docs/formats/heartbeats.md). A
// grant repeats the heartbeat under another kind, so a reflected heartbeat is no grant.
const (
	datagramVersion = 2
	kindHeartbeat   = 'H'
	kindGrant       = 'G'
	kindSurrender   = 'S'
	tagOffset       = 2 + 5*8
	tagBytes        = 16
	datagramBytes   = tagOffset + tagBytes
)

// heartbeat is a pb.ReplicaHeartbeat that needs no allocation.
type heartbeat struct {
	incarnation, replicaProcessID uint64
	sendTime, lease, timeout      time.Duration
}

// decodeDatagram returns the kind zero for a malformed datagram. It does not check the tag.
func decodeDatagram(datagram []byte) (kind byte, decoded heartbeat) {
	if len(datagram) != datagramBytes || datagram[0] != datagramVersion {
		return 0, heartbeat{}
	}
	getField := func(index int) uint64 { return binary.LittleEndian.Uint64(datagram[2+8*index:]) }
	return datagram[1], heartbeat{getField(0), getField(1), time.Duration(getField(2)), time.Duration(getField(3)), time.Duration(getField(4))}
}

// datagramCodec authenticates the datagrams between one incarnation and one replica.
type datagramCodec struct {
	key    []byte
	mac    hash.Hash
	buffer [tagOffset + sha256.Size]byte
}

func newDatagramCodec(key []byte) *datagramCodec {
	return &datagramCodec{key: key, mac: hmac.New(sha256.New, key)}
}

// encodeDatagram returns bytes that are valid until the codec's next use.
func (c *datagramCodec) encodeDatagram(kind byte, h heartbeat) []byte {
	data := append(c.buffer[:0], datagramVersion, kind)
	for _, field := range [...]uint64{h.incarnation, h.replicaProcessID, uint64(h.sendTime), uint64(h.lease), uint64(h.timeout)} {
		data = binary.LittleEndian.AppendUint64(data, field)
	}
	return c.appendTag(data, data)
}

// isAuthentic takes a datagram that decodeDatagram has accepted.
func (c *datagramCodec) isAuthentic(datagram []byte) bool {
	return hmac.Equal(datagram[tagOffset:], c.appendTag(c.buffer[:0], datagram[:tagOffset]))
}

func (c *datagramCodec) appendTag(destination, data []byte) []byte {
	c.mac.Reset()
	c.mac.Write(data)
	return c.mac.Sum(destination)[:len(destination)+tagBytes]
}
