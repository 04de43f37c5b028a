package logstore

import (
	"context"
	"encoding/binary"
	"slices"
)

// damageItem is an unverified end: the records of log incarnation that process id synced may extend
// to position value. With probeIncarnation, it states that the damage of the file with marker id
// and checksum value has been attributed.
type damageItem struct{ incarnation, id, value uint64 }

const damageItemBytes = 24

// damageRecord preserves the attribution of damage by the first start that saw it. Later starts
// thus attribute none of it to later processes, and need no damaged file. It is stored as one record
// of log probeIncarnation, so no file counts as attributed without the resulting unverified ends.
type damageRecord struct {
	items []damageItem
	// sourceFiles are the files from which the next Open derives items.
	sourceFiles []*journalFile
}

// addStoredItems adds the items of the damage records in data, whose scan is entries.
func (r *damageRecord) addStoredItems(file *journalFile, data []byte, entries []scannedEntry) {
	for _, found := range entries {
		if found.incarnation != probeIncarnation || found.span.GetSize() <= RecordHeaderBytes {
			continue
		}
		record, _ := DecodeRecord(data[found.offset+entryHeaderBytes:])
		for encoded := record.Payload; len(encoded) >= damageItemBytes; encoded = encoded[damageItemBytes:] {
			r.items = append(r.items, damageItem{binary.LittleEndian.Uint64(encoded), binary.LittleEndian.Uint64(encoded[8:]), binary.LittleEndian.Uint64(encoded[16:])})
		}
		r.sourceFiles = append(r.sourceFiles, file)
	}
}

func (r *damageRecord) encodeRecord() []byte {
	var payload []byte
	for _, item := range r.items {
		for _, field := range []uint64{item.incarnation, item.id, item.value} {
			payload = binary.LittleEndian.AppendUint64(payload, field)
		}
	}
	return AppendRecord(nil, probeIncarnation, 0, Record{Payload: payload})
}

// findUnverifiedEnd returns the highest unverified end of a log, or zero.
func (r *damageRecord) findUnverifiedEnd(incarnation uint64) (position uint64) {
	for _, item := range r.items {
		if item.incarnation == incarnation && incarnation != probeIncarnation {
			position = max(position, item.value)
		}
	}
	return position
}

// listIncarnations returns the logs that have an unverified end.
func (r *damageRecord) listIncarnations() (incarnations []uint64) {
	for _, item := range r.items {
		if item.incarnation != probeIncarnation {
			incarnations = append(incarnations, item.incarnation)
		}
	}
	return incarnations
}

// listRequiredFiles returns the files whose release would lose an unverified end.
func (r *damageRecord) listRequiredFiles() []*journalFile {
	if len(r.listIncarnations()) == 0 {
		return nil
	}
	return r.sourceFiles
}

// writeDamageRecord returns when the damage record is empty or in the active file.
func (s *Store) writeDamageRecord(ctx context.Context) error {
	s.mutex.Lock()
	files := slices.Concat(s.files, s.spareFiles, s.removingFiles)
	s.damage.items = slices.DeleteFunc(s.damage.items, func(item damageItem) bool {
		return item.incarnation == probeIncarnation && !slices.ContainsFunc(files, func(file *journalFile) bool { return file.marker == item.id })
	})
	isCurrent := len(s.damage.items) == 0 || slices.Equal(s.damage.sourceFiles, []*journalFile{s.activeFile})
	request := AppendRequest{Mode: AppendCopy, ProcessID: s.config.ProcessID, Incarnation: probeIncarnation, Records: s.damage.encodeRecord()}
	s.mutex.Unlock()
	if isCurrent {
		return nil
	}
	result := make(chan error, 1)
	if err := s.Append(request, func(err error) {
		if err == nil {
			s.mutex.Lock()
			s.damage.sourceFiles = []*journalFile{s.activeFile} // Only the journal goroutine changes activeFile.
			s.mutex.Unlock()
		}
		result <- err
	}); err != nil {
		return err
	}
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
