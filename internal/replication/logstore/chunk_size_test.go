package logstore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChunksOfASmallStoreEndWithinAnExtent(t *testing.T) {
	const cacheBytes = 8 << 20
	s := newTestStore(t)
	s.chunks = NewChunkCache(cacheBytes)
	s.appendRecords(1, 300, 10_000)
	for span := (Range{0, s.getEnd(1)}); span.Start < span.End; {
		records, err := s.readChunk(1, span)
		require.NoError(t, err)
		require.Equal(t, s.logs[1][span.Start:][:len(records)], records)
		require.LessOrEqual(t, cap(records), cacheBytes/minCachedChunkCount)
		span.Start += uint64(len(records))
	}
}

func TestIntactChunkLeavesItsExtentDamaged(t *testing.T) {
	s := newTestStore(t)
	s.chunks = NewChunkCache(1)
	s.appendRecords(1, 90, 10_000)
	source := s.Store.logs[1][0]
	s.overwriteActiveFile(source.endOffset-100, []byte("damage"))
	_, err := s.readChunk(1, Range{s.getEnd(1) - s.getEnd(1)/90, s.getEnd(1)})
	require.Error(t, err)
	require.True(t, source.isDamaged)
	s.requireReadable(1, Range{0, s.getEnd(1) / 90})
	require.True(t, source.isDamaged)
}
