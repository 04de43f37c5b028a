// Package sstabletest keeps sorted files in memory, for tests.
package sstabletest

import (
	"bytes"
	"math/rand/v2"

	"github.com/kobalt-grid/regiondb/internal/cache"
	"github.com/kobalt-grid/regiondb/internal/pb"
	"github.com/kobalt-grid/regiondb/internal/row"
	"github.com/kobalt-grid/regiondb/internal/sstable"
)

// File receives a writer's output and then serves as a vfs.FileReader. It is not
// safe for concurrent use.
type File struct {
	bytes.Buffer
	// ReadCount and ReadBytes count the I/O so far.
	ReadCount, ReadBytes int
	// ReadErr, if set, fails every read.
	ReadErr error
}

// Open returns a reader of the file with a new identity, so nothing is cached.
func (f *File) Open(bounds row.Range, blocks *cache.Cache) *sstable.Reader {
	stored := &pb.StoredFile{Number: rand.Uint64(), SizeBytes: uint64(f.Len())}
	return sstable.Open(f, &pb.FileReference{File: stored, StartKey: bounds.Start, EndKey: bounds.End}, blocks)
}

// ReadVerified implements vfs.FileReader.
func (f *File) ReadVerified(buffer []byte, offset int64, verify func([]byte) error) error {
	f.ReadCount++
	f.ReadBytes += len(buffer)
	if f.ReadErr != nil {
		return f.ReadErr
	}
	if _, err := bytes.NewReader(f.Bytes()).ReadAt(buffer, offset); err != nil {
		return err
	}
	return verify(buffer)
}

// Close implements vfs.FileReader.
func (f *File) Close() {}
