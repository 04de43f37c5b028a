package sstable

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/kobalt-grid/regiondb/internal/base/bytesutil"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/blockcache"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

// fragmentReader walks the directories of a wide row, and loads each selected
// fragment when the merge reaches it.
type fragmentReader struct {
	file    *Reader
	request *merge.Request
	// path holds the unread spans of each directory from the root down.
	path          []openDirectory
	fragment      row.Row
	fragmentBlock handle
	fragmentCount int
	// chargedBytes covers a fragment in the block cache, whose eviction frees nothing while it is read.
	chargedBytes int
}

// fragmentReaderPool holds the readers that have reached their end.
var fragmentReaderPool = sync.Pool{New: func() any { return new(fragmentReader) }}

type openDirectory struct {
	spans        row.Decoder
	hasOneFamily bool
}

// expandWideRow appends the delta that an Indirect entry stands for. Its fragments
// can be read while request is valid.
func (r *Reader) expandWideRow(request *merge.Request, entry row.Delta, deltas []row.Delta) ([]row.Delta, error) {
	fragments := fragmentReaderPool.Get().(*fragmentReader)
	fragments.file, fragments.request, fragments.fragmentCount, fragments.chargedBytes = r, request, 0, 0
	tombstones, err := fragments.enterDirectory(decodeHandle(entry.Data), false)
	return append(deltas, row.Delta{
		Row: row.Row{Key: entry.Key}, Flags: entry.Flags & row.Complete, Tombstones: tombstones, Fragments: fragments,
	}), err
}

func (r *fragmentReader) enterDirectory(location handle, hasOneFamily bool) (tombstones []byte, err error) {
	if len(r.path) == maxDirectoryDepth {
		return nil, r.file.wrapError(fmt.Errorf("wide row has more than %d levels: %w", maxDirectoryDepth, ErrCorrupt))
	}
	payload, err := r.file.loadWideBlock(r.request, location)
	r.path = append(r.path, openDirectory{row.NewDecoder(payload), hasOneFamily})
	return r.path[len(r.path)-1].spans.ReadBytes(), err
}

func (r *fragmentReader) ReadFragment() (_ *row.Row, err error) {
	var next span
	selection := r.request.Selection
	for len(r.path) > 0 && err == nil {
		var hasSpan bool
		hasSpan, err = r.path[len(r.path)-1].readSelectedSpan(selection, &next)
		switch {
		case !hasSpan:
			r.path, err = r.path[:len(r.path)-1], r.file.wrapError(err)
		case next.isDirectory:
			_, err = r.enterDirectory(next.block, string(next.first.Family) == string(next.last.Family))
		default:
			return &r.fragment, r.loadFragment(next.block)
		}
	}
	if err == nil {
		r.file, r.request, r.fragment = nil, nil, row.Row{}
		fragmentReaderPool.Put(r)
	}
	return nil, err
}

// readSelectedSpan sets next to the next span that selection needs, if there is one.
func (d *openDirectory) readSelectedSpan(selection *row.Selection, next *span) (hasSpan bool, err error) {
	for !d.spans.IsEmpty() {
		next.readBounds(&d.spans)
		switch {
		case d.hasOneFamily && bytes.Compare(next.last.Qualifier, selection.Qualifiers.Start) < 0:
		case d.hasOneFamily && !selection.Qualifiers.EndsAfter(next.first.Qualifier):
			return false, nil
		case next.isSelected(selection):
			return true, nil
		}
	}
	return false, markCorrupt(d.spans.Finish("wide row directory"))
}

func (r *fragmentReader) loadFragment(location handle) error {
	// A read that must not block must not take milliseconds either.
	const maxInlineFragmentCount = 256
	r.fragmentCount++
	if !r.request.MayBlock && r.fragmentCount > maxInlineFragmentCount {
		return merge.ErrWouldBlock
	}
	if err := r.request.Memory.CheckCanceled(); err != nil {
		return err
	}
	payload, err := r.file.loadWideBlock(r.request, location)
	if growth := len(payload) - r.chargedBytes; growth > 0 && len(payload) <= blockcache.MaxBlockBytes && r.request.MayBlock {
		r.chargedBytes, err = len(payload), r.request.ChargeForRow(growth)
	}
	if err != nil {
		return err
	}
	var fragment row.Delta
	_, err = fragment.Decode(payload)
	r.fragment, r.fragmentBlock = fragment.Row, location
	return r.file.wrapError(markCorrupt(err))
}

// DropFragment implements merge.FragmentReloader.
func (r *fragmentReader) DropFragment() {
	r.request.Memory.Uncharge(len(r.fragment.Data))
	r.fragment = row.Row{}
}

// ReloadFragment implements merge.FragmentReloader.
func (r *fragmentReader) ReloadFragment() (*row.Row, error) {
	return &r.fragment, r.loadFragment(r.fragmentBlock)
}

// loadWideBlock overlaps the processor cache misses of a directory or fragment, which
// are parsed field by field. The rest of a large one is mostly values.
func (r *Reader) loadWideBlock(request *merge.Request, location handle) ([]byte, error) {
	const maxTouchedBytes = 1 << 10
	payload, err := r.loadChargedBlock(request, location)
	request.WideBlockCount++
	request.WideBlockBytes += len(payload)
	bytesutil.TouchCacheLines(payload[:min(len(payload), maxTouchedBytes)])
	return payload, err
}
