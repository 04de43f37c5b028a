// Package wal is the replicated log: one per server incarnation, shared by its
// regions. A position is a byte offset in the log.
//
// An open segment is three processes on distinct machines that the writer may
// append to; one is active and the others are spares. A closed segment is a
// range of positions and the servers that hold it. One metastore record, the
// log's state, lists both.
//
// Invariants:
//   - A record is acknowledged only when all replicas of one open segment have
//     synced it, and after every earlier record.
//   - A record keeps its position. A switch sends every unacknowledged record
//     again, so the acknowledged records have no gap.
//   - A region's records are in the log in the order of Append. A large one is split
//     into fragments, and is acknowledged and replayed only with the last of them.
//   - The writer uses a segment only if it is in the stored state and in every
//     state whose commit is still possible. Only a live incarnation commits.
//   - A state omits a used segment only if it closes every record that was
//     acknowledged there, and the writer ignores that segment's later replies.
//   - The lease counts a segment only while it is in the stored state and in every
//     state whose commit is still possible. A seal waits for the replica's grants to
//     end, so a recovered log proves that no segment grants.
//   - Recovery needs, for each open segment, the seal of one registered process
//     or the answers of all three servers, one of them from its original disk. The log
//     ends at the first gap in the union of the answers. The first stored decision wins.
//   - Only an accepted loss drops a record that may have been acknowledged. A gap below
//     verified records may be damage, so the absent disks that may fill it are awaited.
//   - A record is replayed only after it has had three copies, and not while a full disk
//     confines them to one of two racks. Until then it is in the undecided tail, whose end never grows.
//   - An unreadable range is an error, never the end of the log.
package wal
