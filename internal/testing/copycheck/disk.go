package copycheck

import (
	"fmt"
	"path/filepath"

	"github.com/kobalt-grid/regiondb/internal/base/vfs"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/logstore"
)

// diskContents is the union of the scans of one disk. Nil is an empty disk.
type diskContents struct {
	isAssumedComplete bool
	// fileNames suffice, because a copy gets its name only when it is complete and synced.
	fileNames map[string]bool
	logRanges map[uint64]logstore.RangeSet
}

func newDiskContents() *diskContents {
	return &diskContents{fileNames: map[string]bool{}, logRanges: map[uint64]logstore.RangeSet{}}
}

func (d *diskContents) addScan(disk vfs.FS, directory string) error {
	if disk == nil {
		d.isAssumedComplete = true
		return nil
	}
	names, err := disk.ListDirectory(filepath.Join(directory, "files"))
	if err != nil {
		return err
	}
	for _, name := range names {
		d.fileNames[name] = true
	}
	ranges, err := logstore.ScanDirectory(disk, filepath.Join(directory, "log"))
	for incarnation, spans := range ranges {
		d.logRanges[incarnation] = logstore.UniteRanges(append(spans, d.logRanges[incarnation]...))
	}
	return err
}

func (d *diskContents) hasFile(file *pb.StoredFile) bool {
	return d != nil && (d.isAssumedComplete || d.fileNames[fmt.Sprintf("%d-%d.v1", file.Incarnation, file.Number)])
}

func (d *diskContents) hasSegment(incarnation uint64, segment *pb.ClosedSegment) bool {
	span := logstore.Range{Start: segment.StartPosition, End: segment.EndPosition}
	return d != nil && (d.isAssumedComplete || d.logRanges[incarnation].ContainsRange(span))
}
