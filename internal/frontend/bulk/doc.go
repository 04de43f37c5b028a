// Package bulk imports and exports tables through the public client.
// docs/bulk-data.md describes the formats.
//
// Invariants:
//   - Memory use depends on the largest row. Only the sort grows with the input, by 4 KiB per run.
//   - An import checks all of its input before its first write.
//   - The lines of one key apply in input order, also across retries.
//   - Every input line with data is written or reported.
//   - A resumed bulk import commits no file twice.
//   - A parallel parse gives the rows, warnings and errors of a sequential one.
package bulk
