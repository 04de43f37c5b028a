package merge

import (
	"bytes"
	"errors"
	"math"
	"sort"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// StoredOrder is a prototype of a cross-file index in the manner of REMIX (FAST 2021).
// It lists the runs of live entries of all files of a region, so that a forward scan
// compares no keys and visits no hidden entry. Other reads merge the files. Only
// peers/pebble uses it, for the comparison in journal/merged-backlog.md.
type StoredOrder struct {
	Source
	sources []Source
	steps   []orderStep
	// anchors has the first key of each anchorInterval steps.
	anchors [][]byte
}

const anchorInterval = 256

// orderStep is a run of rowCount entries of one source. It starts skippedCount entries
// after the previous run of that source, or after the anchor if that is later.
type orderStep struct {
	source, rowCount uint8
	skippedCount     uint16
}

var errUnsupportedOrder = errors.New("stored order supports only rows that equal one entry of a file")

// BuildStoredOrder reads every entry of up to 256 files.
func BuildStoredOrder(sources []Source, retention Retention) (*StoredOrder, error) {
	order := &StoredOrder{Source: NewGroup(sources, retention), sources: sources}
	request := Request{Selection: &row.Selection{}, MayBlock: true, Access: AccessBulk}
	var combiner Combiner
	combiner.setRules(retention, request.Selection)
	var m merger
	defer m.closeSources()
	if err := m.openSources(sources, nil, &request); err != nil {
		return nil, err
	}
	if len(m.tombstoneSets) > 0 || len(sources) > math.MaxUint8 {
		return nil, errUnsupportedOrder
	}
	skippedCounts := make([]int, len(sources))
	var holders []int
	for {
		hasRow, err := m.startRow()
		for holders = holders[:0]; hasRow && err == nil && m.isInRow; {
			if m.winner.iterator == nil {
				err = m.seekWinner()
			} else {
				holders = append(holders, m.winner.sourceIndex)
				err = m.collectWinner()
			}
		}
		if !hasRow || err != nil {
			return order, err
		}
		if m.deltas[0].HasCells() {
			if !combiner.applyPlan(m.deltas) || skippedCounts[holders[0]] > math.MaxUint16 {
				return nil, errUnsupportedOrder
			}
			order.addRow(m.key, holders[0], skippedCounts)
			holders = holders[1:]
		}
		for _, holder := range holders {
			skippedCounts[holder]++
		}
	}
}

func (o *StoredOrder) addRow(key []byte, source int, skippedCounts []int) {
	if last := len(o.steps) - 1; last >= 0 && int(o.steps[last].source) == source && skippedCounts[source] == 0 && o.steps[last].rowCount < math.MaxUint8 {
		o.steps[last].rowCount++
		return
	}
	if len(o.steps)%anchorInterval == 0 {
		o.anchors = append(o.anchors, bytes.Clone(key))
		clear(skippedCounts)
	}
	o.steps = append(o.steps, orderStep{source: uint8(source), rowCount: 1, skippedCount: uint16(skippedCounts[source])})
	skippedCounts[source] = 0
}

// GetSize returns the memory of the order in bytes.
func (o *StoredOrder) GetSize() int {
	size := 4 * len(o.steps)
	for _, anchor := range o.anchors {
		size += 24 + len(anchor)
	}
	return size
}

// NewIterator implements Source.
func (o *StoredOrder) NewIterator(request *Request) Iterator {
	if request.Reverse {
		return o.Source.NewIterator(request)
	}
	return &orderIterator{order: o, request: request, members: make([]orderMember, len(o.sources))}
}

// orderMember is the cursor of one file, at most pendingCount entries before its next step.
type orderMember struct {
	cursor
	anchorIndex, pendingCount int
}

type orderIterator struct {
	order     *StoredOrder
	request   *Request
	members   []orderMember
	stepIndex int
	// current has rowCount entries of the step left.
	current  *orderMember
	rowCount int
	delta    row.Delta
}

func (i *orderIterator) Seek(key []byte) (*row.Delta, error) {
	anchors := i.order.anchors
	anchorIndex := sort.Search(len(anchors), func(index int) bool { return bytes.Compare(anchors[index], key) > 0 })
	i.Close()
	i.stepIndex, i.rowCount = max(anchorIndex-1, 0)*anchorInterval-1, 0
	delta, err := i.Next()
	for delta != nil && bytes.Compare(delta.Key, key) < 0 {
		delta, err = i.Next()
	}
	return delta, err
}

func (i *orderIterator) Next() (*row.Delta, error) { return i.skipRows(1) }

func (i *orderIterator) GetBatch(batch *Batch) (index, entryCount int) {
	*batch = i.current.batch
	return i.current.index, min(i.rowCount, i.current.remainingCount)
}

func (i *orderIterator) SeekIndex(index int) (*row.Delta, error) {
	return i.skipRows(index - i.current.index)
}

func (i *orderIterator) skipRows(rowCount int) (_ *row.Delta, err error) {
	switch {
	case rowCount < i.rowCount:
		i.rowCount -= rowCount
		err = i.current.skipEntries(rowCount)
	case i.stepIndex+1 == len(i.order.steps):
		return nil, nil
	default:
		err = i.enterNextStep()
	}
	if err != nil {
		return nil, err
	}
	i.current.pendingCount = i.rowCount
	i.current.batch.DecodeDelta(i.current.index, &i.delta)
	return &i.delta, nil
}

func (i *orderIterator) enterNextStep() error {
	i.stepIndex++
	step, anchorIndex := i.order.steps[i.stepIndex], i.stepIndex/anchorInterval
	member := &i.members[step.source]
	i.current, i.rowCount = member, int(step.rowCount)
	if member.iterator == nil {
		member.iterator = i.order.sources[step.source].NewIterator(i.request)
		member.batchIterator = member.iterator.(BatchIterator)
		delta, err := member.iterator.Seek(i.order.anchors[anchorIndex])
		if err != nil {
			return err
		}
		member.setDelta(delta)
	}
	if member.anchorIndex != anchorIndex {
		member.anchorIndex, member.pendingCount = anchorIndex, 0
		for bytes.Compare(member.batch.GetKey(member.index), i.order.anchors[anchorIndex]) < 0 {
			if err := member.skipEntries(1); err != nil {
				return err
			}
		}
	}
	return member.skipEntries(member.pendingCount + int(step.skippedCount))
}

func (m *orderMember) skipEntries(entryCount int) error {
	for entryCount >= m.remainingCount {
		entryCount -= m.remainingCount
		delta, err := m.batchIterator.SeekIndex(m.index + m.remainingCount)
		if err != nil {
			return err
		}
		m.setDelta(delta)
	}
	m.index, m.remainingCount = m.index+entryCount, m.remainingCount-entryCount
	return nil
}

func (i *orderIterator) Expand([]row.Delta) ([]row.Delta, error) { return nil, errUnsupportedOrder }

func (i *orderIterator) Close() {
	for index := range i.members {
		if member := &i.members[index]; member.iterator != nil {
			member.iterator.Close()
			*member = orderMember{}
		}
	}
}

// CopyPage appends up to maxRowCount rows from start on, and returns the key of the next.
// It ignores memtables, selections and retention: no use of the order is faster.
func (o *StoredOrder) CopyPage(start []byte, maxRowCount int, page *row.PageBuilder) (resumeKey []byte, err error) {
	i := o.NewIterator(&Request{Selection: &row.Selection{}, MayBlock: true, Access: AccessScan}).(*orderIterator)
	defer i.Close()
	if delta, err := i.Seek(start); delta == nil {
		return nil, err
	}
	for endSize := page.GetSize() + defaultPageBytes; err == nil && maxRowCount > 0 && page.GetSize() < endSize; {
		member := i.current
		rowCount := min(maxRowCount, i.rowCount, member.remainingCount)
		page.SetLayout(member.batch.getLayout(member.index))
		page.AppendRecords(member.batch.GetEntries(member.index, member.index+rowCount), rowCount)
		maxRowCount, i.rowCount, member.pendingCount = maxRowCount-rowCount, i.rowCount-rowCount, rowCount
		switch {
		case i.rowCount > 0:
			err = member.skipEntries(rowCount)
		case i.stepIndex+1 == len(o.steps):
			return nil, nil
		default:
			err = i.enterNextStep()
		}
	}
	if err != nil {
		return nil, err
	}
	return page.CopyResumeKey(i.current.batch.GetKey(i.current.index)), nil
}
