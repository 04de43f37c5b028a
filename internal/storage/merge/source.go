package merge

import (
	"errors"
	"sync"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// ErrWouldBlock is returned instead of performing I/O when MayBlock is false.
var ErrWouldBlock = errors.New("read needs a block that is not cached")

// ErrWideRow is returned by Get instead of reading a row of many blocks when
// RefusesWideRow is set.
var ErrWideRow = errors.New("row is too wide for this lookup")

// Access tells a source how to use its cache.
type Access uint8

// The access patterns.
const (
	// AccessPoint is a get or a short scan: its blocks are worth keeping.
	AccessPoint Access = iota
	// AccessScan is a long scan: its blocks must not evict those of gets.
	AccessScan
	// AccessBulk is a flush or compaction: its data blocks are not cached.
	AccessBulk
)

// Request describes one read to the sources.
type Request struct {
	// Key and KeyHash are set, by SetKey, for Get and MayContain.
	Key        []byte
	KeyHash    uint64
	filterMask filterMask
	// KeySuffix is for the sources' tests of Key against a SuffixRange.
	KeySuffix columnar.KeySuffix
	// RefusesWideRow permits Get to return ErrWideRow.
	RefusesWideRow bool
	// BypassesIndexCache keeps Get from caching the index and the filter that it reads.
	BypassesIndexCache bool
	// Keys and Reverse are set for GetScanProperties and NewIterator.
	Keys    row.Range
	Reverse bool
	// Suffixes is that of a SeekingReducer. A source without such a key may report HasNoRows.
	Suffixes columnar.SuffixRange
	// Limits are set for a scan, which reads about that much of its sources together.
	Limits Limits
	// TotalRowCount is the sum of the RowCount of the scan's sources.
	TotalRowCount uint64
	// HoldsManyBlocks is set if the scan may wait for I/O while it has a block of each of many sources.
	HoldsManyBlocks bool
	// ExpectsNextPage is set, before the iterators are closed, if the scan will continue where they are.
	ExpectsNextPage bool
	// Selection is never nil. A source may omit cells that it does not select.
	Selection *row.Selection
	MayBlock  bool
	Access    Access
	// Memory may be nil. It is charged before each allocation that grows with a
	// row's size, and an error from it ends the read.
	Memory *admission.Reservation
	// A source adds to these for each block of a wide row that it loads, so that a scan can bound its work.
	WideBlockCount, WideBlockBytes int

	// Scratch belongs to the source whose Get is running. It outlives the read, so that the next one need not allocate.
	Scratch any
	// The first lentCount of buffers hold bytes that Get has returned for Key.
	buffers   []*[]byte
	lentCount int
	// rowChargeBytes is the sum of the current row's calls of ChargeForRow.
	rowChargeBytes int
}

// ChargeForRow charges Memory until the current row is resolved.
func (r *Request) ChargeForRow(byteCount int) error {
	r.rowChargeBytes += byteCount
	return r.Memory.Charge(byteCount)
}

// LendBuffer returns memory for the result of a Get. The next SetKey reclaims it.
func (r *Request) LendBuffer() *[]byte {
	if r.lentCount == len(r.buffers) {
		r.buffers = append(r.buffers, lentBufferPool.Get().(*[]byte))
	}
	r.lentCount++
	return r.buffers[r.lentCount-1]
}

var lentBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// returnLargeBuffers gives up the buffers if they exceed maxKeptBytes, and reports whether it has.
func (r *Request) returnLargeBuffers() bool {
	byteCount := 0
	for _, buffer := range r.buffers {
		byteCount += cap(*buffer)
	}
	if byteCount <= maxKeptBytes {
		return false
	}
	for _, buffer := range r.buffers {
		lentBufferPool.Put(buffer)
	}
	clear(r.buffers)
	r.buffers, r.lentCount = r.buffers[:0], 0
	return true
}

// GetIndexAccess returns the Access for the index and the filter of a Get.
func (r *Request) GetIndexAccess() Access {
	if r.BypassesIndexCache {
		return AccessBulk
	}
	return r.Access
}

// BulkMoveCount exceeds the moves of an iterator while a merge uses one of its deltas: one
// past that row, and one more within a group.
const BulkMoveCount = 3

// Source is a sorted set of row deltas and range tombstones. The bytes that Get returns are
// valid until the request's next SetKey. Those of an iterator are valid until its Close, but
// with AccessBulk for at most BulkMoveCount moves.
type Source interface {
	// Get appends the deltas of request.Key, newest first and none Indirect. If
	// one of the source's range tombstones covers the key, the last is Complete.
	Get(request *Request, deltas []row.Delta) ([]row.Delta, error)
	// MayContain returns false only if the source has no delta for request.Key.
	MayContain(request *Request) (bool, error)
	// LocateFilterLine returns nil, or a line that matches request.Key if Get would append a delta. It performs no I/O.
	LocateFilterLine(request *Request) *FilterLine
	PropertiesProvider
	// NewIterator returns an unpositioned iterator in the request's direction.
	// The request stays valid until the iterator is closed.
	NewIterator(request *Request) Iterator
}

// FileSource is a Source whose memory is mostly not in the processor's cache. A read calls the first two methods
// for several sources in a row, so that their cache misses overlap. None performs I/O.
type FileSource interface {
	// PrefetchFields and then PrefetchKeys precede GetScanProperties.
	PrefetchFields()
	PrefetchKeys()
	// AppendIndexedKey appends the key at which a Seek to boundary would arrive, or one that precedes it
	// outside the source's bounds. It appends nothing unless its resident index has that key.
	AppendIndexedKey(buffer, boundary []byte, reverse bool) []byte
}

// PropertiesProvider describes one source, or several together.
type PropertiesProvider interface {
	// GetScanProperties fills properties, which arrives empty, without reading rows.
	GetScanProperties(request *Request, properties *ScanProperties) error
}

// ScanProperties is what a scan knows about a source before it opens an iterator.
type ScanProperties struct {
	// RangeTombstones are sorted, disjoint and not empty ranges.
	RangeTombstones []row.Range
	// Bound is optional: no key of the source in Request.Keys precedes it in the
	// scan's direction. The source appends to it, so that its capacity is reused.
	Bound []byte
	// HasNoRows is set if the source has no delta in Request.Keys.
	HasNoRows bool
	// RowCount is zero if it is unknown.
	RowCount uint64
	// Timestamps arrives unbounded.
	Timestamps TimestampBounds
}

func (p *ScanProperties) resetProperties() {
	p.RangeTombstones, p.Bound, p.HasNoRows, p.RowCount, p.Timestamps = nil, p.Bound[:0], false, 0, allTimestamps
}

// Iterator yields one delta per key in one direction, and nil at the end. It
// may run past Request.Keys. The Delta struct is valid until the next call.
type Iterator interface {
	// Seek moves to the first key at or above key or, in reverse, to the last key
	// below it. An empty key is unbounded. It must not retain key.
	Seek(key []byte) (*row.Delta, error)
	// Next moves one key in the iterator's direction.
	Next() (*row.Delta, error)
	// Expand appends, newest first, the deltas that the current Indirect delta
	// stands for.
	Expand(deltas []row.Delta) ([]row.Delta, error)
	// Close releases the iterator.
	Close()
}

// BatchIterator is an Iterator that lets the merge read its entries in place.
type BatchIterator interface {
	// GetBatch sets batch to one that has the current entry, at index. From that one
	// on, in the iterator's direction, entryCount of its entries belong to the source.
	GetBatch(batch *Batch) (index, entryCount int)
	// SeekIndex moves to the index of one of those entries, or to the index that follows
	// the last of them. It returns as Next does.
	SeekIndex(index int) (*row.Delta, error)
}
