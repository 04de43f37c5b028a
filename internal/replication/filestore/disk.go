package filestore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/vfs"
)

const (
	// stalledWriteDuration is the age at which an unfinished write is an impairment.
	stalledWriteDuration = 10 * time.Second
	probeInterval        = 5 * time.Second
	probeName            = "probe." + uploadExtension
	// maxConcurrentReadCount fills the queue of an SSD. Each read blocks a thread,
	// and the runtime ends a process that has 10,000.
	maxConcurrentReadCount = 128
	// maxConcurrentWriteCount bounds the threads and descriptors of writes and their syncs.
	maxConcurrentWriteCount = 64
	// A read above maxPointReadBytes is of a scan, a compaction, a copy or a large cell. At most
	// maxBulkReadCount parts of bulkReadBytes of those are in the device's queue ahead of a get.
	maxPointReadBytes = 32 << 10
	bulkReadBytes     = 128 << 10
	maxBulkReadCount  = 4
)

// disk performs the store's local I/O and tracks the health of the device.
type disk struct {
	fs                       vfs.FS
	directory                string
	bypassPageCache          bool
	handles                  handleCache
	readSlots, bulkReadSlots chan struct{}
	writeSlots               chan struct{}
	// entrySlot admits one creation or rename. The kernel serializes them too, but its
	// waiters spin on the directory's lock. See journal/snapshots.md.
	entrySlot chan struct{}
	// syncSlot admits one sync of the directory, and guards syncedRequestCount.
	syncSlot           chan struct{}
	syncRequestCount   atomic.Uint64
	syncedRequestCount uint64

	readCount, readBytes, writtenBytes atomic.Uint64
	reads                              readTracker
	// abandonedReadCount counts the reads that have outlasted localReadTimeout, and are still running.
	abandonedReadCount atomic.Int32
	// finishedReadCount counts the reads that have used a slot.
	finishedReadCount atomic.Uint64

	mutex       sync.Mutex
	writeError  error // the last failure; only a successful probe clears it
	writeStarts map[*time.Time]struct{}
}

func newDisk(config Config) *disk {
	d := &disk{fs: config.FS, directory: config.Directory, bypassPageCache: config.BypassPageCache, writeStarts: map[*time.Time]struct{}{}}
	d.readSlots, d.bulkReadSlots = make(chan struct{}, maxConcurrentReadCount), make(chan struct{}, maxBulkReadCount)
	d.writeSlots = make(chan struct{}, maxConcurrentWriteCount)
	d.entrySlot, d.syncSlot = make(chan struct{}, 1), make(chan struct{}, 1)
	d.handles.capacity = cmp.Or(config.MaxOpenFiles, getDefaultHandleCount())
	d.handles.handles = map[fileID]*handle{}
	d.handles.open = d.openCopy
	return d
}

func (d *disk) openCopy(id fileID) (vfs.Reader, error) {
	if d.bypassPageCache {
		return d.fs.OpenUncachedFile(d.getPath(id.formatCopyName()))
	}
	return d.fs.OpenReadOnlyFile(d.getPath(id.formatCopyName()))
}

func (d *disk) getPath(name string) string { return filepath.Join(d.directory, name) }

// listNames returns the directory's entries. It syncs them, since the previous
// process may have died between a rename and its sync.
func (d *disk) listNames() ([]string, error) {
	if err := d.fs.CreateDirectory(d.directory); err != nil {
		return nil, err
	}
	if err := d.fs.SyncDirectory(d.directory); err != nil {
		return nil, err
	}
	return d.fs.ListDirectory(d.directory)
}

// readCopy fills buffer from the copy of id.
func (d *disk) readCopy(id fileID, buffer []byte, offset int64) error {
	return d.readInParts(id, buffer, offset, (*disk).readPart)
}

func (d *disk) readInParts(id fileID, buffer []byte, offset int64, readPart func(*disk, fileID, []byte, int64) error) error {
	for part := range slices.Chunk(buffer, bulkReadBytes) {
		if err := readPart(d, id, part, offset); err != nil {
			return err
		}
		offset += int64(len(part))
	}
	d.readCount.Add(1)
	return nil
}

