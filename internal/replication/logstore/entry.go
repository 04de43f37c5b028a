package logstore

import (
	"bytes"
	"encoding/binary"
	"iter"
)

const (
	markerBytes      = 8
	entryHeaderBytes = 28
	// endMarkTag is the low 16 bits of the marker of a file with an end mark: each write ends with
	// the marker of the next entry, and zeros.
	endMarkTag = 0xe9d5
)

// entry is consecutive records of one log inside a journal file. It starts
// with the file's random marker, which separates it from the stale contents of
// a recycled file and lets a scan resume after damaged bytes.
type entry struct {
	incarnation uint64
	position    uint64
	records     []byte
}

func (e entry) getRange() Range { return Range{e.position, e.position + uint64(len(e.records))} }

// appendEntry leaves the marker zero, because the file is not yet known.
func appendEntry(buffer []byte, e entry) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, 0)
	buffer = binary.LittleEndian.AppendUint64(buffer, e.incarnation)
	buffer = binary.LittleEndian.AppendUint64(buffer, e.position)
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(e.records)))
	return append(buffer, e.records...)
}

// decodeEntry ignores the marker and the length: the records are all of data after the header.
func decodeEntry(data []byte) entry {
	return entry{binary.LittleEndian.Uint64(data[8:]), binary.LittleEndian.Uint64(data[16:]), data[entryHeaderBytes:]}
}

// iterateEntries yields the offset and the unverified contents of each entry
// in data. A truncated entry yields the bytes that are present.
func iterateEntries(data []byte, marker uint64) iter.Seq2[int, entry] {
	return func(yield func(int, entry) bool) {
		markerPattern := binary.LittleEndian.AppendUint64(nil, marker)
		for offset := 0; ; {
			skippedBytes := bytes.Index(data[offset:], markerPattern)
			offset += skippedBytes
			if skippedBytes < 0 || offset+entryHeaderBytes > len(data) {
				return
			}
			header := data[offset:]
			endOffset := min(offset+entryHeaderBytes+int(binary.LittleEndian.Uint32(header[24:])), len(data))
			if !yield(offset, decodeEntry(data[offset:endOffset])) {
				return
			}
			// The length is trusted only if it leads to another entry.
			offset += markerBytes
			if bytes.HasPrefix(data[endOffset:], markerPattern) {
				offset = endOffset
			}
		}
	}
}
