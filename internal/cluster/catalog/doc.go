// Package catalog maps (table, key) to the region and server that own it.
//
// Coordinators and servers hold a complete Replica that deltas keep current.
// Clients cache parts of it in a RangeMap.
//
// Invariants:
//   - A snapshot never changes, and versions only increase.
//   - A route replaces every older route that it overlaps.
//   - Every route carries the version of its last change, so the changes since
//     any version follow from one snapshot and no history is kept.
//   - The catalog only routes requests. A stale one costs a redirect.
package catalog
