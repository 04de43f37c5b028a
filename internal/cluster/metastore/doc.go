// Package metastore holds the cluster's metadata in a linearizable key-value
// store: servers, incarnations, tables, routes and manifests.
//
// Invariants:
//   - A write with an unknown outcome may still commit later. It is resolved
//     by sending the same transaction until one attempt has a definite result,
//     never by reading.
//   - Every transaction that must not commit late has a condition that stays
//     false once it is false, so a failed attempt rules out all other attempts.
//   - An incarnation only advances from live to fenced to expired. A fenced
//     incarnation commits nothing and receives no region.
//   - A region changes owner only by its live owner's transaction, or after
//     that owner expired. The same transaction adds the new owner's log to the
//     manifest.
//   - A replacement of regions preserves the set of covered keys.
package metastore
