package sstable

// ListStoredBlocks returns the bounds of the blocks of a file, which have no gaps.
func ListStoredBlocks(content []byte) (blocks [][2]int) {
	for start, end := 0, trailerBytes; end <= len(content); end++ {
		if verifyStoredBlock(content[start:end], uint64(start)) == nil {
			blocks, start = append(blocks, [2]int{start, end}), end
		}
	}
	return blocks
}

// RecomputeChecksum makes the block of content with the given bounds pass its verification.
func RecomputeChecksum(content []byte, bounds [2]int) {
	start, end := bounds[0], bounds[1]-trailerBytes
	appendTrailer(content[:end], content[start:end], content[end], uint64(start))
}
