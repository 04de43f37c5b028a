// Package merge answers reads, flushes and compactions by a k-way merge of
// sources: memtables at a fixed read point, and files.
//
// To merge is to order the entries of several sources by key. To combine is to make
// one row of the deltas of one key. Start with the example above the type merger:
//
//	reader.go, scan.go, compact.go      a get, a page of a scan, a new file
//	merger.go, open.go, cursor.go       the merge
//	queue.go, sort_key.go               the order of its cursors
//	block_cursor.go, block_run.go       runs of a columnar block, between patches
//	corrections.go                      patches that a reducer gets within a run
//	time_range.go                       the sources and blocks that a time range needs
//	seek.go                             skipping the keys that a reducer does not need
//	combiner.go                         versions, tombstones and the selection
//	copier.go, plan.go, overlay.go      fast paths for rows that need no combining by cell
//
// Invariants:
//   - Sources are ordered newest first. That order is the only notion of age.
//   - A source's tombstones, of any kind, hide data of older sources only.
//   - Folding adjacent deltas or sources into one never changes an answer.
//   - Rows are produced in strict key order, each once.
//   - An error from any source ends the merge; it never means an absent row.
package merge
