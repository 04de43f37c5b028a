// Package memfs is an in-memory vfs.FS with injectable faults and power loss.
package memfs

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/kobalt-grid/regiondb/internal/base/vfs"
)

// ErrCrashed is the result of every operation on a FS after its Kill or Crash.
var ErrCrashed = errors.New("file system belongs to a crashed process")

// Operation is the kind of a call that a Fault intercepts.
type Operation int

// The kinds of operations.
const (
	OperationOpen   Operation = iota // CreateFile, OpenFile
	OperationRead                    // ReadAt, GetSize, ListDirectory, GetSpace
	OperationWrite                   // Write, WriteAt
	OperationSync                    // Sync, SyncDirectory
	OperationModify                  // RemoveFile, RenameFile, CreateDirectory, LockDirectory
)

// Fault runs before each operation, without any lock. It models a slow or
// stuck disk by blocking, and a failing disk by returning an error.
type Fault func(operation Operation, path string) error

// FS is one process's view of an in-memory disk, for tests. It never
// blocks by itself, so it is safe inside testing/synctest.
type FS struct {
	mutex         sync.Mutex
	files         map[string]*inode
	syncedFiles   map[string]*inode // the directory entries that survive a power loss
	directories   map[string]bool
	locks         map[string]bool
	capacityBytes int64
	foreignBytes  int64
	fault         Fault
	crashed       bool
}

// New returns an empty disk of 1 TiB.
func New() *FS {
	return &FS{
		files:         map[string]*inode{},
		syncedFiles:   map[string]*inode{},
		directories:   map[string]bool{"/": true, ".": true},
		locks:         map[string]bool{},
		capacityBytes: 1 << 40,
	}
}

// SetFault installs fault; nil removes it.
func (m *FS) SetFault(fault Fault) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.fault = fault
}

// SetCapacity makes writes fail with ENOSPC when they would grow the total
// size of all files beyond capacityBytes.
func (m *FS) SetCapacity(capacityBytes int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.capacityBytes = capacityBytes
}

// SetForeignBytes sets the space that other programs use. A Clone has none.
func (m *FS) SetForeignBytes(foreignBytes int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.foreignBytes = foreignBytes
}

// Clone returns an independent copy without locks and fault, such as a backup
// to restore later as an old disk.
func (m *FS) Clone() *FS {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clone := New()
	clone.directories = maps.Clone(m.directories)
	clone.capacityBytes = m.capacityBytes
	inodes := map[*inode]*inode{}
	cloneEntries := func(target, source map[string]*inode) {
		for path, node := range source {
			if inodes[node] == nil {
				inodes[node] = node.cloneContents()
			}
			target[path] = inodes[node]
		}
	}
	cloneEntries(clone.files, m.files)
	cloneEntries(clone.syncedFiles, m.syncedFiles)
	return clone
}

// Kill models the end of the process: m fails from now on, and the result is
// the disk for the next process. Unsynced data is still present and unsynced.
func (m *FS) Kill() *FS {
	m.mutex.Lock()
	m.crashed = true
	m.mutex.Unlock()
	return m.Clone()
}

// Crash is Kill with a power loss. With a nil random, all unsynced sectors and
// directory entries are lost; otherwise each survives with probability 1/2.
func (m *FS) Crash(random *rand.Rand) *FS {
	return m.Kill().discardUnsynced(random)
}

// HasTornWrites reports whether a power loss or a failed sync has left only a part of a write to an
// existing file of directory since the last TakeTornWrites. The growth of a file counts as a part.
func (m *FS) HasTornWrites(directory string) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for path, node := range m.files {
		if node.isTorn && filepath.Dir(path) == directory {
			return true
		}
	}
	return false
}

// TakeTornWrites returns and resets HasTornWrites.
func (m *FS) TakeTornWrites(directory string) (isTorn bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for path, node := range m.files {
		if filepath.Dir(path) == directory {
			isTorn, node.isTorn = isTorn || node.isTorn, false
		}
	}
	return isTorn
}

// MarkTorn makes the corruption of the file at path count as a torn write.
func (m *FS) MarkTorn(path string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if node := m.files[path]; node != nil {
		node.isTorn = true
	}
}

// CloneSynced returns what a power loss would leave at least. m stays usable.
func (m *FS) CloneSynced() *FS { return m.Clone().discardUnsynced(nil) }

// discardUnsynced edits and returns m, which must not be in use yet.
func (m *FS) discardUnsynced(random *rand.Rand) *FS {
	survives := func() bool { return random != nil && random.IntN(2) == 0 }
	paths := slices.AppendSeq(slices.Collect(maps.Keys(m.files)), maps.Keys(m.syncedFiles))
	slices.Sort(paths)
	files, isUsed := map[string]*inode{}, map[*inode]bool{}
	for _, path := range slices.Compact(paths) {
		node := m.syncedFiles[path]
		if node != m.files[path] && survives() {
			node = m.files[path]
		}
		if isUsed[node] { // A half-synced rename leaves one inode at two paths.
			node = node.cloneContents()
		}
		if node != nil {
			files[path], isUsed[node] = node, true
		}
	}
	for _, path := range slices.Sorted(maps.Keys(files)) {
		if files[path].discardUnsynced(survives) {
			files[path].isTorn = true
		}
	}
	m.files, m.syncedFiles = files, maps.Clone(files)
	return m
}

