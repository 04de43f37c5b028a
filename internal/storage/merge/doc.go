// Package merge answers reads, flushes and compactions by a k-way merge of
// sources: memtables at a fixed read point, and files.
//
// Invariants:
//   - Sources are ordered newest first. That order is the only notion of age.
//   - A source's tombstones, of any kind, hide data of older sources only.
//   - Folding adjacent deltas or sources into one never changes an answer.
//   - Rows are produced in strict key order, each once.
//   - An error from any source ends the merge; it never means an absent row.
package merge