func (d *disk) readPart(id fileID, buffer []byte, offset int64) error {
	if len(buffer) > maxPointReadBytes {
		d.bulkReadSlots <- struct{}{}
		defer func() { <-d.bulkReadSlots }()
	}
	d.readSlots <- struct{}{}
	defer func() { <-d.readSlots }()
	return d.readHandle(id, buffer, offset)
}

// readHandle needs the slots of the read.
func (d *disk) readHandle(id fileID, buffer []byte, offset int64) error {
	defer d.reads.beginRead().Add(-1)
	defer d.finishedReadCount.Add(1)
	h, err := d.handles.acquireHandle(id)
	if err != nil {
		return err
	}
	defer d.handles.releaseHandle(h)
	byteCount, err := h.ReadAt(buffer, offset)
	d.readBytes.Add(uint64(byteCount))
	if byteCount < len(buffer) {
		return fmt.Errorf("read %d bytes at offset %d of %s: %w", len(buffer), offset, id.formatCopyName(), err)
	}
	return nil
}

// readResident is readCopy for an open copy whose bytes are in the page cache.
func (d *disk) readResident(id fileID, buffer []byte, offset int64) bool {
	isResident := d.readResidentPart(id, buffer, offset)
	if isResident {
		d.readCount.Add(1)
	}
	return isResident
}

func (d *disk) readResidentPart(id fileID, buffer []byte, offset int64) bool {
	h, _ := d.handles.acquireOpenHandle(id)
	if h == nil {
		return false
	}
	defer d.handles.releaseHandle(h)
	file, ok := h.Reader.(vfs.ResidentReader)
	if !ok || !file.ReadResident(buffer, offset) {
		return false
	}
	d.readBytes.Add(uint64(len(buffer)))
	return true
}

// writeFile writes and syncs data. Offset zero creates the file. No descriptor
// stays open, so an abandoned upload holds none.
func (d *disk) writeFile(name string, data []byte, offset int64) error {
	d.writeSlots <- struct{}{}
	defer func() { <-d.writeSlots }()
	return d.trackWrite(func() error {
		open := d.fs.OpenFile
		if offset == 0 {
			open = d.createFile
		}
		file, err := open(d.getPath(name))
		if err != nil {
			return err
		}
		byteCount, err := file.WriteAt(data, offset)
		d.writtenBytes.Add(uint64(byteCount))
		if err == nil {
			err = file.Sync()
		}
		if d.bypassPageCache {
			file.DropCache(0, 0)
		}
		return errors.Join(err, file.Close())
	})
}

func (d *disk) createFile(path string) (vfs.File, error) {
	d.entrySlot <- struct{}{}
	defer func() { <-d.entrySlot }()
	return d.fs.CreateFile(path)
}

// installCopy durably makes a synced upload the copy of id.
func (d *disk) installCopy(uploadName string, id fileID) error {
	err := d.trackWrite(func() error {
		d.entrySlot <- struct{}{}
		defer func() { <-d.entrySlot }()
		return d.fs.RenameFile(d.getPath(uploadName), d.getPath(id.formatCopyName()))
	})
	if err != nil {
		return err
	}
	d.handles.invalidateHandle(id)
	return d.syncDirectory()
}

// syncDirectory returns after a sync that began after the call. Concurrent callers share one.
func (d *disk) syncDirectory() error {
	requestNumber := d.syncRequestCount.Add(1)
	return d.trackWrite(func() error {
		d.syncSlot <- struct{}{}
		defer func() { <-d.syncSlot }()
		if requestNumber <= d.syncedRequestCount {
			return nil
		}
		requestCount := d.syncRequestCount.Load()
		err := d.fs.SyncDirectory(d.directory)
		if err == nil {
			d.syncedRequestCount = requestCount
		}
		return err
	})
}

// removeFile succeeds if the file is absent afterwards.
func (d *disk) removeFile(name string) error {
	if err := d.fs.RemoveLargeFile(d.getPath(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
