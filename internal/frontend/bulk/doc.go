// Package bulk imports, exports, backs up and restores tables through the public
// client. docs/bulk-data.md describes the text formats, and
// docs/formats/backup.md the backup format.
//
// Invariants:
//   - Memory use depends on the largest row, not on the number of rows.
//   - An import checks all of its input before its first write.
//   - The lines of one key apply in input order, also across retries.
//   - Every input line with data is written or reported.
//   - A parallel parse gives the rows, warnings and errors of a sequential one.
//   - A backup directory has a manifest only when all of its parts are synced.
//   - Restore writes only verified blocks, and only to a table that it created.
package bulk
