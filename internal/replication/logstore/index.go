package logstore

import "slices"

const (
	// maxExtentBytes and maxExtentGapBytes bound the journal bytes that a read
	// of one extent fetches, and the bytes of other logs between its entries.
	maxExtentBytes    = 1 << 20
	maxExtentGapBytes = 64 << 10
	// seekPointBytes is the distance between an extent's seek points. A takeover reads only
	// the last records of a log.
	seekPointBytes = 64 << 10
)

// extent locates consecutive records of one log: they are in the entries
// between offset and endOffset of a file, interleaved with other logs' entries.
// One extent covers many appends, so the index needs no memory per record.
type extent struct {
	incarnation       uint64
	span              Range
	file              *journalFile
	offset, endOffset int64
	seekPoints        []seekPoint
	// isDamaged is set while the last read of the whole extent failed. The
	// extent is kept until another covers it: the failure may be transient.
	isDamaged bool
}

// seekPoint is the position and the file offset of an entry.
type seekPoint struct {
	position uint64
	offset   int64
}

// findOffset returns the offset of an entry at or before position.
func (e *extent) findOffset(position uint64) int64 {
	for _, point := range slices.Backward(e.seekPoints) {
		if point.position <= position {
			return point.offset
		}
	}
	return e.offset
}

// cutAtSeekPoint ends e at its first seek point from position on, and reports whether there is one.
func (e *extent) cutAtSeekPoint(position uint64) bool {
	index := slices.IndexFunc(e.seekPoints, func(point seekPoint) bool { return point.position >= position })
	if index >= 0 {
		e.span.End, e.endOffset = e.seekPoints[index].position, e.seekPoints[index].offset
	}
	return index >= 0
}

// logIndex is the synced extents of one log, in the order of their writing.
// Extents may overlap and leave gaps.
type logIndex []*extent

// addEntry returns the index with the synced entry at offset of file.
func (l logIndex) addEntry(incarnation uint64, span Range, file *journalFile, offset int64) logIndex {
	endOffset := offset + entryHeaderBytes + int64(span.GetSize())
	if len(l) > 0 {
		last := l[len(l)-1]
		if last.file == file && last.span.End == span.Start && !last.isDamaged &&
			offset-last.endOffset <= maxExtentGapBytes && endOffset-last.offset <= maxExtentBytes {
			if offset-last.findOffset(span.Start) >= seekPointBytes {
				last.seekPoints = append(last.seekPoints, seekPoint{span.Start, offset})
			}
			last.span.End, last.endOffset = span.End, endOffset
			return l
		}
	}
	return append(l, &extent{incarnation: incarnation, span: span, file: file, offset: offset, endOffset: endOffset})
}

func (l logIndex) listRanges(includesDamaged bool) RangeSet {
	var ranges []Range
	for _, candidate := range l {
		if includesDamaged || !candidate.isDamaged {
			ranges = append(ranges, candidate.span)
		}
	}
	return UniteRanges(ranges)
}

// findExtent returns an extent that contains position and is not in excluded,
// an intact one if possible, or nil.
func (l logIndex) findExtent(position uint64, excluded map[*extent]bool) (found *extent) {
	for _, candidate := range l {
		if candidate.span.containsPosition(position) && !excluded[candidate] && (found == nil || found.isDamaged) {
			found = candidate
		}
	}
	return found
}
