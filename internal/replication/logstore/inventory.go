package logstore

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/kobalt-grid/regiondb/internal/base/vfs"
)

// IsJournalFileName reports whether name, an entry of a store's directory, is a journal file of any version.
func IsJournalFileName(name string) bool {
	var file journalFile
	_, err := fmt.Sscanf(name, fileNameFormat, &file.version, &file.marker)
	return err == nil
}

// ScanDirectory returns, by incarnation, the ranges of the verified records in a store's
// directory. It writes nothing. Beside a running store, it may miss records that are moving.
func ScanDirectory(disk vfs.FS, directory string) (map[uint64]RangeSet, error) {
	names, err := disk.ListDirectory(directory)
	if err != nil {
		return nil, err
	}
	ranges := map[uint64]RangeSet{}
	var data []byte
	for _, name := range names {
		var file journalFile
		if _, err := fmt.Sscanf(name, fileNameFormat, &file.version, &file.marker); err != nil {
			continue
		}
		handle, err := disk.OpenReadOnlyFile(filepath.Join(directory, name))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		sizeBytes, sizeErr := handle.GetSize()
		data, err = readFileRange(handle, 0, sizeBytes, data)
		if err := errors.Join(sizeErr, err, handle.Close()); err != nil {
			return nil, err
		}
		for _, found := range iterateEntries(data, file.marker) {
			found.records = verifyRecords(found.records, found.incarnation, found.position)
			ranges[found.incarnation] = append(ranges[found.incarnation], found.getRange())
		}
	}
	for incarnation, spans := range ranges {
		ranges[incarnation] = UniteRanges(spans)
	}
	return ranges, nil
}
