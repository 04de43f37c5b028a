package logstore

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/base/vfs"
)

// OpenReplica is a member of an open segment of a log.
type OpenReplica struct {
	Incarnation    uint64
	ProcessID      uint64
	ClosedPosition uint64
}

// fileDamage is the torn or damaged contents of one file.
type fileDamage struct {
	file     *journalFile
	checksum uint32
	// sizeBytes counts the bytes before the end mark that are no verified entries. It is zero for a file of release 0.4.0 or earlier.
	sizeBytes int64
	// entries are those with an invalid record.
	entries []damagedEntry
	orphans []orphanRecord
}

type damagedEntry struct {
	scannedEntry
	// enclosedBytes is the entry's share of fileDamage.sizeBytes if its length leads to the next marker, and otherwise zero.
	enclosedBytes int64
}

// findDamage returns the damage in data, whose scan is entries, and whether there is any.
func findDamage(file *journalFile, data []byte, entries []scannedEntry) (_ fileDamage, isDamaged bool) {
	damage := fileDamage{file: file, orphans: listOrphanRecords(data, entries)}
	markerPattern := binary.LittleEndian.AppendUint64(nil, file.marker)
	for _, found := range entries {
		if found.declaredEnd <= found.span.End {
			continue
		}
		damaged := damagedEntry{scannedEntry: found}
		if bytes.Index(data[found.offset+entryHeaderBytes:], markerPattern) == int(found.declaredEnd-found.span.Start) {
			if damaged.enclosedBytes = int64(found.declaredEnd - found.span.End); found.span.GetSize() == 0 {
				damaged.enclosedBytes += entryHeaderBytes
			}
		}
		damage.entries = append(damage.entries, damaged)
	}
	if isDamaged = len(damage.entries)+len(damage.orphans) > 0; uint16(file.marker) == endMarkTag {
		damage.sizeBytes = countDamagedBytes(data, entries)
		isDamaged = damage.sizeBytes > 0 || len(damage.entries) > 0
	}
	if isDamaged {
		damage.checksum = crc32.ChecksumIEEE(data)
	}
	return damage, isDamaged
}

// maxTruncatedBytes exceeds the size of any file and of any log's tail. A smaller estimate would let a copy of only some
// of the missing records pass the unverified end.
const maxTruncatedBytes = 1 << 40

// countDamagedBytes returns fileDamage.sizeBytes. If the end mark is missing, the file may have had any length.
func countDamagedBytes(data []byte, entries []scannedEntry) int64 {
	if len(entries) == 0 && isUnwritten(data) {
		return 0
	}
	endOffset := int64(len(data)) + maxTruncatedBytes
	damagedBytes := endOffset
	for index, found := range entries {
		padding := data[found.offset+markerBytes : min(roundUp(found.offset+entryHeaderBytes, vfs.BlockBytes), int64(len(data)))]
		switch {
		case found.span.GetSize() > 0:
			damagedBytes -= entryHeaderBytes + int64(found.span.GetSize())
		case index == len(entries)-1 && slices.Max(padding) == 0:
			damagedBytes -= endOffset - found.offset
		}
	}
	return max(damagedBytes, 0)
}

// isUnwritten reports whether data, which lacks its file's marker, is empty or still begins with an
// entry from before the file was recycled: a valid one whose marker follows it again.
func isUnwritten(data []byte) bool {
	if len(data) < markerBytes {
		return len(data) == 0
	}
	for _, first := range iterateEntries(data, binary.LittleEndian.Uint64(data)) {
		verifiedBytes := len(verifyRecords(first.records, first.incarnation, first.position))
		return verifiedBytes > 0 && bytes.HasPrefix(data[entryHeaderBytes+verifiedBytes:], data[:markerBytes])
	}
	return false
}

// orphanRecord is bytes that may be an intact record after a damaged entry header.
type orphanRecord struct {
	// incarnation and position are the fields of that header.
	incarnation, position uint64
	sizeBytes             uint64
	// salt is the one with which the record's checksum is valid.
	salt uint32
}

