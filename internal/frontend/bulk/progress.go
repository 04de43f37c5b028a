package bulk

import "sync/atomic"

// Progress is updated by an operation and may be read concurrently.
type Progress struct {
	// RowCount is the number of rows copied so far.
	RowCount atomic.Int64
	// TotalRowCount is 0 while it is unknown.
	TotalRowCount atomic.Int64
}
