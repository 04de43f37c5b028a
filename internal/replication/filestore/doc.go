// Package filestore keeps immutable files on three machines.
// docs/formats/file-store.md specifies the directory and the messages.
//
// Invariants:
//   - A copy gets its final name only after it is complete, matches the file's
//     checksum and is synced.
//   - An incarnation adds a server to a file's replica list only while it
//     holds the file, and after that server has durably recorded it as a committer.
//     The writer is recorded by the file's name.
//   - A copy is deleted only if every recorded committer was seen to have released
//     it or to be fenced, no manifest read after that places it here, and no
//     local reader pins it.
//   - Bytes that cannot be read or verified are an error, never an empty result.
package filestore
