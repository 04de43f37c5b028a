package sstable

import "math"

// UseVersion3 precedes the first Add, and makes a file that release 0.5.0 reads: it has no columnar
// block, and its partitions have neither key runs nor timestamps.
func (w *Writer) UseVersion3() {
	w.isVersion3, w.columns.pendingRowBlockCount = true, math.MaxInt
	w.index.hasRuns = false
}

func (w *Writer) getFormatVersion() uint32 {
	if w.isVersion3 {
		return 3
	}
	return formatVersion
}
