// Package schema gives types to the keys and cells of a table.
//
// Invariants:
//   - A schema describes stored bytes and changes none.
//   - A key fits only if its template would have written it, so no two keys have the same values.
//   - Numeric arithmetic is exact, and keeps the scale that PostgreSQL keeps.
package schema
