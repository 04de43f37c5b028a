package region

import (
	"bytes"

	"github.com/kobalt-grid/regiondb/internal/base/invariants"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// assertScannedRows requires the rows of page after the first skippedCount to be in
// scan order, within keys, and before resumeKey unless that is nil.
func assertScannedRows(page *row.PageBuilder, skippedCount int, keys row.Range, reverse bool, resumeKey []byte) {
	if page.HasReducer() {
		return
	}
	plain := page.GetPage()
	if page.HasSections() {
		var codec row.PageCodec
		compact, isComplete := codec.AppendCompactPage(nil, page)
		var err error
		plain, err = codec.ExpandPage(nil, compact, page.GetSize())
		invariants.Assert(isComplete && err == nil, "scan of %q built invalid sections: isComplete=%t, err=%v", keys, isComplete, err)
	}
	var reader row.PageReader
	var previousKey []byte
	for reader.Reset(plain); reader.Next(); skippedCount-- {
		if key := reader.Row.Key; skippedCount <= 0 {
			order := bytes.Compare(previousKey, key)
			invariants.Assert(previousKey == nil || order != 0 && order > 0 == reverse, "scan with reverse=%t has key %q after %q", reverse, key, previousKey)
			invariants.Assert(keys.Contains(key), "scan of %q has key %q", keys, key)
			invariants.Assert(resumeKey == nil || bytes.Compare(key, resumeKey) >= 0 == reverse, "scan with reverse=%t has key %q and resumeKey=%q", reverse, key, resumeKey)
			previousKey = key
		}
	}
	invariants.Assert(reader.Err() == nil, "scan of %q built an invalid page: %v", keys, reader.Err())
}
