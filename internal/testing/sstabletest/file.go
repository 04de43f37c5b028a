// Package sstabletest keeps sorted files in memory, for tests.
package sstabletest

import (
	"bytes"
	"math/rand/v2"
	"sync"

	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/storedfile"
	"github.com/kobalt-grid/regiondb/internal/storage/blockcache"
	"github.com/kobalt-grid/regiondb/internal/storage/sstable"
)

// File receives a writer's output and then serves as a storedfile.Reader. Only its reads
// may be concurrent.
type File struct {
	bytes.Buffer
	// ReadCount and ReadBytes count the I/O so far.
	ReadCount, ReadBytes int
	// ReadErr, if set, fails every read.
	ReadErr   error
	readMutex sync.Mutex
}

// Open returns a reader of the file with a new identity, so nothing is cached.
func (f *File) Open(bounds row.Range, blocks *blockcache.Cache) *sstable.Reader {
	stored := &pb.StoredFile{Number: rand.Uint64(), SizeBytes: uint64(f.Len())}
	return sstable.Open(f, &pb.FileReference{File: stored, StartKey: bounds.Start, EndKey: bounds.End}, blocks)
}

// ReadVerified implements storedfile.Reader.
func (f *File) ReadVerified(buffer []byte, offset int64, verify func([]byte) error) error {
	f.readMutex.Lock()
	f.ReadCount++
	f.ReadBytes += len(buffer)
	f.readMutex.Unlock()
	if f.ReadErr != nil {
		return f.ReadErr
	}
	if _, err := bytes.NewReader(f.Bytes()).ReadAt(buffer, offset); err != nil {
		return err
	}
	return verify(buffer)
}

// Close implements storedfile.Reader.
func (f *File) Close() {}

// GetDamage implements storedfile.Reader.
func (*File) GetDamage() storedfile.Damage { return storedfile.DamageNone }

// CopyingOutput lets merge.Compact copy blocks to a writer.
type CopyingOutput struct {
	*sstable.Writer
	CopiedRowCount int
}

// CopyBlock implements merge.BlockOutput.
func (o *CopyingOutput) CopyBlock(block *columnar.Block) (bool, error) {
	isCopied, err := o.AddBlock(block)
	if isCopied {
		o.CopiedRowCount += block.GetCount()
	}
	return isCopied, err
}
