package sstable

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func drawHashes(random *rand.Rand, count int) []uint64 {
	hashes := make([]uint64, count)
	for index := range hashes {
		hashes[index] = random.Uint64()
	}
	return hashes
}

// The generator favours equal, small and extreme values, whose equations share their slots.
func TestRibbonFilterContainsCollidingHashes(t *testing.T) {
	var builder ribbonBuilder
	rapid.Check(t, func(t *rapid.T) {
		hashes := rapid.SliceOfN(rapid.Uint64(), rapid.IntRange(0, 500).Draw(t, "minCount"), -1).Draw(t, "hashes")
		filter := ribbonFilter(builder.appendFilter(nil, hashes))
		for _, hash := range hashes {
			require.True(t, filter.mayContainHash(hash), "hash=%#x", hash)
		}
	})
}

func TestRibbonFilterFalsePositiveRate(t *testing.T) {
	const filterCount, probeCount = 200, 2000
	var builder ribbonBuilder
	random := rand.New(rand.NewPCG(1, 2))
	for _, keyCount := range []int{1, 128, 2500, 4864, 8192} {
		falsePositiveCount := 0
		var filter ribbonFilter
		for range filterCount {
			hashes := drawHashes(random, keyCount+probeCount)
			filter = builder.appendFilter(filter[:0], hashes[:keyCount])
			for index, hash := range hashes {
				switch mayContain := filter.mayContainHash(hash); {
				case index < keyCount && !mayContain:
					t.Fatalf("filter of %d keys lacks hash %#x", keyCount, hash)
				case index >= keyCount && mayContain:
					falsePositiveCount++
				}
			}
		}
		rate := float64(falsePositiveCount) / (filterCount * probeCount)
		t.Logf("keyCount=%d: %.2f bits per key, %.3f%% false positives", keyCount, float64(8*len(filter))/float64(keyCount), 100*rate)
		require.Less(t, rate, 0.005, "keyCount=%d", keyCount)
	}
}

func BenchmarkRibbonBuilder(b *testing.B) {
	hashes := drawHashes(rand.New(rand.NewPCG(1, 2)), 1<<20)
	var builder ribbonBuilder
	var filter []byte
	const keyCount = 4096
	for start := 0; b.Loop(); start = (start + keyCount) % len(hashes) {
		filter = builder.appendFilter(filter[:0], hashes[start:][:keyCount])
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*keyCount), "ns/key")
}
