package rpc

import (
	"bytes"
	"encoding/binary"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

// frameRecorder encodes again the frames that it receives.
type frameRecorder struct {
	encoded       []byte
	admittedBytes int
}

func (r *frameRecorder) handleFrame(h header, payload []byte) error {
	r.encoded = appendFrame(r.encoded, h, payload)
	return nil
}

func (r *frameRecorder) admitFrame(h header) bool {
	r.admittedBytes = max(r.admittedBytes, headerBytes+int(h.payloadBytes))
	return true
}
func (*frameRecorder) handleOversizedFrame(header, error) {}
func (*frameRecorder) finishBatch() bool                  { return false }

// However a stream is divided into reads, the handler gets exactly its complete frames.
func FuzzFrameReader(f *testing.F) {
	frames := appendFrame(appendFrame(nil, header{callID: 1, kind: 2, timeoutMilliseconds: 3}, make([]byte, 5000)), header{}, nil)
	for _, readBytes := range []uint16{0, 6, 11, 4095, 60_000} {
		f.Add(frames, readBytes)
		f.Add(append(frames[:len(frames):len(frames)], bytes.Repeat([]byte{0xff}, 20)...), readBytes)
		f.Add(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(nil, MaxPayloadBytes), 0), readBytes)
	}
	f.Fuzz(func(t *testing.T, stream []byte, readBytes uint16) {
		completeBytes, isOversized := 0, false
		for len(stream)-completeBytes >= headerBytes {
			payloadBytes := int(binary.LittleEndian.Uint32(stream[completeBytes:]))
			isOversized = payloadBytes > MaxPayloadBytes
			if completeBytes+headerBytes+payloadBytes > len(stream) {
				break
			}
			completeBytes += headerBytes + payloadBytes
		}

		recorder, source := &frameRecorder{}, bytes.NewReader(stream)
		reader := frameReader{handler: recorder}
		read := func(buffer []byte) (int, error) { return source.Read(buffer[:min(len(buffer), int(readBytes)+1)]) }
		var err error
		for err == nil {
			_, err = reader.readBatch(read, blockingReadBytes)
			if reader.partial != nil {
				require.LessOrEqual(t, cap(reader.partial.data), max(2*recorder.admittedBytes, blockingReadBytes))
			}
		}
		require.True(t, bytes.Equal(stream[:completeBytes], recorder.encoded))
		require.Equal(t, isOversized, err != io.EOF, "%v", err) //nolint:errorlint // Read returns it unwrapped
	})
}

func FuzzDecodeError(f *testing.F) {
	f.Add([]byte{})
	f.Add([]byte{9, 0, 'a'})
	f.Add([]byte{1, 0, 'a', 7})
	f.Fuzz(func(t *testing.T, payload []byte) {
		decoded := decodeError(CodeConflict, payload)
		code, encoded := encodeError(decoded)
		require.Equal(t, CodeConflict, code)
		if decoded.cause == nil {
			require.Equal(t, payload, encoded)
		}
	})
}
