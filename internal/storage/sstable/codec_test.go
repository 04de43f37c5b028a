package sstable

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// buildBlock returns a data block of rows whose Data is values.
func buildBlock(values ...[]byte) []byte {
	var builder blockBuilder
	for index, value := range values {
		builder.addDelta(&row.Delta{Row: row.Row{Key: fmt.Appendf(nil, "key%d", index), Layout: make([]byte, index%3), Data: value}}, 0)
	}
	return builder.finishBlock(nil)
}

func TestTransposedBlockIsRestored(t *testing.T) {
	var codec transposer
	rapid.Check(t, func(t *rapid.T) {
		minLength := rapid.IntRange(0, 130).Draw(t, "minLength")
		values := rapid.SliceOfN(rapid.SliceOfN(rapid.ByteMax(1), minLength, minLength+3), 1, 40).Draw(t, "values")
		var builder blockBuilder
		for _, value := range values {
			// Layouts are the only elements that can be shorter than a word.
			builder.addDelta(&row.Delta{Row: row.Row{Key: []byte("key"), Layout: value[:min(len(value), 3)], Data: value}}, 0)
		}
		payload := builder.finishBlock(nil)
		restored, err := codec.restoreBlock(nil, codec.appendTransposed(nil, payload))
		require.NoError(t, err)
		require.Equal(t, payload, restored)
	})
}

func TestCodecFollowsTheData(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawIntegers := func() (value []byte) {
		for range 8 {
			value = binary.BigEndian.AppendUint64(value, 1e6+random.Uint64N(200))
		}
		return value
	}
	drawText := func() []byte {
		return fmt.Appendf(nil, `{"id":%d,"status":"shipped","currency":"EUR","amount":%d}`, random.IntN(1<<random.IntN(20)), random.IntN(1<<random.IntN(20)))
	}
	var encoder blockEncoder
	for _, phase := range []struct {
		drawValue    func() []byte
		isTransposed bool
	}{{drawIntegers, true}, {drawText, false}, {drawIntegers, true}} {
		for range codecSampleInterval {
			values := make([][]byte, 40)
			for index := range values {
				values[index] = phase.drawValue()
			}
			payload := buildBlock(values...)
			content, codec := encoder.compressDataBlock(payload)
			require.Equal(t, phase.isTransposed, codec&codecTransposed != 0)
			require.Less(t, len(content), len(payload)/2)
			decoded, err := decodeStoredBlock(nil, appendStoredBlock(nil, content, codec, 0))
			require.NoError(t, err)
			require.Equal(t, payload, decoded)
		}
	}
}

// FuzzStoredBlock covers the codecs of both versions.
func FuzzStoredBlock(f *testing.F) {
	values := make([][]byte, 9)
	for index := range values {
		values[index] = fmt.Appendf(nil, "%040d", index)
	}
	var encoder blockEncoder
	for transposition, payload := range map[byte][]byte{0: buildBlock(values...), codecTransposed: encoder.appendTransposed(nil, buildBlock(values...))} {
		f.Add(payload, transposition)
		content, codec := new(blockEncoder).compressBlock(payload)
		f.Add(content, codec|transposition)
	}
	f.Fuzz(func(t *testing.T, content []byte, codec byte) {
		if length, _ := binary.Uvarint(content); codec&codecS2 != 0 && length > 1<<20 && length <= maxDecodedBytes {
			t.Skip("the decoded length is valid, and too slow to allocate")
		}
		payload, err := decodeStoredBlock(nil, appendStoredBlock(nil, content, codec, 0))
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
		} else if validateBlock(payload) == nil {
			var rows block
			rows.resetPayload(payload)
			for position := range rows.count {
				require.NotEmpty(t, rows.GetKey(position))
			}
		}
	})
}
