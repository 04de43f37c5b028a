package logstore

import (
	"encoding/binary"
	"hash/crc32"
)

// RecordHeaderBytes is the size of a record without its payload.
const RecordHeaderBytes = 32

// fragmentFlag is set in the length field of a fragment.
const fragmentFlag = 1 << 31

// Record is one write of one region, or a fragment of one.
type Record struct {
	RegionID   uint64
	Epoch      uint64
	Sequence   uint64
	Payload    []byte
	IsFragment bool
}

// GetSize returns the number of log positions that the record occupies.
func (r Record) GetSize() int { return RecordHeaderBytes + len(r.Payload) }

// AppendRecord appends the encoding of the record at position of an
// incarnation's log.
func AppendRecord(buffer []byte, incarnation, position uint64, record Record) []byte {
	offset, lengthField := len(buffer), uint32(len(record.Payload))
	if record.IsFragment {
		lengthField |= fragmentFlag
	}
	buffer = binary.LittleEndian.AppendUint32(buffer, 0)
	buffer = binary.LittleEndian.AppendUint32(buffer, lengthField)
	buffer = binary.LittleEndian.AppendUint64(buffer, record.RegionID)
	buffer = binary.LittleEndian.AppendUint64(buffer, record.Epoch)
	buffer = binary.LittleEndian.AppendUint64(buffer, record.Sequence)
	buffer = append(buffer, record.Payload...)
	binary.LittleEndian.PutUint32(buffer[offset:], computeChecksum(buffer[offset:], incarnation, position))
	return buffer
}

// DecodeRecord returns the first record of data, which it aliases, or false if
// data is too short. It does not verify the checksum.
func DecodeRecord(data []byte) (Record, bool) {
	if len(data) < RecordHeaderBytes {
		return Record{}, false
	}
	lengthField := binary.LittleEndian.Uint32(data[4:])
	payloadBytes := int(lengthField &^ fragmentFlag)
	if payloadBytes > len(data)-RecordHeaderBytes {
		return Record{}, false
	}
	return Record{
		RegionID:   binary.LittleEndian.Uint64(data[8:]),
		Epoch:      binary.LittleEndian.Uint64(data[16:]),
		Sequence:   binary.LittleEndian.Uint64(data[24:]),
		Payload:    data[RecordHeaderBytes:][:payloadBytes],
		IsFragment: lengthField&fragmentFlag != 0,
	}, true
}

// verifyRecords returns the longest prefix of data that consists of the
// records at position of an incarnation's log.
func verifyRecords(data []byte, incarnation, position uint64) []byte {
	offset := 0
	for {
		record, ok := DecodeRecord(data[offset:])
		if !ok {
			return data[:offset]
		}
		encoded := data[offset:][:record.GetSize()]
		if binary.LittleEndian.Uint32(encoded) != computeChecksum(encoded, incarnation, position+uint64(offset)) {
			return data[:offset]
		}
		offset += len(encoded)
	}
}

// computeChecksum is salted, so that a record is valid only at its own
// position of its own log.
func computeChecksum(encoded []byte, incarnation, position uint64) uint32 {
	return crc32.Update(computeSalt(incarnation, position), crc32.MakeTable(crc32.Castagnoli), encoded[4:])
}

func computeSalt(incarnation, position uint64) uint32 {
	const multiplier = 0x9e3779b97f4a7c15
	return uint32((incarnation*multiplier ^ position) * multiplier >> 32)
}
