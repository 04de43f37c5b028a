package sstable

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"
)

func TestLowerBoundOfSuffixesExcludesNoKey(t *testing.T) {
	drawKey := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 2, 254, 255}), 0, 4)
	rapid.Check(t, func(t *rapid.T) {
		summary, keys := suffixSummary{prefixLength: 2}, rapid.SliceOfN(drawKey, 1, 12).Draw(t, "keys")
		for _, key := range keys {
			summary.addKeys(key, key)
		}
		for _, start := range rapid.SliceOfN(drawKey, 20, 20).Draw(t, "starts") {
			bound := summary.appendLowerBound(nil, start)
			for _, key := range keys {
				if bytes.Compare(key, start) >= 0 && bytes.Compare(key, bound) < 0 {
					t.Fatalf("key=%v is below bound=%v of start=%v", key, bound, start)
				}
			}
		}
	})
}

func TestBuiltSummaryContainsEveryKey(t *testing.T) {
	drawKey := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 255}), 0, 12)
	rapid.Check(t, func(t *rapid.T) {
		builder, keys := suffixSummaryBuilder{summary: suffixSummary{prefixLength: 1}, hasSelected: true}, rapid.SliceOfN(drawKey, 20, 60).Draw(t, "keys")
		for _, key := range keys {
			if builder.addKey(nil, key); !builder.summary.mayContainKey(key) {
				t.Fatalf("key=%v is outside intervals=%v", key, builder.summary.intervals)
			}
		}
	})
}
