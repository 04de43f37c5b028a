package region

import (
	"encoding/binary"
	"fmt"

	"github.com/kobalt-grid/regiondb/internal/protocol/change"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/changelog"
	"github.com/kobalt-grid/regiondb/internal/storage/dedup"
	"github.com/kobalt-grid/regiondb/internal/storage/regionclock"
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

// These are set in the stored kind of a record that has an expiry limit, or a change time.
const expiryLimitFlag, changeTimeFlag = 0x40, 0x20

// record is the payload of one log record. It holds the effect of a write, so
// replay evaluates no condition and reads no file.
type record struct {
	kind recordKind
	regionclock.RecordTime
	id     row.RequestID
	result dedup.Result
	delta  row.Delta
	keys   row.Range
	change changelog.Stamp
	// hasClientTimestamps is set if the server has dated no new cell of delta.
	hasClientTimestamps bool
	// deletionCheck is an encoded change.DeletionCheck.
	deletionCheck []byte
	// body is the encoding of delta, or of keys and deletionCheck. appendEncoding and decodePayload set it.
	body []byte
}

func (r *record) appendEncoding(buffer []byte) []byte {
	buffer = append(buffer, recordVersion, byte(r.kind))
	kindOffset := len(buffer) - 1
	if r.ExpiryLimit != 0 {
		buffer[kindOffset] |= expiryLimitFlag
		buffer = binary.AppendUvarint(buffer, uint64(r.ExpiryLimit))
	}
	if r.change.Time != 0 {
		buffer[kindOffset] |= changeTimeFlag
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(r.change.Time)), uint64(r.change.Lead))
	}
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(r.Timestamp))
	buffer = row.AppendBytes(append(buffer, r.id[:]...), r.result)
	bodyOffset := len(buffer)
	switch r.kind {
	case recordDelta:
		buffer = r.delta.AppendWithOrigin(buffer, r.hasClientTimestamps)
	case recordDeleteRange:
		buffer = append(r.keys.Append(buffer), r.deletionCheck...)
	}
	r.body = buffer[bodyOffset:]
	return buffer
}

// decodePayload reads a record that aliases payload.
func (r *record) decodePayload(payload []byte) error {
	decoder := row.NewDecoder(payload)
	if version := decoder.ReadUvarint(); version != recordVersion {
		return fmt.Errorf("log record has version=%d, expected %d: %w", version, recordVersion, row.ErrMalformed)
	}
	kind := decoder.ReadUvarint()
	r.ExpiryLimit, r.change = 0, changelog.Stamp{}
	if kind&expiryLimitFlag != 0 {
		kind, r.ExpiryLimit = kind&^expiryLimitFlag, decoder.ReadInt64()
	}
	if kind&changeTimeFlag != 0 {
		kind, r.change = kind&^changeTimeFlag, changelog.Stamp{Time: decoder.ReadInt64(), Lead: decoder.ReadInt64()}
	}
	timestamp, id := decoder.ReadFixed(8), decoder.ReadFixed(row.RequestIDBytes)
	r.result = decoder.ReadBytes()
	rest, err := decoder.GetRest("log record")
	if err != nil {
		return err
	}
	r.kind, r.Timestamp, r.id = recordKind(kind), int64(binary.LittleEndian.Uint64(timestamp)), row.RequestID(id)
	r.body = rest
	switch {
	case kind > uint64(recordDeleteRange):
		return fmt.Errorf("log record has unknown kind=%d: %w", kind, row.ErrMalformed)
	case r.kind == recordDelta:
		rest, r.hasClientTimestamps, err = r.delta.DecodeWithOrigin(rest)
		if err == nil {
			err = row.ValidateKey(r.delta.Key)
		}
	case r.kind == recordDeleteRange:
		if r.deletionCheck, err = r.keys.Decode(rest); err == nil {
			rest, err = new(change.DeletionCheck).Decode(r.deletionCheck)
		}
	}
	if err == nil && len(rest) > 0 {
		return fmt.Errorf("log record has %d trailing bytes: %w", len(rest), row.ErrMalformed)
	}
	return err
}
