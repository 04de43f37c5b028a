package dedup

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	blockVersion        = 1
	maxEntryHeaderBytes = 32
)

// Block is an encoded list of entries: the side block of a file.
type Block struct {
	Data       []byte
	NewestTime int64
	// lastGroup is the group of the last entry, if that has no result.
	lastGroup idGroup
	// hasTakenPart is set by TakePart, and hasTakenResultData if HasResultData was true before it.
	hasTakenPart, hasTakenResultData bool
}

// TakePart removes the entries, and returns them until the next AddEntry. The parts of a block concatenate to its encoding.
func (b *Block) TakePart() []byte {
	if len(b.Data) == 0 {
		return nil
	}
	part := b.Data
	if b.hasTakenPart {
		part = part[1:]
	}
	b.hasTakenResultData = b.HasResultData()
	b.Data, b.lastGroup, b.hasTakenPart = b.Data[:1], idGroup{}, true
	return part
}

// AddEntry appends entry, or adds its ids to the last entry if neither has a result.
func (b *Block) AddEntry(entry Entry) {
	if entry.group == b.lastGroup && len(entry.result) == 0 {
		members := b.Data[len(b.Data)-9:]
		binary.LittleEndian.PutUint64(members, binary.LittleEndian.Uint64(members)|entry.members)
		return
	}
	if entryBytes := maxEntryHeaderBytes + len(entry.result); cap(b.Data)-len(b.Data) < entryBytes {
		b.Data = slices.Grow(b.Data, len(b.Data)+entryBytes) // append would grow by only a quarter, and leave five times the garbage.
	}
	if len(b.Data) == 0 {
		b.Data = append(b.Data, blockVersion)
	}
	for _, field := range [...]uint64{uint64(entry.group.issueTime), entry.group.prefix, entry.members} {
		b.Data = binary.LittleEndian.AppendUint64(b.Data, field)
	}
	b.Data = row.AppendBytes(b.Data, entry.result)
	b.NewestTime, b.lastGroup = max(b.NewestTime, entry.group.issueTime), entry.group
	if len(entry.result) > 0 {
		b.lastGroup = idGroup{}
	}
}

// SkipDuplicateEntries returns a visitor that passes on each entry that has a new
// id. Both halves of a split keep all ids, so without it every split, merge and
// compaction would double a region's request blocks.
func SkipDuplicateEntries(visit func(Entry)) func(Entry) {
	type entryKey struct {
		group     idGroup
		hasResult bool
	}
	visitedMembers := map[entryKey]uint64{}
	return func(entry Entry) {
		key := entryKey{entry.group, len(entry.result) > 0}
		if members := visitedMembers[key]; entry.members&^members != 0 {
			visitedMembers[key] = members | entry.members
			visit(entry)
		}
	}
}

// DecodeBlock calls visit for each entry of data at or above floor.
func DecodeBlock(data []byte, floor int64, visit func(Entry)) error {
	if len(data) == 0 {
		return nil
	}
	if data[0] != blockVersion {
		return fmt.Errorf("request block has version=%d, expected %d: %w", data[0], blockVersion, row.ErrMalformed)
	}
	decoder := row.NewDecoder(data[1:])
	for !decoder.IsEmpty() {
		fields, result := decoder.ReadFixed(24), decoder.ReadBytes()
		if len(fields) < 24 {
			break
		}
		group := idGroup{int64(binary.LittleEndian.Uint64(fields)), binary.LittleEndian.Uint64(fields[8:])}
		if group.issueTime >= max(floor, 1) {
			visit(Entry{group, binary.LittleEndian.Uint64(fields[16:]), result})
		}
	}
	return decoder.Finish("request block")
}
