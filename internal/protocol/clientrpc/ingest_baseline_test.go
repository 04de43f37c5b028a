package clientrpc

import (
	"encoding/binary"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBaselineOfEarlierReleaseBoundsNothing(t *testing.T) {
	require.Equal(t, IngestBaseline{7, math.MaxInt64, math.MaxInt64}, DecodeIngestBaseline(binary.AppendVarint(nil, 7)))
}

func FuzzIngestBaseline(f *testing.F) {
	f.Add(IngestBaseline{1, -2, math.MaxInt64}.Append(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decoded := DecodeIngestBaseline(encoded)
		require.Equal(t, decoded, DecodeIngestBaseline(decoded.Append(nil)))
	})
}
