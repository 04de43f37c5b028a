// Package change encodes the entries of a change log. Memory, change files and replies share
// the encoding, which is in docs/formats/changes.md.
//
// Invariants:
//   - The positions of the entries that concern one row key strictly increase.
//   - Entries with equal positions concern disjoint keys.
//   - Decoders never panic, and what they return aliases their input.
package change

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// Position orders changes. Each write to a region has a later Time than the previous one, so
// Time is also its sequence number. Index counts the entries of one write, such as an ingestion.
type Position struct {
	Time  int64
	Index uint64
}

// Compare orders positions by Time, then Index.
func (p Position) Compare(other Position) int {
	if p.Time != other.Time {
		return cmp.Compare(p.Time, other.Time)
	}
	return cmp.Compare(p.Index, other.Index)
}

// Kind selects the encoding of Entry.Body. The values are stored.
type Kind uint8

// The kinds.
const (
	// KindRow has a row.Delta and an EncodeRegionClock.
	KindRow Kind = iota + 1
	// KindDeleteRange has a row.Range and a DeletionCheck.
	KindDeleteRange
	// KindFamilies has a row.Range, the names of the dropped families, and a pb.Schema.
	KindFamilies
)

// Entry is one change.
type Entry struct {
	Position
	Kind Kind
	Body []byte
}

// MaxHeaderBytes bounds what the encoding of an entry adds to its body.
const MaxHeaderBytes = 8 + 1 + 2*binary.MaxVarintLen64

// Append appends the entry's encoding.
func (e *Entry) Append(buffer []byte) []byte {
	buffer = binary.AppendUvarint(binary.LittleEndian.AppendUint64(buffer, uint64(e.Time)), e.Index)
	return row.AppendBytes(append(buffer, byte(e.Kind)), e.Body)
}

// Decode reads an entry from the start of input and returns the rest.
func (e *Entry) Decode(input []byte) ([]byte, error) {
	decoder := row.NewDecoder(input)
	time := decoder.ReadFixed(8)
	e.Index, e.Kind, e.Body = decoder.ReadUvarint(), Kind(decoder.ReadUvarint()), decoder.ReadBytes()
	rest, err := decoder.GetRest("change")
	if err != nil {
		return nil, err
	}
	if e.Kind < KindRow || e.Kind > KindFamilies {
		return nil, fmt.Errorf("change has unknown kind=%d: %w", e.Kind, row.ErrMalformed)
	}
	e.Time = int64(binary.LittleEndian.Uint64(time))
	return rest, nil
}

// GetKey returns nil unless the kind is KindRow.
func (e *Entry) GetKey() []byte {
	if e.Kind != KindRow {
		return nil
	}
	decoder := row.NewDecoder(e.Body)
	return decoder.ReadBytes()
}

// Clip restricts the entry to keys, and reports whether anything remains.
func (e *Entry) Clip(keys row.Range) (bool, error) {
	if e.Kind == KindRow {
		return keys.Contains(e.GetKey()), nil
	}
	var affected row.Range
	rest, err := affected.Decode(e.Body)
	affected = affected.Intersect(keys)
	e.Body = append(affected.Append(nil), rest...)
	return err == nil && !affected.IsEmpty(), err
}

// EncodeRegionClock returns the end of the body of a KindRow. It is empty unless regionClock is so far
// ahead of changeTime that a consumer would take its timestamps for a caller's.
func EncodeRegionClock(regionClock, changeTime int64) []byte {
	if regionClock-changeTime <= pb.MaxClockLead.Microseconds()/2 {
		return nil
	}
	return binary.AppendUvarint(nil, uint64(regionClock))
}

// DecodeRegionClock returns the higher of up to two clocks: a copy adds that of its source.
func DecodeRegionClock(input []byte) int64 {
	regionClock, size := binary.Uvarint(input)
	sourceClock, _ := binary.Uvarint(input[max(size, 0):])
	return int64(max(regionClock, sourceClock))
}

// EncodeFamilies returns the body of a KindFamilies that replaces previous with next when the TTL clock is expiryTime.
func EncodeFamilies(keys row.Range, previous, next *pb.Schema, expiryTime int64) ([]byte, error) {
	next = proto.CloneOf(next)
	next.PreviousExpiryTime = expiryTime
	var droppedNames []byte
	for _, family := range previous.GetFamilies() {
		if name := []byte(family.Name); next.FindFamily(name) == nil {
			droppedNames = row.AppendBytes(droppedNames, name)
		}
	}
	return proto.MarshalOptions{}.MarshalAppend(row.AppendBytes(keys.Append(nil), droppedNames), next)
}

// DecodeFamilies reads a body written by EncodeFamilies.
func DecodeFamilies(body []byte) (keys row.Range, droppedNames [][]byte, schema *pb.Schema, err error) {
	decoder := row.NewDecoder(body)
	keys = decoder.ReadRange()
	names := row.NewDecoder(decoder.ReadBytes())
	for !names.IsEmpty() {
		droppedNames = append(droppedNames, names.ReadBytes())
	}
	rest, err := decoder.GetRest("change of families")
	schema = &pb.Schema{}
	return keys, droppedNames, schema, cmp.Or(err, names.Finish("dropped families"), proto.Unmarshal(rest, schema))
}
