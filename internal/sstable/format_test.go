package sstable

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/row"
)

func TestUnknownVersionIsNamed(t *testing.T) {
	footer := append(binary.LittleEndian.AppendUint32(handle{}.append(nil), formatVersion+1), magic...)
	require.ErrorContains(t, validateFooter(footer), "format version is 2, expected 1")
}

// FuzzBlockDecoders checks that a payload which passes validation is safe to use.
func FuzzBlockDecoders(f *testing.F) {
	key := []byte("key")
	var builder blockBuilder
	builder.add(&row.Delta{Row: row.Row{Key: key, Layout: []byte("\x01\x01f"), Data: []byte("\x04v")}}, 0)
	indexPayload := appendIndex(nil, []indexEntry{{lastKey: key}, {lastKey: []byte("kez")}})
	file := metadata{suffixes: suffixSummary{prefixLength: 1, intervals: []row.Range{{Start: key, End: key}}}}
	f.Add(builder.finish(nil))
	f.Add(indexPayload)
	f.Add(file.append(nil, indexPayload))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if validateBlock(payload) == nil {
			var rows block
			rows.reset(payload)
			for position := range rows.count {
				var delta row.Delta
				rows.decodeDelta(position, &delta)
				require.Equal(t, delta.Key, rows.getKey(position))
				require.GreaterOrEqual(t, rows.find(delta.Key, uint64(rows.hashes[position])), 0)
			}
			require.LessOrEqual(t, rows.search(key), rows.count)
		}
		if validateIndex(payload) == nil {
			var partition index
			partition.reset(payload)
			require.LessOrEqual(t, partition.search(key), partition.count)
		}
		if file := new(metadata); file.decode(payload) == nil {
			require.LessOrEqual(t, file.topIndex.search(key), file.topIndex.count)
			file.suffixes.appendLowerBound(file.suffixes.appendUpperBound(nil, key), key)
		}
	})
}
