package merge

import (
	"bytes"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	// unchargedSourceCount sources are usual for a read, and the margin of the memory budget covers their buffers.
	unchargedSourceCount = 4
	// A scan is charged for each open source beyond unchargedSourceCount: a short one for two blocks, stored and
	// decoded, and a long one for the blocks that it reads ahead and for vectors.
	shortScanSourceBytes, longScanSourceBytes = 32 << 10, 64 << 10
	// A long scan that has opened backlogSourceCount sources knows how many it needs for a page.
	backlogSourceCount = 8
	// A scan opens eagerSourceCount sources without narrowBound, because it probably needs their rows.
	// One of over maxNarrowedRowCount rows probably needs all.
	eagerSourceCount, maxNarrowedRowCount = 2, 256
	// maxConcurrentSeekCount bounds the disk reads that one scan has in progress.
	maxConcurrentSeekCount = 16
)

// errTailReached ends a merge that needs a row of the sources that tail describes.
var errTailReached = errors.New("merge reached the omitted sources")

// openSources positions the merger before the first row. Call closeSources even if it fails.
// tail is nil, or describes older sources that are omitted from sources.
func (m *merger) openSources(sources []Source, tail PropertiesProvider, request *Request) error {
	m.sources, m.request, m.step, m.stats, m.key, m.hasSkipped = sources, request, 1, Stats{}, nil, false
	if request.Reverse {
		m.step = -1
	}
	m.cursors, m.tombstoneSets, m.opening, m.suppliers = slices.Grow(m.cursors[:0], len(sources)+1), m.tombstoneSets[:0], m.opening[:0], m.suppliers[:0]
	for index, source := range sources {
		if index%probeBatchSize == 0 {
			prefetchSources(sources[index:min(index+probeBatchSize, len(sources))])
		}
		if err := m.addCursor(index, source); err != nil {
			return err
		}
	}
	if tail != nil {
		if err := m.addCursor(len(sources), tail); err != nil {
			return err
		}
	}
	if !m.timeRange.IsUnbounded() {
		m.assignRoles(m.timeRange)
	}
	near, _ := m.orderBoundaries(request.Keys)
	request.TotalRowCount, request.HoldsManyBlocks, m.pageFraction = 0, false, 0
	for index := range m.cursors {
		request.TotalRowCount += m.cursors[index].properties.RowCount
		// A bound that precedes the request's keys says nothing.
		switch current := &m.cursors[index]; {
		case len(current.key) > 0 && (len(near) == 0 || m.hasReached(current.key, near)):
		case current.isPassive && len(near) > 0:
			current.key = near
		case len(m.opening) >= eagerSourceCount && m.narrowBound(current, near):
		default:
			m.opening = append(m.opening, current)
		}
	}
	if len(m.cursors) == 0 {
		m.cursors = append(m.cursors, cursor{})
	}
	if err := m.openCursors(); err != nil {
		return err
	}
	m.updateNextBoundary(m.winner.getKey())
	return nil
}

func prefetchSources(sources []Source) {
	var files [probeBatchSize]FileSource
	for index, source := range sources {
		if files[index], _ = source.(FileSource); files[index] != nil {
			files[index].PrefetchFields()
		}
	}
	for _, file := range files[:len(sources)] {
		if file != nil {
			file.PrefetchKeys()
		}
	}
}

// addCursor adds the range tombstones of source and, if it may have rows in the
// request's keys, its cursor.
func (m *merger) addCursor(sourceIndex int, source PropertiesProvider) error {
	next := &m.cursors[:len(m.cursors)+1][len(m.cursors)]
	properties := &next.properties
	properties.resetProperties()
	if err := source.GetScanProperties(m.request, properties); err != nil {
		if m.isSourceHidden(source) {
			return nil
		}
		return err
	}
	if _, far := m.orderBoundaries(m.request.Keys); !properties.HasNoRows && (len(properties.Bound) == 0 || !m.hasReached(properties.Bound, far)) {
		m.cursors = m.cursors[:len(m.cursors)+1]
		next.setBound(properties.Bound)
		next.sourceIndex, next.isPassive, next.hasConsultedIndex, next.neededTimestamps = sourceIndex, false, false, allTimestamps
	}
	if len(properties.RangeTombstones) > 0 {
		m.tombstoneSets = append(m.tombstoneSets, tombstoneSet{tombstones: properties.RangeTombstones, firstCursor: len(m.cursors)})
	}
	return nil
}

// isSourceHidden reports whether the range tombstones of the sources added so far cover all that
// the older source could have in the request's keys. A restore thus replaces an unreadable file.
func (m *merger) isSourceHidden(source PropertiesProvider) bool {
	keys := m.request.Keys
	if bounded, isBounded := source.(interface{ GetBounds() row.Range }); isBounded {
		keys = keys.Intersect(bounded.GetBounds())
	}
	var tombstones [][]row.Range
	for _, newer := range m.tombstoneSets {
		tombstones = append(tombstones, newer.tombstones)
	}
	united := UniteRanges(tombstones...)
	index, isCovered := SearchRanges(united, keys.Start)
	return isCovered && (len(united[index].End) == 0 || len(keys.End) > 0 && bytes.Compare(keys.End, united[index].End) <= 0)
}

