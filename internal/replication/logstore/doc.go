// Package logstore stores copies of ranges of replicated logs. All logs share
// one journal, so one sync makes the appends of many writers durable.
//
// Invariants:
//   - The record at a position of an incarnation's log never changes. Copies
//     are therefore interchangeable, and repeating an append is harmless.
//   - An append succeeds only after its sync, and only in the process that it
//     names. A restart thus seals every segment of the previous process.
//   - A writer's append succeeds only if the log is unsealed when the sync
//     ends. A seal therefore reports every range that its process acknowledged.
//   - Only synced ranges are reported, and only verified records are returned.
//     A range that became unreadable is still reported as synced.
//   - The index is rebuilt from the journal at start. Truncation is not stored:
//     the caller applies it again.
package logstore
