package row

// KeySample is the end of a section of a key range.
type KeySample struct {
	// EndKey is exclusive, and need not be the key of a row. Empty means unbounded.
	EndKey []byte
	// Bytes estimates the uncompressed size of the section's rows.
	Bytes uint64
}
