package aggregate

import (
	"fmt"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	// resultCopyCount counts a group's identity, its key in the map, the page and the frame.
	resultCopyCount = 4
	// maxOrdinaryPageBytes allows for the batch in which a page passes maxResultBytes.
	maxOrdinaryPageBytes = 2 * maxResultBytes
)

var errResultTooLarge = fmt.Errorf("a result has over %d bytes; select fewer columns", row.MaxRowBytes)

func (r *Reducer) checkResultSize(byteCount int) error {
	if byteCount > row.MaxRowBytes {
		return errResultTooLarge
	}
	return r.Memory.CheckSize("a result", byteCount)
}

// reserveResultBytes precedes the encoding of the page's results and of addedBytes more. A plan can repeat
// a column thousands of times, so the charge for the stored row does not cover them. If it reports
// false, the page takes no more rows, and FinishPage fails.
func (r *Reducer) reserveResultBytes(addedBytes int) bool {
	totalBytes := r.resultBytes + addedBytes
	if r.memoryErr == nil && (addedBytes > admission.MaxSmallBytes || totalBytes > maxOrdinaryPageBytes) {
		if r.memoryErr = r.checkResultSize(max(addedBytes, totalBytes-maxOrdinaryPageBytes)); r.memoryErr == nil {
			r.memoryErr = r.Memory.Charge(max(resultCopyCount*totalBytes-r.Memory.GetChargedBytes(), 0))
		}
		r.isFull = r.isFull || r.memoryErr != nil
	}
	return r.memoryErr == nil
}
