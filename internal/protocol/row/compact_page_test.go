package row

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// buildReadingPage returns rows of eight slowly changing numbers. edit may change each row.
func buildReadingPage(rowCount int, edit func(index int, reading *Row)) *PageBuilder {
	var page PageBuilder
	random := rand.New(rand.NewPCG(1, 1))
	for index := range rowCount {
		reading := Row{Key: fmt.Appendf(nil, "0000000007#%010d", 900*index), Layout: []byte("layout"), MinTimestamp: 1e15}
		for range 8 {
			reading.Data = binary.BigEndian.AppendUint64(append(reading.Data, 32), 230_000+random.Uint64N(1000))
		}
		edit(index, &reading)
		page.AppendRow(&reading)
	}
	return &page
}

func TestCompactPageExpandsToTheSameBytes(t *testing.T) {
	var codec PageCodec
	for _, testCase := range []struct {
		name      string
		edit      func(index int, reading *Row)
		isCompact bool
	}{
		{"fixed-width fields", func(int, *Row) {}, true},
		{"keys only", func(_ int, r *Row) { r.Layout, r.Data = nil, nil }, true},
		{"three lengths in turn", func(index int, r *Row) { r.Data = r.Data[:72-9*(index%3)] }, true},
		{"layout switches", func(index int, r *Row) { r.Layout = fmt.Append(nil, index/10%6) }, true},
		{"random values", func(index int, r *Row) { _, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(r.Data) }, false},
		{"a late row of 64 KiB", func(index int, r *Row) { r.Data = append(r.Data, make([]byte, index/2999<<16)...) }, false},
	} {
		source := buildReadingPage(3000, testCase.edit)
		page := source.GetPage()
		require.False(t, IsCompactPage(page), testCase.name)
		compact, isComplete := codec.AppendCompactPage(nil, source.GetPage())
		require.Equal(t, testCase.isCompact, isComplete, testCase.name)
		if !isComplete {
			continue
		}
		require.True(t, IsCompactPage(compact), testCase.name)
		expanded, err := codec.ExpandPage(nil, compact, len(page))
		require.NoError(t, err, testCase.name)
		require.Equal(t, page, expanded, testCase.name)
		_, err = codec.ExpandPage(nil, compact, len(page)-1)
		require.ErrorIs(t, err, ErrMalformed)
	}
}

func TestDamagedCompactPageNeverPanics(t *testing.T) {
	var codec PageCodec
	compact, isComplete := codec.AppendCompactPage(nil, buildReadingPage(30, func(int, *Row) {}).GetPage())
	require.True(t, isComplete)
	for offset := 2; offset < len(compact); offset++ {
		_, err := codec.ExpandPage(nil, compact[:offset], 1<<16)
		require.ErrorIs(t, err, ErrMalformed)
		for bit := range 8 {
			compact[offset] ^= 1 << bit
			if _, err := codec.ExpandPage(nil, compact, 1<<16); err != nil {
				require.ErrorIs(t, err, ErrMalformed)
			}
			compact[offset] ^= 1 << bit
		}
	}
}

func BenchmarkCompactPage(b *testing.B) {
	var codec PageCodec
	source := buildReadingPage(1000, func(int, *Row) {})
	page := slices.Clone(source.GetPage())
	compact, _ := codec.AppendCompactPage(nil, source.GetPage())
	b.Run("compact 1000 rows", func(b *testing.B) {
		for b.Loop() {
			compact, _ = codec.AppendCompactPage(compact[:0], source.GetPage())
		}
		b.ReportMetric(float64(len(compact))/float64(len(page)), "ratio")
	})
	b.Run("expand 1000 rows", func(b *testing.B) {
		for b.Loop() {
			page, _ = codec.ExpandPage(page, compact, len(page))
		}
	})
}
