// Package spool sorts more rows than fit in memory, through a temporary file.
//
// Invariants:
//   - The records of one key are visited in the order in which they were added.
//   - A visit holds 4 KiB and one key per run, and one record.
package spool
