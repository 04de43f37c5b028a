// Package blockcache is the block cache of a server.
//
// Blocks are appended to segments of 256 KiB, and a set-associative table of
// 64-bit slots finds them, so the garbage collector sees one pointer per
// segment. Eviction drops the oldest segment of a queue after moving the blocks
// that gets have used since they were written.
//
// Invariants:
//   - A returned block is never modified. Segments are not reused: the collector
//     frees an evicted one when its last reader is done, so reads pin nothing.
//   - Get takes no lock and does not allocate.
//   - Low blocks displace at most a tenth of the High blocks, and Derived blocks an
//     eighth of both. A Derived block is admitted at its second miss, as is a Low
//     block by a full cache.
//   - Segments plus reserved bytes stay within the capacity, except that blocks
//     always keep an eighth of it and each queue keeps its newest segment.
package blockcache
