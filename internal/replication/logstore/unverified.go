package logstore

import (
	"context"
	"maps"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/base/vfs"
)

// placeholderBytes is the length of the records of a placeholder: an entry that never passes
// verification, and so preserves an unverified end without the damaged entry's contents.
const placeholderBytes = 1

// unverifiedEnd is a log's Inventory.UnverifiedEndPosition, and a file from which Open derives it.
type unverifiedEnd struct {
	position uint64
	file     *journalFile
}

func (s *Store) raiseUnverifiedEnd(incarnation, position uint64, file *journalFile) {
	if position >= s.unverifiedEnds[incarnation].position {
		s.unverifiedEnds[incarnation] = unverifiedEnd{position, file}
	}
}

// appendPlaceholders moves to the active file each unverified end whose file has no extents.
func (s *Store) appendPlaceholders(ctx context.Context) error {
	s.mutex.Lock()
	liveBytes, _ := s.countLiveBytes()
	ends := maps.Clone(s.unverifiedEnds)
	maps.DeleteFunc(ends, func(_ uint64, end unverifiedEnd) bool { return liveBytes[end.file] > 0 || end.file == s.activeFile })
	s.mutex.Unlock()
	for _, incarnation := range slices.Sorted(maps.Keys(ends)) {
		if err := s.AppendAndWait(ctx, AppendRequest{
			Mode: AppendCopy, ProcessID: s.config.ProcessID, Incarnation: incarnation,
			Position: ends[incarnation].position - placeholderBytes, Records: make([]byte, placeholderBytes),
		}); err != nil {
			return err
		}
	}
	return nil
}

// orphanRecord is bytes of file that may be an intact record after a damaged entry header.
type orphanRecord struct {
	file *journalFile
	// incarnation and position are the fields of that header.
	incarnation, position uint64
	sizeBytes             uint64
	// salt is the one with which the record's checksum is valid.
	salt uint32
}

// listOrphanRecords examines the offsets of data at which entries, its scan, would continue without damage.
func listOrphanRecords(file *journalFile, data []byte, entries []scannedEntry) (orphans []orphanRecord) {
	addOrphan := func(headerOffset int64) {
		if headerOffset+entryHeaderBytes > int64(len(data)) {
			return
		}
		found := decodeEntry(data[headerOffset:])
		if record, ok := DecodeRecord(found.records); ok {
			encoded := found.records[:record.GetSize()]
			orphans = append(orphans, orphanRecord{file, found.incarnation, found.position, uint64(len(encoded)), recoverSalt(encoded)})
		}
	}
	if len(entries) == 0 || entries[0].offset > 0 {
		addOrphan(0)
	}
	for index, found := range entries {
		verifiedEnd := found.offset + entryHeaderBytes + int64(found.span.GetSize())
		if index+1 == len(entries) || entries[index+1].offset != verifiedEnd {
			addOrphan(verifiedEnd - entryHeaderBytes) // The entry has a wrong incarnation, position or length.
			addOrphan(verifiedEnd)                    // The next entry has a wrong marker.
		}
	}
	return orphans
}

// attributeOrphans raises the unverified end of each log in which one of orphans is valid: after
// an extent, or at an incarnation and position that differ from its header's in at most one byte.
func (s *Store) attributeOrphans(orphans []orphanRecord) {
	for _, orphan := range orphans {
		tryPosition := func(incarnation, position uint64) {
			if computeSalt(incarnation, position) == orphan.salt {
				s.raiseUnverifiedEnd(incarnation, position+orphan.sizeBytes, orphan.file)
			}
		}
		for incarnation, log := range s.logs {
			for _, member := range log {
				tryPosition(incarnation, member.span.End)
			}
		}
		for shift := 0; shift < 64; shift += 8 {
			for mask := range uint64(256) {
				tryPosition(orphan.incarnation^mask<<shift, orphan.position)
				tryPosition(orphan.incarnation, orphan.position^mask<<shift)
			}
		}
	}
}

// journalDamage is the bytes before the files' end marks that are no verified entries. file is one with such bytes.
type journalDamage struct {
	sizeBytes int64
	file      *journalFile
}

// addFile adds the damage in data, whose scan is entries. If the end mark is missing, all of data may have had entries.
func (d *journalDamage) addFile(file *journalFile, data []byte, entries []scannedEntry) {
	if uint16(file.marker) != endMarkTag || len(data) == 0 {
		return
	}
	endOffset := int64(len(data)) + markerBytes // A file that is truncated after an entry lacks at least its end mark.
	damagedBytes := endOffset
	for index, found := range entries {
		padding := data[found.offset+markerBytes : min(roundUp(found.offset+entryHeaderBytes, vfs.BlockBytes), int64(len(data)))]
		switch {
		case found.span.GetSize() > 0:
			damagedBytes -= entryHeaderBytes + int64(found.span.GetSize())
		case found.declaredEnd == found.span.Start+placeholderBytes:
			damagedBytes -= entryHeaderBytes + placeholderBytes
		case index == len(entries)-1 && slices.Max(padding) == 0:
			damagedBytes -= endOffset - found.offset
		}
	}
	if damagedBytes > 0 {
		d.sizeBytes, d.file = d.sizeBytes+damagedBytes, file
	}
}

// attributeDamage raises the unverified end of every log whose last entries damage may hide.
func (s *Store) attributeDamage(damage journalDamage) error {
	if damage.file == nil || s.config.ListClosedPositions == nil {
		return nil
	}
	closedPositions, err := s.config.ListClosedPositions()
	for incarnation, position := range closedPositions {
		for _, member := range s.logs[incarnation] {
			position = max(position, member.span.End)
		}
		s.raiseUnverifiedEnd(incarnation, position+uint64(damage.sizeBytes), damage.file)
	}
	return err
}
