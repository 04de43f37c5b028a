// Package memtable holds a region's recent writes in memory, sorted by key.
//
// Every write adds an immutable version to its key. A version is the write
// folded into the versions before it, so a row that was overwritten 100,000
// times is read from one version. A row too large to copy on every write is a
// chain of versions whose sizes at least double, so the chain stays logarithmic.
//
// Invariants:
//   - One goroutine at a time writes, with strictly increasing timestamps.
//   - Readers take no lock. A Snapshot sees exactly the writes whose timestamp
//     is at most its readPoint, provided that those writes have returned.
//   - A chain never spans a range tombstone that covers its key.
//   - Returned bytes never change.
package memtable
