package rpc

import (
	"errors"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
)

// spilledAdmissionTimeout replaces admissionTimeout for a frame that has arrived whole, whose refusal wastes its upload.
const spilledAdmissionTimeout = 2500 * time.Millisecond

// slowUpload receives the rest of a large frame into a file once other requests wait for its memory.
// It belongs to the connection's reader.
type slowUpload struct {
	conn  *serverConn
	spill spillQueue
	// spillTime is the earliest time at which the current frame moves to the file.
	spillTime time.Time
	header    header
	// missingBytes is zero unless the current frame is in the file.
	missingBytes int
}

// trySpill takes the incomplete frame in b, which lacks missingBytes, and releases its reservation. If other slow
// transfers have the disk space, it refuses the frame instead, whose rest the caller skips as well.
func (u *slowUpload) trySpill(b *buffer, missingBytes int) bool {
	memory := &u.conn.memory
	if memory.GetSize() <= admission.MaxSmallBytes || time.Now().Before(u.spillTime) || !memory.HasWaiters() {
		return false
	}
	frameBytes := len(b.data) + missingBytes
	err := u.spill.reserveBytes(frameBytes)
	if errors.Is(err, errSpillSpaceFull) && int64(frameBytes) <= u.spill.space.limitBytes {
		u.conn.call.id, b.data = decodeHeader(b.data).callID, b.data[:0]
		memory.Release()
		u.conn.call.ReplyError(Errorf(CodeOverloaded, "receive a request of %d bytes: %w", frameBytes-headerBytes, err))
		u.conn.finishBatch()
		return true
	}
	if err != nil || u.spill.pushChunks(b.data) != nil {
		u.spill.releaseFile()
		u.spillTime = time.Now().Add(stallTimeout)
		return false
	}
	u.header, u.missingBytes, b.data = decodeHeader(b.data), missingBytes, b.data[:0]
	memory.Release()
	return true
}

// appendBytes adds data to the frame in the file, and handles that frame if it is complete.
func (u *slowUpload) appendBytes(data []byte) error {
	if err := u.spill.pushChunks(data); err != nil {
		return err
	}
	if u.missingBytes -= len(data); u.missingBytes > 0 {
		return nil
	}
	defer u.spill.releaseFile()
	if !u.conn.admitFrameWithin(u.header, spilledAdmissionTimeout) {
		return nil
	}
	frame := acquireBuffer(headerBytes + int(u.header.payloadBytes))
	defer frame.returnToPool()
	for len(u.spill.chunks) > 0 {
		if err := u.spill.popChunk(frame); err != nil {
			return err
		}
	}
	defer u.conn.finishBatch()
	_, _, err := parseFrames(frame.data, u.conn)
	return err
}
