package merge

import (
	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// SeekingReducer is a row.Reducer that needs only some keys of its scan, such as one day of each meter.
// It must ignore the other rows that it gets, whose cells may be outdated if their suffix is not needed.
type SeekingReducer interface {
	// GetSeekKey follows one or more rows, and may be called again. isFull ends the page. Otherwise, unless key is empty, no row
	// below key is needed or, in reverse, none at or above it. key must stay valid until the next row.
	GetSeekKey() (key []byte, isFull bool)
	// NeedsRow may precede the row with key, which then is left out if it reports false.
	NeedsRow(key []byte) bool
	// GetSuffixRange is called once for a page. Unless its Format is columnar.NoSuffix, every needed key
	// ends with a suffix in that range. Files without such a key are then not opened.
	GetSuffixRange() columnar.SuffixRange
}

// seekBytes is the part of a page's size that one move of a cursor counts for.
const seekBytes = 256

// maxUnfollowedRowCount bounds the rows of a memtable that a SeekingReducer gets before its seek key is read.
const maxUnfollowedRowCount = 32

// followReducer skips the keys that the page's SeekingReducer does not need.
func (r *Reader) followReducer(page *row.PageBuilder) (isFull bool, err error) {
	m := &r.merger
	boundary, isFull := r.seekingReducer.GetSeekKey()
	if isFull || len(boundary) == 0 {
		return isFull, nil
	}
	r.lastKey = append(r.lastKey[:0], m.key...)
	m.key = r.lastKey
	for !m.isAtEnd() && !m.hasReached(m.winner.getKey(), boundary) {
		m.hasSkipped = true
		if err := m.skipWinner(boundary); err != nil {
			return false, err
		}
		page.ExtendPage(page.GetBuffer(), 0, seekBytes)
	}
	return false, nil
}

// skipWinner moves the winner forward to boundary, as a Seek does. It reads no block if the source has a bound there.
func (m *merger) skipWinner(boundary []byte) error {
	winner := m.winner
	if current := winner.inBlock; winner.isInBlock {
		index, _ := current.block.Search(boundary)
		if m.isReverse() {
			index--
		}
		if (current.endIndex-index)*m.step > 0 {
			winner.key = current.setIndex(index)
			m.restoreOrder()
			return nil
		}
	}
	m.narrowedRequest = *m.request
	if m.isReverse() {
		m.narrowedRequest.Keys.End = boundary
	} else {
		m.narrowedRequest.Keys.Start = boundary
	}
	if m.narrowedRequest.Keys.IsEmpty() {
		return m.moveWinner(nil, nil)
	}
	properties := &winner.properties
	properties.resetProperties()
	if err := m.sources[winner.sourceIndex].GetScanProperties(&m.narrowedRequest, properties); err != nil {
		return err
	}
	if len(properties.Bound) == 0 || !m.hasReached(properties.Bound, boundary) {
		return m.seekBoundary(boundary)
	}
	winner.setBound(properties.Bound)
	m.restoreOrder()
	return nil
}
