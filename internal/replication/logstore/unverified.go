package logstore

import (
	"context"
	"maps"
	"slices"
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
func (s *Store) attributeOrphans(orphans []orphanRecord) (remaining []orphanRecord) {
	for _, orphan := range orphans {
		isAttributed := false
		tryPosition := func(incarnation, position uint64) {
			isAttributed = s.tryAttribution(orphan, incarnation, position) || isAttributed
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
		if !isAttributed && orphan.sizeBytes > RecordHeaderBytes { // Padding decodes as a record without a payload.
			remaining = append(remaining, orphan)
		}
	}
	return remaining
}

// attributeFirstEntries tries the start of each log's open segments, which follows no extent on a new replica.
func (s *Store) attributeFirstEntries(orphans []orphanRecord) error {
	if len(orphans) == 0 || s.config.ListClosedPositions == nil {
		return nil
	}
	positions, err := s.config.ListClosedPositions()
	for incarnation, position := range positions {
		for _, orphan := range orphans {
			s.tryAttribution(orphan, incarnation, position)
		}
	}
	return err
}

// tryAttribution reports whether orphan is valid at position, and then raises the log's unverified end.
func (s *Store) tryAttribution(orphan orphanRecord, incarnation, position uint64) bool {
	isValid := computeSalt(incarnation, position) == orphan.salt
	if isValid {
		s.raiseUnverifiedEnd(incarnation, position+orphan.sizeBytes, orphan.file)
	}
	return isValid
}
