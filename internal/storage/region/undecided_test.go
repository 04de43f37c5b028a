package region

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

func TestScanStopsAtTheFirstUndecidedRow(t *testing.T) {
	// Each key stands for the interval from it to the next one.
	keys := [][]byte{{}, []byte("a"), []byte("b"), []byte("c"), []byte("d")}
	var ranges []row.Range
	for _, start := range keys {
		for _, end := range keys {
			if candidate := (row.Range{Start: start, End: end}); !candidate.IsEmpty() {
				ranges = append(ranges, candidate)
			}
		}
	}
	checkScan := func(undecided undecidedRows, scanned row.Range, reverse bool) {
		var expectedKeys, actualKeys [][]byte
		clipped, err := undecided.clipScan(scanned, reverse)
		isBlocked := false
		for index, key := range keys {
			if reverse {
				key = keys[len(keys)-1-index]
			}
			isBlocked = isBlocked || scanned.Contains(key) && undecided.checkKey(key) != nil
			if scanned.Contains(key) && !isBlocked {
				expectedKeys = append(expectedKeys, key)
			}
			if err == nil && clipped.Contains(key) {
				actualKeys = append(actualKeys, key)
			}
		}
		require.Equal(t, expectedKeys, actualKeys, "undecided=%q, scanned=%q, reverse=%t", undecided.ranges, scanned, reverse)
		require.Equal(t, len(expectedKeys) == 0, err != nil)
	}
	for _, first := range ranges {
		for _, second := range ranges {
			undecided := undecidedRows{ranges: []row.Range{first, second}}
			undecided.uniteRanges()
			for _, key := range keys {
				require.Equal(t, first.Contains(key) || second.Contains(key), undecided.checkKey(key) != nil)
			}
			for _, scanned := range ranges {
				checkScan(undecided, scanned, false)
				checkScan(undecided, scanned, true)
			}
		}
	}
}
