// Package etcd runs the metastore in the coordinators, on embedded etcd behind a
// start gate.
//
// Raft loses committed writes if a member restarts on an old disk, and a node
// cannot tell that its disk is old. So etcd never restarts on its own data:
//
//   - If a leader runs, it removes the member and admits it as an empty learner
//     under a new id, and promotes it once it has caught up.
//   - Otherwise all members stop and compare their logs. The most up-to-date one
//     seeds a new Raft group, which the others join as above.
//
// Invariants:
//   - A member votes only with state that it received in its present run, or
//     that was the most up-to-date on all disks while all members were stopped.
//   - A group serves only with a majority of the slots as voters, and admission
//     never reduces it below that. So each write is on at least two disks, unless
//     there is one slot, and survives one old or empty disk.
//   - A member deletes its earlier logs only after it has caught up.
package etcd
