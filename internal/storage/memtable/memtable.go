package memtable

import (
	"bytes"
	"math"
	"sync/atomic"
	"unsafe"

	"github.com/kobalt-grid/regiondb/internal/base/bytesutil"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

const (
	// MaxBytes is a size at which the arena can still address any further write.
	MaxBytes = 1 << 30
	// foldBytes is the size up to which a version is always folded into the next.
	foldBytes = 512
	// maxFoldedBytes bounds what a fold allocates, which no request has reserved.
	maxFoldedBytes = 2 << 20
	versionBytes   = int(unsafe.Sizeof(version{}))
)

// version is the header of one delta. In the arena it is followed by the
// delta's data and tombstones.
type version struct {
	timestamp    int64
	minTimestamp int64
	// previous is the key's version before this one, for older snapshots.
	previous address
	// base is the newest version that is not folded into this one.
	base             address
	layout           layoutReference
	dataLength       uint32
	tombstonesLength uint32
	flags            row.Flags
}

// getMemory returns the header, the data and the tombstones.
func (v *version) getMemory() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(v)), versionBytes+int(v.dataLength)+int(v.tombstonesLength))
}

type layoutReference struct {
	location address
	length   uint32
}

// Memtable is a sorted set of row deltas and range tombstones. The zero
// Memtable is empty and has allocated nothing.
type Memtable struct {
	arena           arena
	rows            tree
	index           hashIndex
	rangeTombstones atomic.Pointer[rangeTombstones]
	// lastRangeList is the list that a scan has built last, for the next ones.
	lastRangeList atomic.Pointer[rangeList]
	// maxTimestamp and math.MaxInt64-minTimestampComplement bound the timestamps of all cells.
	maxTimestamp, minTimestampComplement atomic.Int64

	// The remaining fields belong to the writer.

	// layouts lets rows with the same columns share one copy of their names.
	layouts             [4]layoutReference
	nextLayoutIndex     int
	rangeTombstoneBytes int64
	foldInputs          []row.Delta
}

// GetSize returns the allocated bytes. Only the writer may call it.
func (m *Memtable) GetSize() int64 {
	return m.arena.sizeBytes + m.rows.sizeBytes + m.index.sizeBytes + m.rangeTombstoneBytes
}

// Put copies delta into the memtable as the write at timestamp. delta must
// not be a result of combiner.
func (m *Memtable) Put(delta *row.Delta, timestamp int64, retention merge.Retention, combiner *merge.Combiner) {
	m.includeTimestamps(delta)
	keyHash := merge.HashKey(delta.Key)
	existing := m.index.findNode(&m.arena, delta.Key, keyHash)
	if existing == nil {
		location := m.arena.addNode(delta.Key)
		m.arena.getNode(location).newestVersion.Store(uint32(m.addVersion(delta, timestamp, 0, 0)))
		m.rows.insertNode(&m.arena, location)
		m.index.addNode(keyHash, location)
		return
	}
	previous := address(existing.newestVersion.Load())
	base := previous
	if delta.Flags&row.Complete != 0 || m.rangeTombstones.Load().isHidden(delta.Key, m.getVersion(previous).timestamp) {
		base = 0
	}
	inputs := append(m.foldInputs[:0], *delta)
	for size := delta.GetSize(); base != 0; {
		var older row.Delta
		baseVersion := m.getVersion(base)
		m.decodeVersion(baseVersion, delta.Key, &older)
		if older.GetSize() > max(foldBytes, 2*size) || size+older.GetSize() > maxFoldedBytes {
			break
		}
		inputs, size, base = append(inputs, older), size+older.GetSize(), baseVersion.base
	}
	if len(inputs) > 1 {
		delta = combiner.Fold(inputs, retention)
	}
	existing.newestVersion.Store(uint32(m.addVersion(delta, timestamp, previous, base)))
	clear(inputs)
	m.foldInputs = inputs
}

func (m *Memtable) includeTimestamps(delta *row.Delta) {
	if !delta.HasCells() {
		return
	}
	if complement := math.MaxInt64 - delta.MinTimestamp; complement > m.minTimestampComplement.Load() {
		m.minTimestampComplement.Store(complement)
	}
	maxTimestamp := delta.MinTimestamp
	if delta.Flags&row.MultiTimestamp != 0 {
		var cells row.CellReader
		for cells.Reset(&delta.Row); cells.Next(); {
			maxTimestamp = max(maxTimestamp, cells.Cell.Timestamp)
		}
	}
	if maxTimestamp > m.maxTimestamp.Load() {
		m.maxTimestamp.Store(maxTimestamp)
	}
}

// DeleteRange records the deletion of keys, which is not empty, at timestamp.
func (m *Memtable) DeleteRange(keys row.Range, timestamp int64) {
	tombstones := m.rangeTombstones.Load().addRange(keys.Clone(), timestamp)
	m.rangeTombstoneBytes += int64(len(keys.Start) + len(keys.End) + tombstones.estimateAddedBytes())
	m.rangeTombstones.Store(tombstones)
}

func (m *Memtable) addVersion(delta *row.Delta, timestamp int64, previous, base address) address {
	layout := m.internLayout(delta.Layout)
	location, memory := m.arena.allocateBytes(versionBytes + len(delta.Data) + len(delta.Tombstones))
	*m.getVersion(location) = version{
		timestamp: timestamp, minTimestamp: delta.MinTimestamp, previous: previous, base: base, layout: layout,
		dataLength: uint32(len(delta.Data)), tombstonesLength: uint32(len(delta.Tombstones)), flags: delta.Flags,
	}
	bytesutil.Append(memory[:versionBytes], delta.Data)
	copy(memory[versionBytes+len(delta.Data):], delta.Tombstones)
	return location
}

func (m *Memtable) getVersion(location address) *version {
	if location == 0 {
		return nil
	}
	return (*version)(m.arena.getPointer(location))
}

func (m *Memtable) decodeVersion(source *version, key []byte, delta *row.Delta) {
	dataEnd, memory := versionBytes+int(source.dataLength), source.getMemory()
	delta.Key, delta.Layout, delta.MinTimestamp = key, m.getLayout(source.layout), source.minTimestamp
	delta.Data, delta.Tombstones, delta.Flags = memory[versionBytes:dataEnd:dataEnd], memory[dataEnd:], source.flags
}

func (m *Memtable) internLayout(layout []byte) layoutReference {
	for _, known := range m.layouts {
		if int(known.length) == len(layout) && bytes.Equal(m.getLayout(known), layout) {
			return known
		}
	}
	if len(layout) == 0 {
		return layoutReference{}
	}
	location, memory := m.arena.allocateBytes(len(layout))
	copy(memory, layout)
	added := layoutReference{location, uint32(len(layout))}
	m.layouts[m.nextLayoutIndex] = added
	m.nextLayoutIndex = (m.nextLayoutIndex + 1) % len(m.layouts)
	return added
}

func (m *Memtable) getLayout(layout layoutReference) []byte {
	if layout.length == 0 {
		return nil
	}
	return m.arena.getBytes(layout.location)[:layout.length:layout.length]
}
