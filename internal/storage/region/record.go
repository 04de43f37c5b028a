package region

import (
	"encoding/binary"
	"fmt"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// recordVersion is the format version of log records. The
// byte layouts are in docs/formats/region.md.
const recordVersion = 1

type recordKind uint8

const (
	// recordNoChange only advances the clock and remembers a request.
	recordNoChange recordKind = iota
	recordDelta
	recordDeleteRange
)

// expiryLimitFlag is set in the stored kind of a record that has an expiry limit.
const expiryLimitFlag = 0x40

// record is the payload of one log record. It holds the effect of a write, so
// replay evaluates no condition and reads no file.
type record struct {
	kind      recordKind
	timestamp int64
	// expiryLimit is as in writeTime.
	expiryLimit int64
	id          row.RequestID
	result      encodedResult
	delta       row.Delta
	keys        row.Range
}

func (r *record) getExpiryTime() int64 { return limitExpiry(r.timestamp, r.expiryLimit) }

func (r *record) appendEncoding(buffer []byte) []byte {
	if r.expiryLimit == 0 {
		buffer = append(buffer, recordVersion, byte(r.kind))
	} else {
		buffer = binary.AppendUvarint(append(buffer, recordVersion, byte(r.kind)|expiryLimitFlag), uint64(r.expiryLimit))
	}
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(r.timestamp))
	buffer = row.AppendBytes(append(buffer, r.id[:]...), r.result)
	switch r.kind {
	case recordDelta:
		return r.delta.Append(buffer)
	case recordDeleteRange:
		return r.keys.Append(buffer)
	default:
		return buffer
	}
}

// decodePayload reads a record that aliases payload.
func (r *record) decodePayload(payload []byte) error {
	decoder := row.NewDecoder(payload)
	if version := decoder.ReadUvarint(); version != recordVersion {
		return fmt.Errorf("log record has version=%d, expected %d: %w", version, recordVersion, row.ErrMalformed)
	}
	kind := decoder.ReadUvarint()
	r.expiryLimit = 0
	if kind&expiryLimitFlag != 0 {
		kind, r.expiryLimit = kind&^expiryLimitFlag, decoder.ReadInt64()
	}
	timestamp, id := decoder.ReadFixed(8), decoder.ReadFixed(row.RequestIDBytes)
	r.result = decoder.ReadBytes()
	rest, err := decoder.GetRest("log record")
	if err != nil {
		return err
	}
	r.kind, r.timestamp, r.id = recordKind(kind), int64(binary.LittleEndian.Uint64(timestamp)), row.RequestID(id)
	switch {
	case kind > uint64(recordDeleteRange):
		return fmt.Errorf("log record has unknown kind=%d: %w", kind, row.ErrMalformed)
	case r.kind == recordDelta:
		rest, err = r.delta.Decode(rest)
		if err == nil {
			err = row.ValidateKey(r.delta.Key)
		}
	case r.kind == recordDeleteRange:
		rest, err = r.keys.Decode(rest)
	}
	if err == nil && len(rest) > 0 {
		return fmt.Errorf("log record has %d trailing bytes: %w", len(rest), row.ErrMalformed)
	}
	return err
}
