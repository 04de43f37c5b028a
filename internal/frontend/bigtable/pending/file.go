package pending

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	// fileSuffix includes the version of the format.
	fileSuffix = ".pending1"
	// A record is a little-endian digest and a request id. It is free if either is zero.
	digestBytes = 8
	recordBytes = digestBytes + len(row.RequestID{})
	// chunkBytes is the unit of growth, a multiple of every page size.
	chunkBytes     = recordBytes << 13
	maxRecordCount = 1 << 21
	// placeholderIssueTime is that of an id that stands for one that may not have been synced.
	placeholderIssueTime = 1
)

type record [recordBytes]byte

func (r *record) getDigest() Digest       { return Digest(binary.LittleEndian.Uint64(r[:])) }
func (r *record) getID() row.RequestID    { return row.RequestID(r[digestBytes:]) }
func (r *record) setDigest(digest Digest) { binary.LittleEndian.PutUint64(r[:], uint64(digest)) }
func (r *record) setID(id row.RequestID)  { copy(r[digestBytes:], id[:]) }

func (r *record) setPlaceholderID() { r.setID(row.NewRequestID(time.UnixMicro(placeholderIssueTime))) }
func (r *record) hasIssuedID() bool { return r.getID().GetIssueTime() > placeholderIssueTime }

// mappedRecord has a copy in a shared mapping, which survives the process without a system call.
type mappedRecord struct {
	record
	mapped *record
	// isSettled is Write.IsSettled, and is not stored.
	isSettled bool
	// exactDigest is that of the write whose finished call has the record, and is not stored.
	exactDigest Digest
}

func (r *mappedRecord) mayStillApply() bool { return r.hasIssuedID() && !r.isSettled }

// storeCopy updates the mapping. That faults if the disk fails, or if a copy-on-write file system is full.
func (r *mappedRecord) storeCopy() (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if recover() != nil {
			err = fmt.Errorf("record a pending write: the disk of the state directory is full or has failed: %w", admission.ErrExhausted)
		}
	}()
	*r.mapped = r.record
	return nil
}

// storeID ignores a fault. The file then keeps the placeholder, for which the next process withholds a resend.
func (r *mappedRecord) storeID(id row.RequestID) {
	r.setID(id)
	_ = r.storeCopy()
}

// recordFile is the file of one process, which holds its lock.
type recordFile struct {
	file        *os.File
	path        string
	chunks      [][]byte
	freeRecords []*mappedRecord

	// syncMutex guards lastSyncNumber, which is that of the last sync that succeeded.
	syncMutex        sync.Mutex
	lastSyncNumber   uint64
	startedSyncCount atomic.Uint64
}

// createRecordFile locks the file before it has the suffix by which other processes find it.
func createRecordFile(directory string) (*recordFile, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	path := filepath.Join(directory, rand.Text())
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), file.Close(), os.Remove(path))
	}
	f := &recordFile{file: file, path: path}
	if err := f.appendChunk(); err != nil {
		return nil, errors.Join(err, f.closeFile())
	}
	if err := os.Rename(path, path+fileSuffix); err != nil {
		return nil, errors.Join(err, f.closeFile())
	}
	f.path += fileSuffix
	if err := syncDirectory(directory); err != nil {
		return nil, errors.Join(err, f.closeFile())
	}
	return f, nil
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// syncRecords makes the earlier stores durable. Concurrent calls share one sync.
func (f *recordFile) syncRecords() error {
	earlierCount := f.startedSyncCount.Load()
	f.syncMutex.Lock()
	defer f.syncMutex.Unlock()
	if f.lastSyncNumber > earlierCount {
		return nil
	}
	number := f.startedSyncCount.Add(1)
	if err := f.file.Sync(); err != nil {
		return fmt.Errorf("record a pending write: %w: %w", err, admission.ErrExhausted)
	}
	f.lastSyncNumber = number
	return nil
}

// appendChunk writes zeros, so that most file systems need no further space for a store.
func (f *recordFile) appendChunk() error {
	offset := int64(len(f.chunks) * chunkBytes)
	if _, err := f.file.WriteAt(make([]byte, chunkBytes), offset); err != nil {
		return err
	}
	chunk, err := unix.Mmap(int(f.file.Fd()), offset, chunkBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return fmt.Errorf("map %s: %w", f.path, err)
	}
	f.chunks = append(f.chunks, chunk)
	for end := chunkBytes; end > 0; end -= recordBytes {
		f.freeRecords = append(f.freeRecords, &mappedRecord{mapped: (*record)(chunk[end-recordBytes:])})
	}
	return nil
}

func (f *recordFile) countRecords() int {
	return len(f.chunks)*chunkBytes/recordBytes - len(f.freeRecords)
}

func (f *recordFile) allocateRecord(content record) (*mappedRecord, error) {
	if len(f.freeRecords) == 0 {
		if err := f.appendChunk(); err != nil {
			return nil, fmt.Errorf("record a pending write: %w: %w", err, admission.ErrExhausted)
		}
	}
	last := len(f.freeRecords) - 1
	allocated := f.freeRecords[last]
	allocated.record, allocated.isSettled = content, false
	if err := allocated.storeCopy(); err != nil {
		return nil, err
	}
	f.freeRecords = f.freeRecords[:last]
	return allocated, nil
}

func (f *recordFile) freeRecord(freed *mappedRecord) {
	freed.record = record{}
	_ = freed.storeCopy() // The next process takes a remaining copy for a lost reply.
	f.freeRecords = append(f.freeRecords, freed)
}

// closeFile deletes the file unless it has records.
func (f *recordFile) closeFile() (err error) {
	if f.countRecords() == 0 {
		err = os.Remove(f.path)
	}
	for _, chunk := range f.chunks {
		err = errors.Join(err, unix.Munmap(chunk))
	}
	return errors.Join(err, f.file.Sync(), f.file.Close())
}
