// Package backup copies snapshots, and the changes that follow them, between a cluster and an
// objectstore.Store.
// docs/formats/backup.md specifies the objects.
//
// Invariants:
//   - A backup's manifest is written after all its files, and deleted before them.
//   - Only a prune deletes a copy of a file, and only objects with the names of this package.
//   - The name of a file's copy is written once, so a late deletion cannot remove a new copy.
//   - A backup writes its manifest before it reads the deletion lists, and a prune writes its
//     list before it reads the manifests. So either the prune keeps a file, or the backup
//     does not count on that copy. No timeout takes part in this.
//   - A segment of changes is written once, after its parent. The names alone say which instants
//     are covered, so a missing segment is a refusal and never a gap.
//   - A restore changes no table until every file is verified and on three machines.
//   - A server never sees a path. A directory's objects pass through this process.
package backup
