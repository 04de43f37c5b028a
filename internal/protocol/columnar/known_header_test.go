package columnar

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// describeBlock reads the rows from start on, so that the first ones use the run and the ticks that the view has kept.
func describeBlock(block *Block, start int) (text []byte) {
	if start >= block.GetCount() {
		return nil
	}
	timestamps := make([]int64, block.GetCount()-start)
	block.DecodeRowTimestamps(start, timestamps)
	for offset := range block.GetCount() {
		var delta row.Delta
		text = append(text, block.DecodeDelta(nil, (2*block.GetCount()-1-offset)%block.GetCount(), &delta)...)
	}
	// The last run of this call is the first of the next.
	return fmt.Append(block.AppendKey(text, block.GetCount()-1), timestamps, len(block.Columns))
}

func TestRepeatedResetMatchesReset(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 0))
	var view Block
	var writer Writer
	var encoded []byte
	knownCount := 0
	for round := range 3000 {
		if round%10 == 0 {
			seconds, rowCount := 0, 10+random.IntN(60)
			for index := range rowCount {
				seconds += 900 * (1 + random.IntN(4)/3)
				key := fmt.Appendf(nil, "meter%d#%010d", 1000+index/20*(1+round%7), seconds)
				writer.Add(&row.Delta{Row: row.Row{Key: key, MinTimestamp: int64(seconds), Layout: []byte("\x01\x01f"), Data: fmt.Appendf(nil, "\x10%d", 1000+random.IntN(9000))}})
			}
			encoded = writer.Finish(nil)
		}
		// Another payload has the same header. Another header or length is mostly malformed.
		data := slices.Clone(encoded)
		switch random.IntN(6) {
		case 0:
			data = data[:len(data)-1]
		case 1, 2, 3:
			data[random.IntN(len(data))] ^= 1 << random.IntN(8)
		}
		if random.IntN(2) == 0 {
			view.Release()
		}
		if len(view.known.bytes) > 0 && slices.Equal(view.known.bytes, data[:min(len(data), len(view.known.bytes))]) {
			knownCount++
		}
		var expected Block
		expectedErr, generation := expected.Reset(data), view.Generation
		require.Equal(t, expectedErr, view.ResetRepeatedly(data))
		require.Greater(t, view.Generation, generation)
		require.Equal(t, string(describeBlock(&expected, 1)), string(describeBlock(&view, 1)), "round=%d", round)
		clear(data)
	}
	require.Greater(t, knownCount, 500)
}
