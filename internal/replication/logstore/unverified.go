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

// fileDamage identifies the torn, damaged or unverifiable contents of one file.
type fileDamage struct {
	file     *journalFile
	checksum uint32
}

// findDamage reports whether data, whose scan is entries, may hide a record. Without end marks,
// as up to release 0.4.0, a file that has lost its last entries looks intact.
func findDamage(file *journalFile, data []byte, entries []scannedEntry) (_ fileDamage, isDamaged bool) {
	if uint16(file.marker) == endMarkTag && countDamagedBytes(data, entries) == 0 {
		return fileDamage{}, false
	}
	return fileDamage{file, crc32.ChecksumIEEE(data)}, true
}

// maxTruncatedBytes exceeds the size of any file and of any log's tail.
const maxTruncatedBytes = 1 << 40

// countDamagedBytes counts the bytes before the end mark that are no verified entries.
// If the end mark is missing, the file may have had any length.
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
	hasNewDamage := false
	for _, damage := range damages {
		item := damageItem{probeIncarnation, damage.file.marker, uint64(damage.checksum)}
		if s.damage.items = append(s.damage.items, item); !slices.Contains(stored, item) {
			hasNewDamage, s.damage.sourceFiles = true, append(s.damage.sourceFiles, damage.file)
		}
	}
	for _, replica := range replicas {
		end := damageItem{incarnation: replica.Incarnation, id: replica.ProcessID}
		if hasNewDamage { // It may hide any number of records of any log.
			end.value = replica.ClosedPosition + maxTruncatedBytes
		}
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
