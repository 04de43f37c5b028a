package region

import (
	"bytes"

	"github.com/kobalt-grid/regiondb/internal/base/invariants"
	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// assertScannedRows requires the rows of page after the first skippedCount to be in
// scan order, within keys, and before resumeKey unless that is nil.
func assertScannedRows(page *row.PageBuilder, skippedCount int, keys row.Range, reverse bool, resumeKey []byte) {
	if page.HasReducer() {
		return
	}
	var reader row.PageReader
	var previousKey []byte
	for reader.ResetWithSeries(page.GetPage(), new(columnar.SeriesDecoder)); reader.Next(); skippedCount-- {
		if key := reader.Row.Key; skippedCount <= 0 {
			order := bytes.Compare(previousKey, key)
			invariants.Assert(previousKey == nil || order != 0 && order > 0 == reverse, "scan with reverse=%t has key %q after %q", reverse, key, previousKey)
			invariants.Assert(keys.Contains(key), "scan of %q has key %q", keys, key)
			invariants.Assert(resumeKey == nil || bytes.Compare(key, resumeKey) >= 0 == reverse, "scan with reverse=%t has key %q and resumeKey=%q", reverse, key, resumeKey)
			previousKey = append(previousKey[:0], key...)
		}
	}
	invariants.Assert(reader.Err() == nil, "scan of %q built an invalid page: %v", keys, reader.Err())
}
