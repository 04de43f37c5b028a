package sstable

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

func TestUnknownVersionIsNamed(t *testing.T) {
	footer := append(binary.LittleEndian.AppendUint32(handle{}.appendEncoding(nil), formatVersion+1), magic...)
	require.ErrorContains(t, validateFooter(footer), "format version is 5, expected 1 to 4")
}

// FuzzBlockDecoders checks that a payload which passes validation is safe to use.
func FuzzBlockDecoders(f *testing.F) {
	key := []byte("key")
	var builder blockBuilder
	builder.addDelta(&row.Delta{Row: row.Row{Key: key, Layout: []byte("\x01\x01f"), Data: []byte("\x04v")}}, 0)
	indexPayload := appendIndex(nil, []indexEntry{{key: key}, {key: []byte("kez"), block: handle{offset: 1}}})
	file := metadata{suffixes: suffixSummary{prefixLength: 1, intervals: []row.Range{{Start: key, End: key}}}}
	f.Add(builder.finishBlock(nil))
	f.Add(indexPayload)
	f.Add(file.appendEncoding(nil, indexPayload))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if validateBlock(payload) == nil {
			var rows block
			rows.resetPayload(payload)
			for position := range rows.count {
				var delta row.Delta
				rows.DecodeDelta(position, &delta)
				require.Equal(t, delta.Key, rows.GetKey(position))
				require.GreaterOrEqual(t, rows.findKey(delta.Key, uint64(rows.hashes[position])), 0)
			}
			require.LessOrEqual(t, rows.findLowerBound(key), rows.count)
		}
		if validateIndex(payload) == nil {
			var partition index
			partition.resetPayload(payload)
			require.LessOrEqual(t, partition.findLowerBound(key), partition.count)
		}
		if file := new(metadata); file.decodePayload(payload) == nil {
			require.LessOrEqual(t, file.topIndex.findLowerBound(key), file.topIndex.count)
			file.suffixes.appendLowerBound(file.suffixes.appendUpperBound(nil, key), key)
		}
	})
}
