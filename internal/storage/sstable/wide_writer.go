package sstable

import "github.com/kobalt-grid/regiondb/internal/protocol/row"

// wideRowWriter writes the fragments and directories of one delta. Its memory is
// one fragment and one directory per level.
type wideRowWriter struct {
	file *Writer
	// levels holds the spans that no directory lists yet; levels[0] are fragments.
	levels [][]span

	builder                      row.Builder
	fragment                     span
	size, cellCount, columnCount int
	// versionCount is the number of cells so far of the column fragment.last.
	versionCount uint64
}

// writeWideRow writes fragments and directories, and returns the Indirect entry.
func (w *Writer) writeWideRow(delta *row.Delta) *row.Delta {
	wide := wideRowWriter{file: w, levels: make([][]span, 1)}
	for cells := &delta.Row; cells != nil && w.err == nil; cells = w.readFragment(delta) {
		wide.addCells(cells)
	}
	wide.finishFragment()
	for level := 0; level < len(wide.levels)-1; level++ {
		wide.finishDirectory(level)
	}
	root := w.writeBlock(appendDirectory(nil, delta.Tombstones, wide.levels[len(wide.levels)-1]))
	return &row.Delta{
		Row:   row.Row{Key: delta.Key, MinTimestamp: delta.MinTimestamp, Data: root.appendEncoding(nil)},
		Flags: row.Indirect | delta.Flags&row.Complete,
	}
}

func (w *Writer) readFragment(delta *row.Delta) (fragment *row.Row) {
	if delta.Fragments != nil && w.err == nil {
		fragment, w.err = delta.Fragments.ReadFragment()
	}
	if fragment != nil {
		w.metadata.DataBytes += uint64(len(fragment.Layout) + len(fragment.Data))
	}
	return fragment
}

func (w *wideRowWriter) addCells(source *row.Row) {
	var cells row.CellReader
	for cells.Reset(source); cells.Next(); {
		column, cellSize := cells.Cell.GetColumn(), len(cells.Cell.Qualifier)+len(cells.Cell.Value)
		if column.Compare(w.fragment.last) != 0 {
			w.columnCount++
			if w.versionCount >= minHistoryCount || w.columnCount > maxFragmentColumnCount {
				w.finishFragment()
			}
			w.versionCount = 0
		}
		if w.size+cellSize > fragmentBytes || w.cellCount == maxFragmentCellCount {
			w.finishFragment()
		}
		if w.cellCount == 0 {
			w.fragment.first, w.fragment.precedingCount, w.columnCount = column, w.versionCount, 1
		}
		w.fragment.last = column
		w.builder.AddCell(&cells.Cell)
		w.file.includeTimestamp(cells.Cell.Timestamp)
		w.size, w.cellCount, w.versionCount = w.size+cellSize, w.cellCount+1, w.versionCount+1
		if w.versionCount == 1 && hasHistory(cells) {
			w.finishFragment()
		}
	}
}

// hasHistory reports whether the column that cells has just entered has at least
// minHistoryCount versions.
func hasHistory(cells row.CellReader) bool {
	versionCount := 1
	for versionCount < minHistoryCount && cells.HasOlderVersion && cells.Next() {
		versionCount++
	}
	return versionCount == minHistoryCount
}

func (w *wideRowWriter) finishFragment() {
	if w.cellCount == 0 {
		return
	}
	var fragment row.Delta
	w.builder.Build(nil, &fragment)
	w.file.payload = fragment.Append(w.file.payload[:0])
	if w.size > writeBufferBytes {
		w.builder = row.Builder{}
	}
	w.fragment.block = w.file.writeBlock(w.file.payload)
	w.addSpan(0, w.fragment)
	w.builder.Reset()
	w.size, w.cellCount = 0, 0
}

func (w *wideRowWriter) addSpan(level int, added span) {
	if level == len(w.levels) {
		w.levels = append(w.levels, nil)
	}
	if len(w.levels[level]) == directoryFanout {
		w.finishDirectory(level)
	}
	w.levels[level] = append(w.levels[level], added)
}

func (w *wideRowWriter) finishDirectory(level int) {
	children := w.levels[level]
	parent := children[0]
	parent.block = w.file.writeBlock(appendDirectory(nil, nil, children))
	parent.isDirectory, parent.last = true, children[len(children)-1].last
	w.levels[level] = children[:0]
	w.addSpan(level+1, parent)
}
