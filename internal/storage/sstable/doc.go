// Package sstable writes and reads immutable sorted files of row deltas. The byte
// layout is in docs/formats/files.md.
//
// Invariants:
//   - Every byte is covered by a checksum that is verified before its first use.
//   - A file has at most one entry per key. A wide row's entry points to
//     fragments outside the data blocks, so its neighbours never read it.
//   - Bytes that a Reader returns never change, except that a scan's iterator
//     reuses, after its Close, the blocks that the cache did not admit.
//   - A Reader shows no row and no range tombstone outside its key bounds.
//   - What a Reader keeps in memory is charged to the cache: the metadata block
//     and, as far as the cache grants it, the partitions of index and filter
//     that Warm or gets have loaded. Others are cached like data blocks.
package sstable