func (m *merger) closeSources() {
	for index := range m.cursors {
		if current := &m.cursors[index]; current.iterator != nil {
			current.iterator.Close()
			if current.inBlock != nil {
				current.inBlock.releaseCursor()
			}
			*current = cursor{sourceIndex: current.sourceIndex, properties: current.properties, entries: current.entries[:0]}
		}
	}
	m.cursors = m.cursors[:0]
}

// unchargeSources must not follow a refused charge: the next attempt reserves what has been charged.
func (m *merger) unchargeSources(memory *admission.Reservation) {
	memory.Uncharge(m.chargedBytes)
	m.chargedBytes = 0
}

// isBacklogScan reports whether the merge opens all its sources at once. One by one,
// a page over dozens of uncached files would mostly wait for their first blocks. If each
// fills much of the page, as the file of a time window does, the page will not reach the others.
func (m *merger) isBacklogScan() bool {
	return m.request.Access == AccessScan && m.request.MayBlock && m.stats.SourceCount >= backlogSourceCount &&
		m.pageFraction*float64(len(m.cursors)) <= float64(m.stats.SourceCount)
}

// narrowBound sets the bound of a cursor to its first key after boundary, and reports whether the index
// has that. The files of one day's uploads all span the same keys, but only one has a block that the scan needs.
func (m *merger) narrowBound(current *cursor, boundary []byte) bool {
	if m.request.Limits.RowCount > maxNarrowedRowCount || current.hasConsultedIndex || current.iterator != nil || current.sourceIndex == len(m.sources) || len(boundary) == 0 {
		return false
	}
	current.hasConsultedIndex = true
	file, isFile := m.sources[current.sourceIndex].(FileSource)
	if !isFile {
		return false
	}
	key := file.AppendIndexedKey(current.properties.Bound[:0], boundary, m.isReverse())
	if len(key) > 0 {
		current.properties.Bound = key
		current.setBound(key)
	}
	return len(key) > 0
}

// openIterator does nothing if current is open.
func (m *merger) openIterator(current *cursor) error {
	if current.iterator != nil {
		return nil
	}
	if current.sourceIndex == len(m.sources) {
		return errTailReached
	}
	if err := m.chargeSource(); err != nil {
		return err
	}
	current.iterator = m.sources[current.sourceIndex].NewIterator(m.request)
	current.batchIterator, _ = current.iterator.(BatchIterator)
	if m.blockCombiner != nil {
		current.blockIterator, _ = current.iterator.(BlockIterator)
	}
	if needed := current.neededTimestamps; needed != allTimestamps {
		if restricted, hasBlocks := current.iterator.(BlockIterator); hasBlocks {
			restricted.RestrictTimestamps(needed.Min, needed.Max)
		}
	}
	m.stats.SourceCount++
	return nil
}

func (m *merger) chargeSource() error {
	if m.stats.SourceCount < unchargedSourceCount || !m.request.MayBlock {
		return nil
	}
	byteCount := longScanSourceBytes
	if m.request.Access == AccessPoint {
		byteCount = shortScanSourceBytes
	}
	err := m.request.Memory.Charge(byteCount)
	if err == nil {
		m.chargedBytes, m.request.HoldsManyBlocks = m.chargedBytes+byteCount, true
	}
	return err
}

// openRemainingCursors opens every cursor that is at its bound.
func (m *merger) openRemainingCursors() error {
	m.opening = m.opening[:0]
	for index := range m.cursors {
		if current := &m.cursors[index]; current.isAtBound && !current.isPassive {
			m.opening = append(m.opening, current)
		}
	}
	return m.openCursors()
}

// openCursors moves the cursors of m.opening to the start of the request's keys, and
// then orders all cursors.
func (m *merger) openCursors() error {
	for _, current := range m.opening {
		if err := m.openIterator(current); err != nil {
			return err
		}
	}
	seekCursors := m.seekInSequence
	if len(m.opening) > 2 && m.request.Access == AccessScan && m.request.MayBlock {
		seekCursors = m.seekConcurrently
	}
	if err := seekCursors(m.opening); err != nil {
		return err
	}
	m.buildTree()
	return nil
}

func (m *merger) seekInSequence(cursors []*cursor) error {
	for _, current := range cursors {
		if err := m.seekStart(current); err != nil {
			return err
		}
	}
	return nil
}

// seekConcurrently first tries each seek without I/O, and starts goroutines only for
// those that fail.
func (m *merger) seekConcurrently(cursors []*cursor) error {
	m.request.MayBlock = false
	cursors = slices.DeleteFunc(cursors, func(current *cursor) bool { return m.seekStart(current) == nil })
	m.request.MayBlock = true
	if len(cursors) < 2 {
		return m.seekInSequence(cursors)
	}
	var seeks errgroup.Group
	for part := range slices.Chunk(cursors, (len(cursors)-1)/maxConcurrentSeekCount+1) {
		seeks.Go(func() error { return m.seekInSequence(part) })
	}
	return seeks.Wait()
}

func (m *merger) seekStart(current *cursor) error {
	near, _ := m.orderBoundaries(m.request.Keys)
	return m.seekCursor(current, near, 1)
}