// runOperation applies the fault, then calls action under the mutex.
func (m *FS) runOperation(operation Operation, path string, action func(path string) error) error {
	m.mutex.Lock()
	fault := m.fault
	m.mutex.Unlock()
	var err error
	if fault != nil {
		err = fault(operation, path)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.crashed {
		err = ErrCrashed
	}
	if err == nil {
		err = action(filepath.Clean(path))
	}
	if err != nil {
		return &fs.PathError{Op: "access", Path: path, Err: err}
	}
	return nil
}

// runInDirectory is runOperation on a directory that must exist.
func (m *FS) runInDirectory(operation Operation, path string, action func(path string) error) error {
	return m.runOperation(operation, path, func(path string) error {
		if !m.directories[path] {
			return syscall.ENOENT
		}
		return action(path)
	})
}

// CreateFile implements vfs.FS.
func (m *FS) CreateFile(path string) (file vfs.File, err error) {
	err = m.runOperation(OperationOpen, path, func(path string) error {
		if !m.directories[filepath.Dir(path)] {
			return syscall.ENOENT
		}
		if m.files[path] == nil {
			m.files[path] = &inode{}
		}
		m.files[path].setSize(0)
		file = &memoryFile{disk: m, path: path, node: m.files[path]}
		return nil
	})
	return file, err
}

// OpenFile implements vfs.FS.
func (m *FS) OpenFile(path string) (file vfs.File, err error) {
	err = m.runOperation(OperationOpen, path, func(path string) error {
		if m.files[path] == nil {
			return syscall.ENOENT
		}
		file = &memoryFile{disk: m, path: path, node: m.files[path]}
		return nil
	})
	return file, err
}

// OpenReadOnlyFile implements vfs.FS.
func (m *FS) OpenReadOnlyFile(path string) (vfs.File, error) { return m.OpenFile(path) }

// OpenUncachedFile implements vfs.FS.
func (m *FS) OpenUncachedFile(path string) (vfs.Reader, error) { return m.OpenFile(path) }

// RemoveLargeFile implements vfs.FS.
func (m *FS) RemoveLargeFile(path string) error { return m.RemoveFile(path) }

// RemoveFile implements vfs.FS.
func (m *FS) RemoveFile(path string) error {
	return m.runOperation(OperationModify, path, func(path string) error {
		if m.files[path] == nil {
			return syscall.ENOENT
		}
		delete(m.files, path)
		return nil
	})
}

// RenameFile implements vfs.FS.
func (m *FS) RenameFile(oldPath, newPath string) error {
	return m.runOperation(OperationModify, oldPath, func(oldPath string) error {
		node := m.files[oldPath]
		if node == nil || !m.directories[filepath.Dir(newPath)] {
			return syscall.ENOENT
		}
		delete(m.files, oldPath)
		m.files[filepath.Clean(newPath)] = node
		return nil
	})
}

// CreateDirectory implements vfs.FS.
func (m *FS) CreateDirectory(path string) error {
	return m.runOperation(OperationModify, path, func(path string) error {
		for ; !m.directories[path]; path = filepath.Dir(path) {
			m.directories[path] = true
		}
		return nil
	})
}

// ListDirectory implements vfs.FS.
func (m *FS) ListDirectory(path string) (names []string, err error) {
	err = m.runInDirectory(OperationRead, path, func(path string) error {
		for _, entry := range slices.AppendSeq(slices.Collect(maps.Keys(m.files)), maps.Keys(m.directories)) {
			if entry != path && filepath.Dir(entry) == path {
				names = append(names, filepath.Base(entry))
			}
		}
		return nil
	})
	slices.Sort(names)
	return names, err
}

// SyncDirectory implements vfs.FS.
func (m *FS) SyncDirectory(path string) error {
	return m.runInDirectory(OperationSync, path, func(path string) error {
		maps.DeleteFunc(m.syncedFiles, func(entry string, _ *inode) bool { return filepath.Dir(entry) == path })
		for entry, node := range m.files {
			if filepath.Dir(entry) == path {
				m.syncedFiles[entry] = node
			}
		}
		return nil
	})
}

// LockDirectory implements vfs.FS.
func (m *FS) LockDirectory(path string) (lock io.Closer, err error) {
	err = m.runInDirectory(OperationModify, path, func(path string) error {
		if m.locks[path] {
			return vfs.ErrLocked
		}
		m.locks[path] = true
		lock = memoryLock{m, path}
		return nil
	})
	return lock, err
}

// GetSpace implements vfs.FS. A capacity of zero is reported as one byte, since zero means unknown.
func (m *FS) GetSpace(path string) (space vfs.Space, err error) {
	err = m.runOperation(OperationRead, path, func(string) error {
		space = vfs.Space{CapacityBytes: max(m.capacityBytes, 1), FreeBytes: m.countFreeBytes()}
		return nil
	})
	return space, err
}

func (m *FS) countFreeBytes() int64 {
	freeBytes := m.capacityBytes - m.foreignBytes
	for _, node := range m.files {
		freeBytes -= int64(len(node.data))
	}
	return max(freeBytes, 0)
}

type memoryLock struct {
	disk *FS
	path string
}

func (l memoryLock) Close() error {
	l.disk.mutex.Lock()
	defer l.disk.mutex.Unlock()
	delete(l.disk.locks, l.path)
	return nil
}
