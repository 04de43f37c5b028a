package bulk

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kobalt-grid/regiondb/client"
)

func TestMidpointDividesRange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		generator := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 0x80, 0xff}), 0, 3)
		bounds := client.Range{Start: generator.Draw(t, "start"), End: generator.Draw(t, "end")}
		if bounds.EndsAfter(append(bytes.Clone(bounds.Start), 0)) {
			middle := computeMidpoint(bounds)
			require.True(t, bounds.Contains(middle) && !bytes.Equal(middle, bounds.Start), "middle=%x", middle)
		}
	})
}
