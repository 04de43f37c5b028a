package sstable

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/kobalt-grid/regiondb/internal/base/prefetch"
	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/storedfile"
	"github.com/kobalt-grid/regiondb/internal/storage/blockcache"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

// Reader is the part of a file within key bounds, as a merge.Source. It is safe
// for concurrent use.
type Reader struct {
	// metadata is valid once isLoaded is set. Behind a pointer, it would cost each read a cache miss for each file.
	isLoaded atomic.Bool
	metadata metadata
	cache    *blockcache.Cache
	// incarnation and number identify the file, so readers of one file share blocks.
	incarnation, number uint64
	bounds              row.Range
	file                storedfile.Reader
	size                uint64
	pinnedBytes         atomic.Int64
	isForeign           bool
	// holdsMetadata is set while the cache holds the metadata block for this reader.
	holdsMetadata atomic.Bool
	loadMutex     sync.Mutex
}

// Open returns a reader that owns file. It performs no I/O.
func Open(file storedfile.Reader, reference *pb.FileReference, blocks *blockcache.Cache) *Reader {
	stored := reference.GetFile()
	return &Reader{
		file: file, cache: blocks, bounds: row.Range{Start: reference.GetStartKey(), End: reference.GetEndKey()},
		incarnation: stored.GetIncarnation(), number: stored.GetNumber(), size: stored.GetSizeBytes(),
	}
}

// MarkForeign precedes the first read of a file that this cluster has not written. Reads then
// check every row of each columnar block, where they otherwise rely on the checksum.
func (r *Reader) MarkForeign() { r.isForeign = true }

// Close releases the file and its resident memory. No read may be in progress.
func (r *Reader) Close() {
	if r.holdsMetadata.Swap(false) {
		r.cache.ReleaseBlock(r.getMetadataKey())
	}
	r.cache.Unpin(r.pinnedBytes.Swap(0))
	r.file.Close()
}

// emptyFilterLine is never written.
var emptyFilterLine merge.FilterLine

// LocateFilterLine implements merge.Source.
func (r *Reader) LocateFilterLine(request *merge.Request) *merge.FilterLine {
	switch file := &r.metadata; {
	case !r.isLoaded.Load() || file.hasRangeTombstones:
	case file.suffixRange.ExcludesSuffix(request.KeySuffix.ParseKey(request.Key, file.suffixRange.Format)):
		return &emptyFilterLine
	case len(file.filter) > 0:
		return file.filter.GetLine(request.KeyHash)
	default:
		r.prefetchIndex()
	}
	return nil
}

// PrefetchFields implements merge.FileSource.
func (r *Reader) PrefetchFields() { prefetch.GetFieldSpan(&r.isLoaded, &r.metadata.Properties).Load() }

// PrefetchKeys implements merge.FileSource.
func (r *Reader) PrefetchKeys() {
	if r.isLoaded.Load() {
		r.metadata.keySpan.Load()
		prefetch.GetSliceSpan(r.metadata.suffixes.intervals).Load()
	}
}

// AppendIndexedKey implements merge.FileSource.
func (r *Reader) AppendIndexedKey(buffer, boundary []byte, reverse bool) []byte {
	if !r.isLoaded.Load() {
		return buffer
	}
	position := r.metadata.topIndex.findLowerBound(boundary)
	if position == r.metadata.topIndex.count {
		return buffer
	}
	payload := r.metadata.partitions.getPayload(position)
	if len(payload) == 0 || payload[1]&partitionHasRuns == 0 {
		return buffer
	}
	var blocks partition
	var keys columnar.Keys
	blocks.resetPayload(payload)
	_ = keys.Reset(blocks.runs) // validateRuns has accepted them.
	index, _ := keys.Search(boundary)
	if reverse {
		index--
	}
	if uint(index) >= uint(keys.GetCount()) {
		return buffer
	}
	runIndex := keys.FindRun(index)
	run := keys.GetRun(runIndex)
	return run.Format.AppendSuffix(keys.AppendPrefix(buffer, runIndex), run.GetSuffix(index))
}

// prefetchIndex starts the loads that lead to a partition. The metadata must be loaded.
func (r *Reader) prefetchIndex() {
	prefetch.LoadObject(r)
	r.metadata.indexSpan.Load()
	r.metadata.groupSpan.Load()
}

// MayContain implements merge.Source.
func (r *Reader) MayContain(request *merge.Request) (bool, error) {
	file, err := r.getMetadata(request.MayBlock)
	if err != nil {
		return false, err
	}
	var blocks partition
	mayContain, err := r.probeFilter(file, request, &blocks)
	if mayContain && blocks.hasRuns() {
		_, _, mayContain = blocks.searchRuns(request.Key, false)
	}
	return mayContain, err
}

// probeFilter sets blocks if the file's filters are in its partitions. It does not search their runs.
func (r *Reader) probeFilter(file *metadata, request *merge.Request, blocks *partition) (bool, error) {
	switch key := request.Key; {
	case file.suffixRange.ExcludesKey(key, &request.KeySuffix) || file.isClipped && !r.bounds.Contains(key):
		return false, nil
	case len(file.filter) > 0:
		return request.MatchesFilterLine(file.filter[merge.GetFilterLineOffset(request.KeyHash, file.filterBytes):]), nil
	case bytes.Compare(key, file.FirstKey) < 0 || bytes.Compare(key, file.LastKey) > 0 || !file.suffixes.mayContainKey(key):
		return false, nil
	case file.filterBytes > 0:
		return r.probeBloomPartition(file, request)
	}
	err := r.findPartition(file, request.Key, request.GetIndexAccess(), request.MayBlock, blocks)
	return blocks.count > 0 && (len(blocks.filter) == 0 || blocks.filter.mayContainHash(request.KeyHash)), err
}

