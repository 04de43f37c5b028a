// Package backup copies snapshots between a cluster and an objectstore.Store.
// docs/formats/backup.md specifies the objects.
//
// Invariants:
//   - A backup's manifest is written after all its files, and deleted before them.
//   - A backup claims its files before it looks for a prune, and a prune announces itself
//     before it reads the claims. So either the prune keeps them or the backup waits.
//   - A restore changes no table until every file is verified and on three machines.
//   - A server never sees a path. A directory's objects pass through this process.
package backup
