// Package row defines rows, mutations, selections and their binary encodings.
// The byte layouts are in docs/formats/rows.md.
//
// Invariants:
//   - A row key is never empty, and a stored timestamp is never negative.
//   - Cells are ordered by family, then qualifier, then descending timestamp.
//   - Memtables, files and replies share one row encoding, so a read copies a
//     stored row without decoding its cells.
//   - Decoders never panic, and what they return aliases their input.
package row