// listOrphanRecords examines the offsets of data at which entries, its scan, would continue without damage.
func listOrphanRecords(data []byte, entries []scannedEntry) (orphans []orphanRecord) {
	addOrphan := func(headerOffset int64) {
		if headerOffset+entryHeaderBytes > int64(len(data)) {
			return
		}
		found := decodeEntry(data[headerOffset:])
		if record, ok := DecodeRecord(found.records); ok && len(record.Payload) > 0 { // Padding decodes as a record without a payload.
			encoded := found.records[:record.GetSize()]
			orphans = append(orphans, orphanRecord{found.incarnation, found.position, uint64(len(encoded)), recoverSalt(encoded)})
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

// attributeDamage replaces s.damage, which has the stored items, by the items that concern damages
// and the open segments. Only damage that no earlier start has attributed gives new unverified ends.
func (s *Store) attributeDamage(damages []fileDamage) error {
	stored := s.damage.items
	s.damage.items = nil
	if len(stored)+len(damages) == 0 || s.config.ListOpenReplicas == nil {
		return nil
	}
	replicas, err := s.config.ListOpenReplicas()
	if err != nil {
		return err
	}
	var newDamages []fileDamage
	for _, damage := range damages {
		item := damageItem{probeIncarnation, damage.file.marker, uint64(damage.checksum)}
		if s.damage.items = append(s.damage.items, item); !slices.Contains(stored, item) {
			newDamages, s.damage.sourceFiles = append(newDamages, damage), append(s.damage.sourceFiles, damage.file)
		}
	}
	newEnds := s.findUnverifiedEnds(newDamages, replicas)
	for _, replica := range replicas {
		end := damageItem{replica.Incarnation, replica.ProcessID, newEnds[replica.Incarnation]}
		for _, item := range stored {
			if item.incarnation == end.incarnation && item.id == end.id {
				end.value = max(end.value, item.value)
			}
		}
		if end.value > 0 && !slices.Contains(s.damage.items, end) {
			s.damage.items = append(s.damage.items, end)
		}
	}
	return nil
}

// logPosition is a position of an incarnation's log.
type logPosition struct{ incarnation, position uint64 }

// findUnverifiedEnds returns by incarnation the end of the records that damages may hide. Damage
// within an entry whose header is confirmed concerns that log, and any other every log of replicas.
func (s *Store) findUnverifiedEnds(damages []fileDamage, replicas []OpenReplica) map[uint64]uint64 {
	// expectedStarts holds the positions at which a lost entry would continue its log.
	var expectedStarts []logPosition
	for _, replica := range replicas {
		expectedStarts = append(expectedStarts, logPosition{replica.Incarnation, replica.ClosedPosition})
	}
	for incarnation, log := range s.logs {
		for _, member := range log {
			expectedStarts = append(expectedStarts, logPosition{incarnation, member.span.End})
		}
	}
	ends := map[uint64]uint64{}
	raiseEnd := func(incarnation, position uint64) { ends[incarnation] = max(ends[incarnation], position) }
	var unattributedBytes int64
	for _, damage := range damages {
		for _, damaged := range damage.entries {
			raiseEnd(damaged.incarnation, damaged.declaredEnd)
			// A damage record with an intact header never matches, because all entries of its log start at position 0.
			if slices.Contains(expectedStarts, logPosition{damaged.incarnation, damaged.span.End}) {
				damage.sizeBytes -= damaged.enclosedBytes
			}
		}
		unattributedBytes += max(damage.sizeBytes, 0)
		for _, orphan := range damage.orphans {
			if orphan.salt == computeSalt(probeIncarnation, 0) { // A damage record, whichever log its header names.
				unattributedBytes += int64(orphan.sizeBytes)
			}
			for _, start := range slices.Concat(expectedStarts, orphan.listSimilarPositions()) {
				if computeSalt(start.incarnation, start.position) == orphan.salt {
					raiseEnd(start.incarnation, start.position+orphan.sizeBytes)
				}
			}
		}
	}
	if unattributedBytes > 0 {
		// Their count bounds no end: they may have been a damage record, or records above a gap.
		for _, start := range expectedStarts {
			raiseEnd(start.incarnation, start.position+maxTruncatedBytes)
		}
	}
	return ends
}

// listSimilarPositions returns the positions that differ from that in the orphan's header in at most one byte.
func (o orphanRecord) listSimilarPositions() (positions []logPosition) {
	for shift := 0; shift < 64; shift += 8 {
		for mask := range uint64(256) {
			positions = append(positions, logPosition{o.incarnation ^ mask<<shift, o.position}, logPosition{o.incarnation, o.position ^ mask<<shift})
		}
	}
	return positions
}