// getViews is the merge.Request.Scratch of Get.
type getViews struct {
	blocks partition
	block  dataBlock
}

// Get implements merge.Source.
func (r *Reader) Get(request *merge.Request, deltas []row.Delta) ([]row.Delta, error) {
	file, err := r.getMetadata(request.MayBlock)
	if err != nil {
		return deltas, err
	}
	if len(file.filter) > 0 { // LocateFilterLine has prefetched another file.
		r.prefetchIndex()
	}
	views, hasViews := request.Scratch.(*getViews)
	if !hasViews {
		views = new(getViews)
		request.Scratch = views
	}
	defer views.blocks.releasePayload()
	position, rowIndex, err := r.findKeyBlock(file, request, &views.blocks)
	if position >= 0 {
		deltas, err = r.appendStoredDeltas(views, position, rowIndex, request, deltas)
	}
	if _, isCovered := merge.SearchRanges(file.rangeTombstones, request.Key); isCovered {
		deltas = append(deltas, row.Delta{Row: row.Row{Key: request.Key}, Flags: row.Complete})
	}
	return deltas, err
}

// findKeyBlock returns the position in blocks of the only block that can have request.Key, or -1.
// rowIndex is that of the key in the block, or -1 if blocks does not tell it.
func (r *Reader) findKeyBlock(file *metadata, request *merge.Request, blocks *partition) (position, rowIndex int, err error) {
	mayContain, err := r.probeFilter(file, request, blocks)
	if mayContain && blocks.count == 0 {
		err = r.findPartition(file, request.Key, request.GetIndexAccess(), request.MayBlock, blocks)
	}
	switch {
	case !mayContain || blocks.count == 0:
		return -1, -1, err
	case !blocks.hasOnlyRuns():
		return blocks.findBlock(request.Key), -1, nil
	}
	if position, rowIndex, isFound := blocks.searchRuns(request.Key, false); isFound {
		return position, rowIndex, nil
	}
	return -1, -1, nil
}

// findPartition points blocks at the partition for key, unless key is above the last one.
func (r *Reader) findPartition(file *metadata, key []byte, access merge.Access, mayBlock bool, blocks *partition) error {
	position := file.topIndex.findLowerBound(key)
	if position == file.topIndex.count {
		return nil
	}
	return r.loadPartition(file, position, access, mayBlock, blocks)
}

// locateBlock returns the only data block that can have key. The handle is zero if key is
// above the last one.
func (r *Reader) locateBlock(file *metadata, key []byte, access merge.Access, mayBlock bool) (handle, error) {
	var blocks partition
	if err := r.findPartition(file, key, access, mayBlock, &blocks); blocks.count == 0 {
		return handle{}, err
	}
	return blocks.getHandle(blocks.findBlock(key)), nil
}

func (r *Reader) appendStoredDeltas(views *getViews, blockPosition, position int, request *merge.Request, deltas []row.Delta) ([]row.Delta, error) {
	view := &views.block
	if err := r.loadDataBlock(view, &views.blocks, blockPosition, request); err != nil {
		return deltas, err
	}
	defer view.releaseBlock()
	if position < 0 || position >= view.getCount() {
		position = view.findKey(request)
	}
	if position < 0 {
		return deltas, nil
	}
	deltas = append(deltas, row.Delta{})
	last := len(deltas) - 1
	view.decodeDelta(position, request, &deltas[last])
	if !bytes.Equal(deltas[last].Key, request.Key) {
		return deltas[:last], r.wrapError(fmt.Errorf("the index has key %.64q where its block has %.64q: %w", request.Key, deltas[last].Key, ErrCorrupt))
	}
	if err := request.ChargeForRow(deltas[last].GetSize()); err != nil {
		return deltas[:last], err
	}
	if deltas[last].Flags&row.Indirect != 0 {
		if request.RefusesWideRow {
			return deltas[:last], merge.ErrWideRow
		}
		return r.expandWideRow(request, deltas[last], deltas[:last])
	}
	return deltas, nil
}

// GetBounds returns the keys to which the file's rows and range tombstones are clipped. It performs no I/O.
func (r *Reader) GetBounds() row.Range { return r.bounds }

// GetScanProperties implements merge.Source.
func (r *Reader) GetScanProperties(request *merge.Request, properties *merge.ScanProperties) error {
	file, err := r.getMetadata(request.MayBlock)
	if err != nil {
		return err
	}
	properties.RangeTombstones, properties.Timestamps = file.rangeTombstones, merge.TimestampBounds{Min: file.MinTimestamp, Max: file.MaxTimestamp}
	properties.RowCount = file.RowCount
	keys := request.Keys
	if file.isClipped {
		keys = keys.Intersect(r.bounds)
	}
	properties.HasNoRows = file.RowCount == 0 || file.isClipped && keys.IsEmpty() || file.suffixRange.IsDisjoint(request.Suffixes)
	properties.Bound = file.appendBound(properties.Bound, keys, request.Reverse)
	return nil
}

// appendBound appends a key that no row in keys precedes in the given direction,
// if it knows one.
func (m *metadata) appendBound(bound []byte, keys row.Range, reverse bool) []byte {
	switch {
	case reverse && keys.EndsAfter(m.LastKey):
		return append(bound, m.LastKey...)
	case reverse:
		return m.suffixes.appendUpperBound(bound, keys.End)
	case bytes.Compare(keys.Start, m.FirstKey) <= 0:
		return append(bound, m.FirstKey...)
	default:
		return m.suffixes.appendLowerBound(bound, keys.Start)
	}
}
