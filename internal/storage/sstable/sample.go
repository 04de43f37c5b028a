package sstable

import (
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// SampleKeys divides the rows of keys within the bounds into sectionCount sections of
// about equal size, or fewer. It reads only the index.
func (r *Reader) SampleKeys(keys row.Range, sectionCount uint64) (samples []row.KeySample, _ error) {
	file, start, end, err := r.locateRange(keys.Intersect(r.bounds))
	if err != nil || start == end {
		return nil, err
	}
	_, _, storedBytes, err := r.locateRange(row.Range{})
	if err != nil {
		return nil, err
	}
	expansion, sectionBytes := float64(file.DataBytes)/float64(storedBytes), (end-start)/sectionCount
	for start < end {
		var blocks partition
		partitionPosition, position, err := r.locateOffset(file, min(start+sectionBytes, end-1), &blocks)
		if err != nil {
			return nil, err
		}
		lastKey := slices.Concat(file.topIndex.prefix, file.topIndex.getSuffix(partitionPosition))
		if position < blocks.count-1 {
			lastKey = blocks.getSeparator(position)
		}
		blockEnd := max(blocks.getHandle(position).getEnd(), min(start+sectionBytes+1, end))
		samples = append(samples, row.KeySample{EndKey: lastKey, Bytes: uint64(expansion * float64(blockEnd-start))})
		start = blockEnd
	}
	return samples, nil
}

// getSeparator returns a copy of the separator after the block at position.
func (p *partition) getSeparator(position int) (separator []byte) {
	if p.hasRuns() {
		var keys columnar.Keys
		_ = keys.Reset(p.runs) // validateRuns has accepted them.
		return keys.AppendKey(nil, p.getKeyEnd(position)-1)
	}
	rest := p.separators[p.getRestartOffset(position/restartInterval):]
	for range position%restartInterval + 1 {
		sharedLength, suffix, following := decodeSeparator(rest)
		separator, rest = append(separator[:min(uint(sharedLength), uint(len(separator)))], suffix...), following
	}
	return separator
}
