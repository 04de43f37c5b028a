package memfs

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"syscall"
)

// sectorBytes is the unit in which a power loss keeps or discards writes.
const sectorBytes = 512

// inode is the contents of a FS file.
type inode struct {
	data       []byte
	syncedSize int
	// syncedSectors holds, by offset, the durable contents of each sector
	// below syncedSize that changed since the last sync.
	syncedSectors map[int][]byte
	// failedSectors is syncedSectors for the sectors whose sync failed. As on Linux,
	// they stay cached and count as clean, so a later sync does not write them.
	failedSectors map[int][]byte
	// isTorn is the state of FS.HasTornWrites.
	isTorn bool
}

func (n *inode) cloneContents() *inode {
	return &inode{slices.Clone(n.data), n.syncedSize, maps.Clone(n.syncedSectors), maps.Clone(n.failedSectors), n.isTorn}
}

// saveSectors must precede every change to the bytes in [start, end).
func (n *inode) saveSectors(start, end int) {
	for offset := start - start%sectorBytes; offset < min(end, n.syncedSize); offset += sectorBytes {
		if n.syncedSectors == nil {
			n.syncedSectors = map[int][]byte{}
		}
		if durable := n.failedSectors[offset]; durable != nil {
			n.syncedSectors[offset] = durable
			delete(n.failedSectors, offset)
		} else if n.syncedSectors[offset] == nil {
			n.syncedSectors[offset] = slices.Clone(n.data[offset:min(offset+sectorBytes, n.syncedSize)])
		}
	}
}

func (n *inode) setSize(size int) {
	if size > len(n.data) {
		n.data = append(n.data, make([]byte, size-len(n.data))...)
		return
	}
	n.saveSectors(size, len(n.data))
	n.data = n.data[:size]
}

func (n *inode) markSynced() {
	n.syncedSize, n.syncedSectors = len(n.data), nil
}

// failSync marks the changed sectors clean without making them durable, and reports whether the file has grown.
func (n *inode) failSync() (hasGrown bool) {
	hasGrown = len(n.data) > n.syncedSize
	durable := n.cloneContents()
	durable.discardUnsynced(func() bool { return false })
	durable.setSize(len(n.data))
	n.failedSectors = map[int][]byte{}
	for offset := 0; offset < len(n.data); offset += sectorBytes {
		if end := min(offset+sectorBytes, len(n.data)); !bytes.Equal(n.data[offset:end], durable.data[offset:end]) {
			n.failedSectors[offset] = slices.Clone(durable.data[offset:end])
		}
	}
	n.markSynced()
	return hasGrown
}

// evictFailedSectors replaces the cached contents of the failed sectors by the durable ones.
func (n *inode) evictFailedSectors() {
	for offset, durable := range n.failedSectors {
		copy(n.data[offset:], durable)
	}
	n.failedSectors = nil
}

// discardUnsynced reverts the size and each changed sector unless survives
// returns true for it. It reports whether it kept some changes and reverted others.
func (n *inode) discardUnsynced(survives func() bool) (isTorn bool) {
	n.evictFailedSectors()
	var hasKept, hasReverted bool
	if survives() {
		hasKept = len(n.data) != n.syncedSize
	} else {
		hasReverted = len(n.data) != n.syncedSize
		n.setSize(n.syncedSize)
	}
	for offset := 0; offset < len(n.data); offset += sectorBytes {
		sector := n.data[offset:min(offset+sectorBytes, len(n.data))]
		saved := n.syncedSectors[offset]
		if saved == nil && offset < n.syncedSize {
			continue
		}
		var previous [sectorBytes]byte
		copy(previous[:], saved)
		isChanged := !bytes.Equal(sector, previous[:len(sector)])
		if survives() {
			hasKept = hasKept || isChanged
		} else {
			hasReverted = hasReverted || isChanged
			copy(sector, previous[:])
		}
	}
	n.markSynced()
	return hasKept && hasReverted
}

type memoryFile struct {
	disk        *FS
	path        string
	node        *inode
	writeOffset int64
	closed      bool // guarded by disk.mutex
}

func (f *memoryFile) runOperation(operation Operation, action func() error) error {
	return f.disk.runOperation(operation, f.path, func(string) error {
		if f.closed {
			return fs.ErrClosed
		}
		return action()
	})
}

func (f *memoryFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	err = f.runOperation(OperationRead, func() error {
		count = copy(buffer, f.node.data[min(int(offset), len(f.node.data)):])
		return nil
	})
	if err == nil && count < len(buffer) {
		err = io.EOF
	}
	return count, err
}

func (f *memoryFile) WriteAt(data []byte, offset int64) (count int, err error) {
	err = f.runOperation(OperationWrite, func() error {
		end := int(offset) + len(data)
		if growth := end - len(f.node.data); growth > 0 && int64(growth) > f.disk.countFreeBytes() {
			return syscall.ENOSPC
		}
		f.node.saveSectors(int(offset), end)
		f.node.setSize(max(end, len(f.node.data)))
		count = copy(f.node.data[offset:], data)
		return nil
	})
	return count, err
}

func (f *memoryFile) Write(data []byte) (int, error) {
	count, err := f.WriteAt(data, f.writeOffset)
	f.writeOffset += int64(count)
	return count, err
}

func (f *memoryFile) Sync() error {
	err := f.runOperation(OperationSync, func() error {
		f.node.markSynced()
		return nil
	})
	if err != nil && !errors.Is(err, ErrCrashed) && !errors.Is(err, fs.ErrClosed) {
		f.disk.mutex.Lock()
		defer f.disk.mutex.Unlock()
		if f.node.failSync() {
			f.node.isTorn = true
		}
	}
	return err
}

func (f *memoryFile) GetSize() (sizeBytes int64, err error) {
	err = f.runOperation(OperationRead, func() error {
		sizeBytes = int64(len(f.node.data))
		return nil
	})
	return sizeBytes, err
}

// DropCache evicts the whole file, whatever the range.
func (f *memoryFile) DropCache(_, _ int64) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	f.node.evictFailedSectors()
}

func (f *memoryFile) Close() error {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	if f.closed {
		return fs.ErrClosed
	}
	f.closed = true
	return nil
}
